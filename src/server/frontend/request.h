#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "kv/write_deadline.h"
#include "server/frontend/admission_controller.h"
#include "server/frontend/command_table.h"
#include "server/frontend/conflict_table.h"
#include "server/frontend/input_buffer.h"
#include "server/frontend/reply_arena.h"
#include "server/frontend/top_report.h"
#include "server/protocol/reply_writer.h"
#include "trace/pipeline.h"
#include "trace/recent_sum.h"

namespace hivegraph::server {

class Connection;
struct Services;

// What the front end records about a connection.
struct SessionUsage {
  trace::Blocker blocker;
  const CommandSpec* last_command = nullptr;
  MonotonicTime last_command_time;
  trace::RecentSum cost;
  // Null until it is needed, and after a command that can have changed it.
  std::shared_ptr<const ClientIdentity> identity;
  size_t group_hash = 0;  // Of `identity`.
  MonotonicTime accept_time;
  std::string address;
};

// The list or the edge that a command names.
struct Subject {
  enum class Kind : uint8_t { None, List, ReadEdge, WrittenEdge };

  Kind kind = Kind::None;
  graph::ListId list;  // For an edge, the OUT list of its source.
  graph::VertexId target{};
};

// The state of a connection that commands read and change.
struct Session {
  uint64_t id = 0;
  Role role = Role::None;
  ProtocolVersion version = ProtocolVersion::Resp2;
  bool has_quit = false;
  bool expects_closing_notice = false;  // See CLIENT CAPA in docs/commands.md.
  // A decaying maximum of the credits that recent replies needed.
  uint32_t expected_credit_bytes = 0;
  std::string name;
  std::string user_name;  // Empty until it authenticates.
  SessionUsage usage;
};

// A reply that awaits those of earlier requests. Only a ReplyQueue changes it.
struct StoredReply {
  ReplyArena::Handle handle;             // Unless it is large.
  uint32_t following_refusal_count = 0;  // Refused commands between this request and the next.
  std::unique_ptr<ByteBuffer> large_bytes;
};

// One command, from its parsing until its reply is queued for the socket. Requests are pooled.
// A request outlives its client's disconnection, so a callback may capture it by reference.
//
// A handler reserves memory, then acquires claims, and then starts the work. When one of these
// steps has to wait, the handler must return; it runs again from its start after the wait.
class alignas(cache_line_size_bytes) Request : public ClaimSet {
 public:
  Services& get_services() const;
  Session& get_session() const;
  MonotonicTime get_deadline() const;
  // Whether the node is shutting down, so that a request that waits by choice should end.
  bool is_draining() const;
  // For a write. `client_deadline` can shorten it.
  kv::WriteDeadline get_write_deadline(MonotonicTime client_deadline = MonotonicTime::max()) const {
    return {client_deadline, rpc::Uptime(deadline_)};
  }
  // It names the request in SLOWLOG, and bears its cost in `status --top`.
  const Subject& get_subject() const { return subject_; }
  void set_subject(const graph::ListId& list) { subject_ = {Subject::Kind::List, list}; }
  void set_subject(const graph::EdgeId& edge) {
    subject_ = {command_->is_write() ? Subject::Kind::WrittenEdge : Subject::Kind::ReadEdge,
                edge.get_forward_list(), edge.target};
  }
  // The source or the list's vertex.
  uint64_t get_vertex() const { return format_as(subject_.list.vertex); }

  // Declares the cost of the request as a reply size, which delays later commands if it is large.
  void reserve_window(size_t size_bytes);
  // Declares that the request reads or writes that many separate edges or lists. A later call
  // corrects the estimate.
  void declare_lookups(size_t lookup_count);
  // Like reserve_window(), but also reserves that much memory, for the request and its reply.
  // Returns false if it has to wait.
  [[nodiscard]] bool reserve_memory(size_t size_bytes);
  // Reserves memory for a reply whose size depends on stored data and is at most `max_bytes`.
  // Returns the credit of the read (see kv/reply_credit.h), which is unlimited if `max_bytes` is
  // reserved, or zero if it has to wait. Completing the request with the credit error runs the
  // handler again, and this call then returns more.
  [[nodiscard]] size_t acquire_credit(size_t expected_bytes, size_t max_bytes);
  // Call it with the credit that a result needs, before writing the reply. Returns false if that
  // exceeds the credit, which has the effect of the credit error.
  [[nodiscard]] bool consume_credit(size_t size_bytes);

