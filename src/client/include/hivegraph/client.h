// A blocking client that sends raw commands to a Hivegraph cluster. See graph.h for typed calls.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "hivegraph/reply.h"

namespace hivegraph::client {

struct TlsOptions {
  // Implied by any of the files.
  bool enabled = false;
  // PEM file of the authorities that may sign a node's certificate. Empty means the system's.
  std::string ca_file;
  // Optional client certificate and its private key, in PEM format.
  std::string certificate_file;
  std::string key_file;
};

struct ClientOptions {
  // Client ports as HOST:PORT. The first reachable one is used, and the next after a failure.
  std::vector<std::string> addresses = {"127.0.0.1:7400"};
  // AUTH is sent if `user` is not empty.
  std::string user;
  std::string password;
  TlsOptions tls;
  // For each address; covers the TLS handshake and the node's first reply.
  std::chrono::milliseconds connect_timeout = std::chrono::seconds(3);
  // For each reply. A live node replies within 5 s.
  std::chrono::milliseconds reply_timeout = std::chrono::seconds(10);
  // How long failed commands are retried while none of them succeeds.
  std::chrono::milliseconds retry_timeout = std::chrono::seconds(15);
  // For commands without a time limit. If set, it receives the node's address after each
  // `reply_timeout` without a reply, and the connection fails only once it returns false.
  std::function<bool(const std::string& address)> should_keep_waiting;
  // A node whose INFO has another `cluster_id` counts as unreachable. If it is empty, the client
  // sets it to the first ID that it sees.
  std::string cluster_id;
  // Without a DEADLINE, a write that the client has given up can still be applied later. Turn it
  // off only for a server that lacks the option, such as release 0.1.
  bool sends_deadlines = true;
  // Sent with CLIENT SETNAME unless it is empty. It is the origin of the writes in the change
  // stream.
  std::string name;
};

// A command's name and arguments.
using Command = std::vector<std::string>;

enum class Retry : uint8_t {
  Never,
  // After errors that guarantee that the command was not applied.
  IfNotApplied,
  // After an unknown outcome too. For reads, and for writes that may be applied twice.
  Always,
};

class Connection;

// Holds one connection, opened on first use. Not thread-safe: use one Client per thread.
// Functions throw Error. If no address has ever been reachable, they throw without retrying.
// Each attempt of an edge or KV write gets a DEADLINE 10 s ahead of the node's clock.
class Client {
 public:
  explicit Client(ClientOptions options = {});
  Client(Client&& other) noexcept;
  Client& operator=(Client&& other) noexcept;
  ~Client();

  // Returns another client of the same cluster, unless `options` has another `cluster_id`. If this
  // one has ever connected, the new one retries even its first connection.
  Client clone_with_options(ClientOptions options) const;

  const ClientOptions& get_options() const { return options_; }
  // Returns the address that the next command goes to.
  const std::string& get_address() const { return options_.addresses[address_index_]; }
  // Returns how many times a command has been sent again.
  uint64_t get_retry_count() const { return retry_count_; }

  // Returns the reply to `command`. An error reply is thrown.
  Reply execute(const Command& command, Retry retry = Retry::IfNotApplied);

  // Pipelines `commands` and returns their replies in order. Error replies are returned, and a
  // command that a failed connection left unanswered gets an INDETERMINATE reply. Only failed
  // commands are retried, so use Retry::Never for writes whose order matters.
  std::vector<Reply> execute_pipeline(std::span<const Command> commands,
                                      Retry retry = Retry::Never);
  // Like execute_pipeline(), and calls `before_retry`, which may change the commands in place.
  std::vector<Reply> execute_with_retries(std::span<const Command> commands, Retry retry,
                                          const std::function<void()>& before_retry);

  // Blocks until no write that a failed connection left unanswered can still take effect.
  void wait_for_unanswered_writes() const;

 private:
  // The node's clock showed at least `unix_time` at `local_time`.
  struct ClockSample {
    std::chrono::milliseconds unix_time;
    std::chrono::steady_clock::time_point local_time;
  };

  void connect();
  void check_cluster_id();
  std::string encode_commands(std::span<const Command> commands, std::span<const size_t> indexes);
  std::chrono::milliseconds estimate_node_time();
  // Sends the commands at `indexes` once, and stores their replies at the same indexes.
  void exchange(std::span<const Command> commands, std::span<const size_t> indexes,
                std::vector<Reply>& replies);
  Reply receive_reply();
  void select_next_address();

  ClientOptions options_;
  size_t address_index_ = 0;
  uint64_t retry_count_ = 0;
  std::chrono::steady_clock::time_point settlement_time_;
  // For how long `should_keep_waiting` has prolonged the current attempt.
  std::chrono::milliseconds confirmed_wait_time_{0};
  bool has_connected_ = false;
  bool is_node_joining_ = false;             // The connected node has reported `cluster_id` 0.
  std::optional<ClockSample> clock_sample_;  // Of the connected node.
  std::unique_ptr<Connection> connection_;
};

}  // namespace hivegraph::client
