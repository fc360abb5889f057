// A pipelined, self-reconnecting RESP connection on a reactor.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "bench/driver/operation.h"
#include "client/resp.h"
#include "runtime/network.h"
#include "runtime/reactor.h"

namespace hivegraph::bench {

// The decimal text of an integer, valid as long as this object.
class DecimalText {
 public:
  explicit DecimalText(std::integral auto value) : digits_(value) {}
  operator std::string_view() const { return {digits_.data(), digits_.size()}; }

 private:
  fmt::format_int digits_;
};

class RespConnection {
 public:
  // Receives one complete reply for each command, in order. If the connection fails or stalls for
  // the reply timeout, each pending command gets a DISCONNECTED error reply.
  using ReplyHandler = std::function<void(Operation*, std::string_view reply)>;

  // `options` supplies the credentials and timeouts, and must outlive the connection.
  RespConnection(Reactor& reactor, std::string address, const client::ClientOptions& options,
                 ReplyHandler on_reply);

  bool has_finished_first_attempt() const { return has_finished_first_attempt_; }
  bool is_open() const { return is_open_; }
  // Whether commands have been pending for a while without any reply.
  bool is_silent() const { return is_silent_; }
  size_t get_pending_count() const { return pending_.size(); }

  // Requires is_open(). `operation` is passed to the handler and may be null.
  void queue_command(Operation* operation, std::span<const std::string_view> arguments);
  void queue_command(Operation* operation, std::initializer_list<std::string_view> arguments) {
    queue_command(operation, std::span(arguments));
  }
  void flush_commands();

 private:
  void handle_timer();
  void start_connect();
  void start_handshake(std::unique_ptr<Stream> stream);
  void start_read();
  void handle_input(size_t size_bytes);
  void close_stream();

  Reactor& reactor_;
  std::string address_;
  const client::ClientOptions& options_;
  ReplyHandler on_reply_;
  std::deque<Operation*> pending_;
  ByteBuffer queued_output_;
  ByteBuffer sending_output_;
  std::vector<char> input_;
  size_t input_size_ = 0;
  client::ReplyFramer framer_;
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<Timer> timer_;
  MonotonicTime progress_time_;
  bool is_connecting_ = false;
  bool is_open_ = false;
  bool is_silent_ = false;
  bool has_finished_first_attempt_ = false;
};

}  // namespace hivegraph::bench