  // Returns false if it has to wait for an earlier request of the connection.
  bool acquire_claims(std::span<const Claim> claims);
  bool acquire_claims(std::initializer_list<Claim> claims) {
    return acquire_claims(std::span(claims));
  }
  // Before the request ends, which would release them too.
  void release_claims();
  OvertakenWrites& get_overtaken_writes() const;

  // See LoadShedder::get_state(). The second call ends the request.
  SheddingState get_shedding_state() const;
  void refuse_for_destination();

  // Copies the arguments. A handler calls it before it returns if run_handler() is to follow.
  void retain_arguments();
  void run_handler();
  // True from the second call on. Bounds a handler that reruns itself.
  bool test_and_set_retried() { return std::exchange(is_retried_, true); }

  // Exactly one of the following calls ends a request, and invalidates its arguments. `write_reply`
  // receives a ReplyWriter&.
  void complete(auto write_reply) {
    ReplyWriter writer = start_reply();
    write_reply(writer);
    finish_reply();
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
  // The same after acquire_credit(). measure_credit(value) returns the credit that the value needs.
  auto make_completion(auto write_reply, auto measure_credit) {
    return [this, write_reply, measure_credit](const auto& result) {
      if (result.ok() && !consume_credit(measure_credit(*result))) return;
      make_completion(write_reply)(result);
    };
  }
  auto make_integer_completion() {
    return make_completion(
        [](ReplyWriter& writer, uint64_t value) { writer.write_integer(value); });
  }
  auto make_status_completion() {
    return [this](const absl::Status& status) { complete_with_status(status); };
  }

  // The remaining calls are for the front end.

  // `command` is null for an unknown or malformed command.
  void start_command(Connection& connection, const CommandSpec* command, MonotonicTime start_time,
                     const CommandDeadlines& deadlines);
  const CommandSpec* get_command() const { return command_; }
  MonotonicTime get_start_time() const { return start_time_; }
  bool is_complete() const { return is_complete_; }
  bool is_rejected() const { return is_rejected_; }  // See is_rejection().
  Reservation& get_reservation() { return reservation_; }
  StoredReply& get_reply() { return reply_; }
  // The memory for which the request waits, or zero.
  size_t get_awaited_bytes() const { return awaited_bytes_; }
  void set_awaited_bytes(size_t size_bytes);
  // Returns the deadline, which the connection's DeadlineClock can extend for a read.
  MonotonicTime update_deadline();
  void resume_with_claims();
  // Must follow start_command() unless its command was null. `socket_wait` precedes the start time.
  void start_trace(Duration socket_wait);
  trace::Trace& get_trace() { return trace_; }
  // Call it when the reply leaves, in the order of the connection's requests.
  void record_reply(trace::ReplyBatch& batch, MonotonicTime now);
  MonotonicTime get_time() const;
  void prefetch_fields() const { prefetch_bytes(this, sizeof(Request)); }
  // Without the durations of the trace's stages, which few replies need.
  void prefetch_reply_fields() const { prefetch_range(this, &trace_.get_durations_us()); }

 private:
  struct RetainedArguments {
    ByteBuffer bytes;
    std::vector<std::string_view> views;
  };

  Arguments get_arguments() const;  // Without the command's name.
  void raise_credit(size_t size_bytes);
  ReplyWriter start_reply();
  void finish_reply();

  // Ordered so that a request wastes no space.
  bool is_complete_ = false;
  bool is_retried_ = false;
  bool is_rejected_ = false;
  bool has_retained_arguments_ = false;
  Connection* connection_ = nullptr;
  const CommandSpec* command_ = nullptr;
  MonotonicTime start_time_;
  Duration deadline_{};  // An uptime for a write, and otherwise a monotonic time.
  StoredReply reply_;
  Reservation reservation_;
  uint32_t awaited_bytes_ = 0;
  uint32_t credit_bytes_ = 0;
  uint32_t max_credit_bytes_ = 0;
  std::unique_ptr<RetainedArguments> retained_arguments_;  // Kept for reuse if it is small.
  Subject subject_;
  trace::Trace trace_;
};

}  // namespace hivegraph::server
