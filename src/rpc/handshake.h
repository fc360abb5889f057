// The start of every peer connection:
//
// 1. Both sides send a greeting with the protocol version and a nonce.
// 2. The initiator sends its hello, with an HMAC over its role, both nonces and the hello.
// 3. The acceptor does the same, but only if that HMAC was valid, so it reveals nothing to a
//    stranger. Otherwise it sends zeros, which the initiator reports as a different secret.
//
// Each hello carries the sender's range of cluster versions. The two ranges must overlap, and each
// must include the other node's cluster version. Later releases keep the layout of the greeting and
// the hello, so that they can connect to this one.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "base/lifetime.h"
#include "rpc/local_node.h"
#include "runtime/network.h"

namespace hivegraph::rpc {

inline constexpr uint32_t protocol_version = 4;
inline constexpr size_t max_address_length = 259;

struct Greeting {
  std::array<char, 12> magic{"HIVEGRAPH\r\n"};
  uint32_t version = protocol_version;
  std::array<char, 16> nonce{};
};

// Names a data connection of a session. On each node it belongs to the reactor of `lane`, and it
// carries the messages that the reactors with exactly that index send.
struct LinkId {
  Lane lane{};
  uint16_t channel_index = 0;

  auto operator<=>(const LinkId&) const = default;
};

inline constexpr size_t channel_count = 2;

enum class ConnectionKind : uint32_t { Identification, Control, Link };

struct ConnectionPurpose {
  ConnectionKind kind{};
  LinkId link;
  uint64_t session_id = 0;
};

// How a node's store relates to a peer's record of that node; see HistoryChecker. "Earlier" refers
// to a generation that a quarantine has ended. The last four are in the order of severity.
enum class HistoryVerdict : uint8_t {
  Consistent,
  Pending,           // The record has not arrived.
  DuplicateProcess,  // Another process of the peer runs, so the record was ignored.
  LostEarlierPosition,
  LostPosition,  // The log lacks writes that the recorded process made.
  UnknownEarlierProcess,
  UnknownProcess,  // The recorded process never ran on this store.
};

// Releases before cluster version 4 send zeros, as the end of their address.
struct HistoryReport {
  HistoryVerdict verdict = HistoryVerdict::Consistent;
  uint8_t is_sender_unconfirmed : 1 = 0;  // No majority has accepted the sender's process yet.
  uint8_t has_receiver_moved : 1 = 0;     // The receiver is registered at another address.
  uint8_t is_sender_copy : 1 = 0;         // Its store has got a new generation at this start.
  uint8_t is_receiver_removed : 1 = 0;
  uint8_t reserved : 4 = 0;
  uint16_t incarnation_tag = 0;  // Of the receiver's process that `verdict` is for.
};

struct Hello {
  std::string get_address() const { return {address.begin(), std::ranges::find(address, '\0')}; }
  PeerRecord get_start_record() const { return {node, incarnation, start_position, generation}; }

  NodeId node{};
  uint64_t incarnation = 0;
  uint64_t start_position = 0;
  uint64_t generation = 0;
  uint64_t reactor_count = 0;
  VersionRange supported_versions;
  ClusterVersion cluster_version = 0;  // Zero until the sender is a member of a cluster.
  // See TransportOptions. Earlier releases send zero, and ignore it if `cluster_version` is
  // nonzero.
  uint32_t recovery_level = 0;
  SenderStamp stamp;
  ConnectionPurpose purpose;
  // What the sender remembers of the node that it expects to reach; zeros if it expects none.
  PeerRecord receiver;
  std::array<char, max_address_length + 1> address{};
  HistoryReport history;
};

struct AuthenticatedStream {
  std::unique_ptr<Stream> stream;  // No byte after the handshake has been read.
  Hello remote;
};

class HistoryChecker;

// Runs on the control reactor. Destroying it cancels it; its completion may destroy it.
class Handshake {
 public:
  // `history_checker` is null for a link, whose session has been checked.
  Handshake(LocalNode& local, Callback<absl::StatusOr<AuthenticatedStream>> on_done,
            const HistoryChecker* history_checker = nullptr);

  void initiate(const std::string& address, Duration connect_timeout, NodeId expected_node,
                ConnectionPurpose purpose);
  void accept(std::unique_ptr<Stream> stream);

  // From then on, the other side can complete the handshake.
  bool has_sent_hello() const { return has_sent_hello_; }

 private:
  using Signature = std::array<unsigned char, 32>;

  struct SignedHello {
    Hello hello;
    Signature signature{};
  };

  using Step = void (Handshake::*)();

  // Writes `output`, fills `input` and runs `next_step`. Either buffer may be empty.
  void exchange_bytes(std::string_view output, std::span<char> input, Step next_step);
  void exchange_greetings(std::unique_ptr<Stream> stream);
  void handle_greeting();
  void answer_hello();
  void complete_exchange();
  void prepare_hello();
  Signature compute_signature(const Hello& hello, bool is_from_initiator) const;
  bool is_remote_authentic() const;
  absl::Status validate_versions() const;
  void fail(const absl::Status& status);
  void finish(absl::StatusOr<AuthenticatedStream> result);

  LocalNode& local_;
  const HistoryChecker* history_checker_;
  Callback<absl::StatusOr<AuthenticatedStream>> on_done_;
  std::unique_ptr<Timer> timer_;
  bool is_initiator_ = false;
  bool has_sent_hello_ = false;
  NodeId receiver_{};
  ConnectionPurpose purpose_;
  Greeting local_greeting_;
  Greeting remote_greeting_;
  SignedHello local_hello_;
  SignedHello remote_hello_;
  std::unique_ptr<Stream> stream_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::rpc
