#pragma once

#include <memory>
#include <vector>

#include "runtime/network.h"
#include "runtime/reactor.h"
#include "server/frontend/input_buffer.h"
#include "server/frontend/load_shedder.h"
#include "server/frontend/request.h"

namespace hivegraph::server {

// One client connection. It starts commands as they arrive and sends their replies in order. While
// its window or its share of memory is full, it does not read.
class Connection {
 public:
  // No input can have arrived before `earliest_input_time`.
  Connection(Frontend& frontend, std::unique_ptr<Stream> stream, Session session,
             MonotonicTime earliest_input_time);
  ~Connection();

  Session& get_session() { return session_; }
  ReplyArena& get_replies() { return replies_; }

  void reserve_window(Request& request, size_t size_bytes);
  bool reserve_memory(Request& request, size_t size_bytes);
  void finish_request(Request& request);

  void schedule_flush();
  // Sends the replies that are ready. Returns false if the connection must now be destroyed.
  bool flush_replies();
  // Continues with the input that had to wait.
  void resume_input();
  // Closes the connection if it holds memory without making progress. Call it periodically.
  void check_progress();

 private:
  enum class State : uint8_t {
    Reading,     // A read is in progress, or its input is being processed.
    Stalled,     // A received command waits for earlier ones.
    Resuming,    // A call of resume_input() is scheduled.
    Discarding,  // Ignores input, because closing with unread input would discard replies too.
    Finishing,   // Closes after the last reply.
    Closed,      // Waits for its requests to complete.
  };
  enum class Admission : uint8_t { Start, Wait, Refuse };

  void start_read();
  size_t choose_input_capacity() const;
  void handle_read(const absl::StatusOr<size_t>& size_bytes);
  bool update_input_delay();
  void process_input();
  bool dispatch_command(Arguments arguments, size_t size_bytes);
  Admission decide_admission(const CommandSpec* command);
  void execute_request(Request& request, std::string_view name);
  void reject_unsupported_command(Request& request, std::string_view name);
  void refuse_command();
  Request& append_request(const CommandSpec* command, size_t size_bytes);
  void set_request_memory(Request& request, size_t size_bytes);
  void adjust_memory(size_t previous_size_bytes, size_t size_bytes);

  bool should_drain() const;
  void start_lingering();
  void collect_replies();
  void prefetch_replies(size_t request_index) const;
  void append_output(std::string_view bytes);
  void handle_write(const absl::Status& status);

  void release_blocked_reservations(MonotonicTime now);
  void reject_input(ErrorKind kind, std::string_view message);
  void drop_connection(std::string_view reason, State next_state);
  void set_state(State state);

  Frontend& frontend_;
  Session session_;
  State state_ = State::Reading;
  bool is_flush_scheduled_ = false;
  bool is_socket_drained_ = true;   // The last read took all pending input.
  bool is_in_transaction_ = false;  // Between a refused MULTI and its EXEC or DISCARD.
  CommandKind executing_kind_ = CommandKind::Keyed;
  uint32_t executing_kind_count_ = 0;  // Requests in progress, except those of kind Local.
  uint32_t executing_write_count_ = 0;
  uint32_t executing_wide_read_count_ = 0;
  size_t window_bytes_ = 0;
  size_t memory_bytes_ = 0;
  std::vector<std::unique_ptr<Request>> requests_;  // Oldest first.
  LoadShedder shedder_;

  InputBuffer input_;
  size_t last_read_size_bytes_ = 0;
  MonotonicTime read_start_time_;
  MonotonicTime read_end_time_;
  Duration input_delay_{};  // How long the input may have waited before it was read.
  MonotonicTime input_delay_expiry_;

  ReplyArena replies_;
  std::vector<ByteBuffer> queued_output_;
  ByteBuffer active_output_;  // Not empty while a write is in progress.
  MonotonicTime write_start_time_;
  MonotonicTime slow_write_end_time_;  // When replies last waited for the client.

  std::unique_ptr<Timer> linger_timer_;
  std::unique_ptr<Stream> stream_;  // Destroyed before the buffers that it uses.
};

}  // namespace hivegraph::server
