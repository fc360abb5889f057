#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "server/frontend/command_table.h"
#include "server/frontend/conflict_table.h"
#include "server/frontend/reply_arena.h"
#include "server/protocol/reply_writer.h"

namespace hivegraph::server {

class Connection;
class Frontend;
struct Services;

// The state of a connection that commands read and change.
struct Session {
  uint64_t id = 0;
  std::string name;
  std::string user_name;  // Empty until it authenticates.
  Role role = Role::None;
  ProtocolVersion version = ProtocolVersion::Resp2;
  bool has_quit = false;
  // A decaying maximum of the replies whose size the arguments do not determine.
  size_t variable_reply_size_bytes = 256 * kibibyte;
};

// One command, from its parsing until its reply is queued for the socket. Requests are pooled.
// A request outlives its client's disconnection, so a callback may capture it by reference.
class alignas(cache_line_size_bytes) Request : public ClaimSet {
 public:
  // Stands for a reply size that depends on stored data.
  static constexpr size_t variable_size = SIZE_MAX;

  explicit Request(Frontend& frontend) : frontend_(frontend) {}

  Services& get_services() const;
  Session& get_session() const;
  MonotonicTime get_deadline() const { return deadline_; }
  // The source or the list's vertex, which also names the request in the slow-request log.
  uint64_t get_vertex() const { return vertex_; }
  void set_vertex(uint64_t vertex) {
    vertex_ = vertex;
    has_vertex_ = true;
  }

  // Declares the memory that the request and its reply need, which delays later commands of the
  // connection if it is large.
  void reserve_window(size_t size_bytes);
  // Like reserve_window(), for memory that is in use while the request executes. It also counts
  // toward the reactor's memory for requests. Fails the request and returns false if that is too
  // scarce.
  [[nodiscard]] bool reserve_memory(size_t size_bytes);

  // Returns whether no earlier request of the connection conflicts with `claims`. Otherwise the
  // handler must return; it runs again from its start when the claims have been granted.
  bool acquire_claims(std::initializer_list<Claim> claims);

  // Copies the arguments. A handler calls it before it returns if run_handler() is to follow.
  void retain_arguments();
  void run_handler();
  // True from the second call on. Bounds a handler that reruns itself.
  bool test_and_set_retried() { return std::exchange(is_retried_, true); }

  // Exactly one of the following calls ends a request. `write_reply` receives a ReplyWriter&.
  void complete(auto write_reply) {
    ReplyWriter writer = start_reply();
    write_reply(writer);
    finish_reply(writer);
  }
  void complete_with_string(std::string_view text) {
    complete([text](ReplyWriter& writer) { writer.write_bulk_string(text); });
  }
  void complete_with_status(const absl::Status& status);  // Replies OK or the error.
  void fail(ErrorKind kind, std::string_view message);

  // Returns a callback for a StatusOr. It fails the request, or calls write_reply(writer, value).
  auto make_completion(auto write_reply) {
    return [this, write_reply](const auto& result) {
      if (!result.ok()) return complete_with_status(result.status());
      complete([&](ReplyWriter& writer) { write_reply(writer, *result); });
    };
  }
  auto make_integer_completion() {
    return make_completion(
        [](ReplyWriter& writer, uint64_t value) { writer.write_integer(value); });
  }
  auto make_status_completion() {
    return [this](const absl::Status& status) { complete_with_status(status); };
  }

 private:
  friend class Connection;
  friend class Frontend;

  Arguments get_arguments() const;  // Without the command's name.
  void prefetch_fields() const { prefetch_bytes(this, sizeof(Request)); }
  ReplyWriter start_reply();
  void write_error(ReplyWriter& writer, ErrorKind kind, std::string_view message);
  void finish_reply(ReplyWriter& writer);
  void reset();

  // Ordered so that a request takes two cache lines.
  bool is_complete_ = false;
  bool is_retried_ = false;
  bool has_variable_size_ = false;
  bool has_vertex_ = false;
  Frontend& frontend_;
  Connection* connection_ = nullptr;
  const CommandSpec* command_ = nullptr;  // Null for an unknown or malformed command.
  uint64_t vertex_ = 0;
  MonotonicTime start_time_;
  MonotonicTime deadline_;
  ReplyArena::Handle reply_;
  uint32_t window_bytes_ = 0;
  uint32_t memory_bytes_ = 0;
  uint32_t following_refusal_count_ = 0;  // Refused commands between this request and the next.

  struct RetainedArguments {
    std::vector<std::string> strings;
    std::vector<std::string_view> views;
  };
  std::unique_ptr<RetainedArguments> retained_arguments_;
};

}  // namespace hivegraph::server
