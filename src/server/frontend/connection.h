#pragma once

#include <memory>

#include "runtime/network.h"
#include "runtime/reactor.h"
#include "server/frontend/admission_controller.h"
#include "server/frontend/arrival_tracker.h"
#include "server/frontend/deadline_clock.h"
#include "server/frontend/input_buffer.h"
#include "server/frontend/poll_monitor.h"
#include "server/frontend/read_pacer.h"
#include "server/frontend/reply_queue.h"
#include "trace/socket_wait.h"

namespace hivegraph::server {

class Frontend;

// The socket of one client. It starts commands as they arrive and writes their replies. While its
// next command has to wait, it reads ahead into spare memory, to learn when later commands arrive.
class alignas(cache_line_size_bytes) Connection {
 public:
  // No input can have arrived before `earliest_input_time`.
  Connection(Frontend& frontend, std::unique_ptr<Stream> stream, Session session,
             PollTime earliest_input_time);
  ~Connection() { stream_.reset(); }  // Before the buffers that it uses.

  Frontend& get_frontend() const { return frontend_; }
  Session& get_session() { return session_; }
  AdmissionController& get_admission() { return admission_; }
  ConflictTable& get_conflicts() { return conflicts_; }
  ReplyQueue& get_replies() { return replies_; }
  // Returns the current deadline of a read that has not started.
  MonotonicTime extend_read_deadline(MonotonicTime deadline) const;
  MonotonicTime convert_uptime(rpc::Uptime uptime) const;
  // Loads what a request of an unpipelined client uses into the processor's cache.
  void prefetch_fields() const;

  // Call it once.
  void start_reading() { start_read(/*command_size_bytes=*/0); }
  // Sends an error after the pending replies, and then closes the connection.
  void reject_input(ErrorKind kind, std::string_view message);
  void close(std::string_view reason) { drop_connection(reason, State::Closed); }
  bool is_closed() const { return state_ == State::Closed; }
  // `request` has written its reply.
  void finish_request(Request& request);

  void schedule_flush();
  // Sends the replies that are ready. Returns false if the connection must now be destroyed.
  bool flush_replies();
  // Continues with the requests and the input that had to wait.
  void resume_commands();
  // Closes the connection if it holds memory without making progress. Call it periodically.
  void check_progress();

 private:
  enum class State : uint8_t {
    Reading,     // A read is in progress, or its input is being processed.
    Stalled,     // The next command waits for earlier ones or for memory.
    Discarding,  // Ignores input, because closing with unread input would discard replies too.
    Finishing,   // Closes after the last reply.
    Closed,      // Waits for its requests to complete.
  };

  MonotonicTime get_time() const;
  void start_read(size_t command_size_bytes);
  void read_ahead();
  void read_into(std::span<char> buffer);
  void wait_for_input_memory(size_t command_size_bytes);
  void handle_read(const absl::StatusOr<size_t>& size_bytes);
  bool record_read(size_t size_bytes);
  ArrivalTracker::Activity get_activity() const;
  void process_input();
  void skip_refused_command();
  MonotonicTime find_deadline(const CommandSpec* command, size_t size_bytes);
  bool dispatch_command(Arguments arguments, size_t size_bytes);
  bool validate_request(Request& request, Arguments arguments);
  void reject_unsupported_command(Request& request, std::string_view name);
  void refuse_command();
  Request& append_request(const CommandSpec* command, const CommandDeadlines& deadlines = {});

  void resume_starved_requests();
  void wait_for_memory(Request& request);
  void resume_request(Request& request, bool has_memory);

  void start_backlog_probe(bool is_write, MonotonicTime write_deadline);
  bool should_withhold_replies();

  bool is_output_blocked() const;
  bool should_drain() const;
  bool should_force_reconnect() const;
  void start_lingering();
  void handle_write(const absl::Status& status);

  void release_blocked_windows(MonotonicTime now);
  void drop_connection(std::string_view reason, State next_state);
  void set_state(State state);

  Frontend& frontend_;
  State state_ = State::Reading;
  bool is_flush_scheduled_ = false;
  bool is_resume_scheduled_ = false;
  bool is_probing_ = false;  // Withholds replies; see start_backlog_probe().
  bool is_read_pending_ = false;
  bool has_input_ended_ = false;     // Reading ahead has found the end of the stream.
  bool is_input_stale_ = false;      // It waited during a long pause of the node.
  bool has_parsed_command_ = true;   // Since the last read.
  bool is_socket_drained_ = true;    // The last read took all pending input.
  bool has_partial_record_ = false;  // The last read ended inside a TLS record.
  bool is_in_transaction_ = false;   // Between a refused MULTI and its EXEC or DISCARD.
  bool has_expired_write_ = false;   // It has had a write since its backlog expired.
  // The size of the newest request's command, while that waits for memory in the input buffer.
  uint32_t unstarted_command_bytes_ = 0;
  uint32_t batch_command_count_ = 0;  // Parsed since the input buffer last had no command.
  uint32_t recent_input_bytes_ = 0;   // Read since `input_progress_time_`.
  MonotonicTime input_progress_time_;
  MonotonicTime read_start_time_;
  MonotonicTime read_end_time_;
  MonotonicTime write_start_time_;
  std::unique_ptr<Stream> stream_;
  Session session_;
  ReadPacer read_pacer_;
  trace::SocketWait socket_wait_;
  DeadlineClock clock_;
  ArrivalTracker arrivals_;
  AdmissionController admission_;
  ConflictTable conflicts_;
  ReplyQueue replies_;
  InputBuffer input_;
  std::unique_ptr<CommandSkipper> skipper_;  // While the rest of a refused command arrives.
  std::unique_ptr<Timer> linger_timer_;
  std::unique_ptr<Timer> probe_timer_;
  MonotonicTime probe_end_time_;
};

}  // namespace hivegraph::server
