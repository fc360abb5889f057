#include "server/frontend/connection.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "server/frontend/frontend.h"

namespace hivegraph::server {
namespace {

// Leaves time to deliver the reply within the promised 5 s.
constexpr Duration request_timeout = 4900ms;
constexpr Duration min_read_timeout = 1s;
constexpr Duration min_blocked_duration = 500ms;
constexpr Duration linger_duration = 250ms;
// How long a connection may hold memory without progress, normally and when memory is scarce.
constexpr Duration progress_timeout = 30s;
constexpr Duration scarce_memory_progress_timeout = 1s;

constexpr size_t max_read_size_bytes = 64 * kibibyte;
// Reading must outpace an overloading client, although iterations are then long.
constexpr size_t max_backlog_read_size_bytes = 512 * kibibyte;
constexpr size_t max_write_size_bytes = 256 * kibibyte;
// The share of the window that any request takes, which permits 1,024 at a time.
constexpr size_t min_reservation_bytes = 4 * kibibyte;
// An estimate for a request in progress, with its state in the lower layers.
constexpr size_t request_overhead_bytes = 2 * kibibyte;

constexpr std::string_view refusal_reply = "-OVERLOADED too many requests\r\n";

// A web page can make a browser send an HTTP request whose body holds commands.
bool is_http_request(Arguments arguments) {
  return matches_keyword(arguments[0], "POST") || matches_keyword(arguments[0], "HOST:") ||
         (arguments.size() == 3 && arguments[2].starts_with("HTTP/"));
}

bool is_ordered(const CommandSpec* command) {
  return command != nullptr && command->kind != CommandKind::Local;
}

}  // namespace

Connection::Connection(Frontend& frontend, std::unique_ptr<Stream> stream, Session session,
                       MonotonicTime earliest_input_time)
    : frontend_(frontend),
      session_(std::move(session)),
      shedder_(frontend.counters_.backlogged_count),
      input_(frontend.statistics_.input_memory_bytes),
      read_end_time_(earliest_input_time),
      replies_(frontend.buffer_pool_),
      stream_(std::move(stream)) {
  if (frontend.statistics_.connection_count > frontend.options_.max_connection_count) {
    reject_input(ErrorKind::Overloaded,
                 "too many connections for --memory-mib or the limit of open files");
  }
  start_read();
}

Connection::~Connection() { adjust_memory(memory_bytes_, 0); }

void Connection::start_read() {
  const size_t capacity_bytes = choose_input_capacity();
  if (capacity_bytes > std::max(input_.capacity(), max_read_size_bytes / 16) &&
      frontend_.is_input_memory_exhausted()) {
    reject_input(ErrorKind::Overloaded, "no memory for the command");
  }
  if (state_ == State::Discarding) input_.consume_bytes(input_.get_unparsed().size());
  read_start_time_ = frontend_.reactor_.get_time();
  stream_->read_some(input_.prepare_read(capacity_bytes),
                     [this](absl::StatusOr<size_t> size_bytes) { handle_read(size_bytes); });
}

// A read in progress pins its buffer, so the capacity follows the size of recent reads.
size_t Connection::choose_input_capacity() const {
  const size_t required_bytes =
      std::max(std::bit_ceil(input_.get_unparsed().size() + 1), InputBuffer::min_capacity_bytes);
  // After a full buffer more input is pending, so the next buffer is not pinned for long.
  if (input_.is_full() ? frontend_.is_input_memory_exhausted()
                       : frontend_.is_input_memory_scarce()) {
    return required_bytes;
  }
  const size_t max_bytes =
      shedder_.is_backlogged() ? max_backlog_read_size_bytes : max_read_size_bytes;
  size_t preferred_bytes = input_.capacity();
  if (input_.is_full()) preferred_bytes *= 8;
  if (last_read_size_bytes_ < input_.capacity() / 32) preferred_bytes /= 2;
  return std::max(required_bytes, std::min(preferred_bytes, max_bytes));
}

void Connection::handle_read(const absl::StatusOr<size_t>& size_bytes) {
  if (!size_bytes.ok()) {
    return set_state(absl::IsOutOfRange(size_bytes.status()) ? State::Finishing : State::Closed);
  }
  last_read_size_bytes_ = *size_bytes;
  input_.commit_read(*size_bytes);
  if (state_ == State::Reading && frontend_.drain_phase_ == DrainPhase::All) {
    set_state(State::Discarding);
  } else if (state_ == State::Reading && !update_input_delay()) {
    drop_connection("the node was paused while its commands were pending", State::Discarding);
  }
  // With TLS a read ends at a record boundary, although more input may be pending.
  constexpr size_t tls_record_size_bytes = 16 * kibibyte;
  is_socket_drained_ = !input_.is_full() && *size_bytes != tls_record_size_bytes;
  process_input();
}

// Returns false if the reactor itself was paused for so long that the input is stale.
bool Connection::update_input_delay() {
  const MonotonicTime now = frontend_.reactor_.get_time();
  const MonotonicTime polled_time = frontend_.poll_monitor_.record_completion(read_start_time_);
  const bool was_idle = polled_time > read_start_time_;
  const Duration delay = now - (was_idle ? polled_time : read_end_time_);
  // A backlog can take many reads, so a delay also applies to those that follow without a break.
  const bool is_stale_input_drained = is_socket_drained_ && input_delay_ >= stale_input_age;
  if (was_idle || is_stale_input_drained || delay >= input_delay_ || now >= input_delay_expiry_) {
    input_delay_ = delay;
    input_delay_expiry_ = now + request_timeout;
  }
  read_end_time_ = now;
  return std::min(delay, now - polled_time) < stale_input_age;
}

void Connection::resume_input() {
  if (state_ != State::Resuming) return;
  state_ = State::Reading;
  process_input();
}

void Connection::process_input() {
  ParsedCommand& command = frontend_.parsed_command_;
  while (state_ == State::Reading && !session_.has_quit) {
    const ParseResult result = parse_command(input_.get_unparsed(), command);
    if (result.outcome == ParseOutcome::Incomplete) break;
    if (result.outcome == ParseOutcome::Malformed) {
      reject_input(ErrorKind::Invalid, "Protocol error: " + command.error);
    } else if (command.arguments.empty() ||
               dispatch_command(command.arguments, result.consumed_bytes)) {
      input_.consume_bytes(result.consumed_bytes);
    } else {
      state_ = State::Stalled;
    }
  }
  if (session_.has_quit && state_ == State::Reading) set_state(State::Discarding);
  if (state_ != State::Reading && state_ != State::Discarding) return;
  if (is_socket_drained_) shedder_.record_no_backlog(read_end_time_);
  start_read();
}

// Returns false if the command must wait.
bool Connection::dispatch_command(Arguments arguments, size_t size_bytes) {
  const CommandSpec* command =
      is_in_transaction_ ? nullptr : frontend_.commands_.find_command(arguments[0]);
  if (command == nullptr && is_http_request(arguments)) {
    drop_connection("it sent HTTP to the client port", State::Closed);
    return true;
  }
  const bool is_write = command != nullptr && command->is_write();
  if (is_write && input_delay_ >= stale_input_age) {
    drop_connection("its pending writes could not be read for 3 s", State::Discarding);
    return true;
  }
  const Admission admission = decide_admission(command);
  if (admission == Admission::Wait) return false;
  shedder_.record_command(is_write);
  if (admission == Admission::Refuse) {
    refuse_command();
  } else {
    execute_request(append_request(command, size_bytes), arguments[0]);
  }
  return true;
}

// Wait implies a request or a write in progress, whose completion resumes the input.
Connection::Admission Connection::decide_admission(const CommandSpec* command) {
  if (executing_kind_count_ != 0 && (executing_kind_ == CommandKind::Exclusive ||
                                     (is_ordered(command) && command->kind != executing_kind_))) {
    return Admission::Wait;
  }
  const bool is_refusable = command != nullptr && command->is_refusable();
  if (is_refusable && ((executing_wide_read_count_ != 0 && command->is_write()) ||
                       (command->is_wide_read && executing_write_count_ != 0))) {
    return Admission::Wait;
  }
  if (is_ordered(command) && !is_refusable && window_bytes_ != 0) return Admission::Wait;
  if (memory_bytes_ == 0) {
    return is_refusable && frontend_.is_memory_exhausted() ? Admission::Refuse : Admission::Start;
  }
  if (window_bytes_ < frontend_.get_window_size() &&
      memory_bytes_ < frontend_.get_connection_memory_limit()) {
    return Admission::Start;
  }
  // Refusals need memory too, and do not help a client that is slow to read its replies.
  const bool can_refuse =
      is_refusable && queued_output_.size() <= 4 && !frontend_.is_memory_exhausted();
  return can_refuse && shedder_.record_full_window(frontend_.reactor_.get_time())
             ? Admission::Refuse
             : Admission::Wait;
}

void Connection::execute_request(Request& request, std::string_view name) {
  const CommandSpec* command = request.command_;
  const size_t argument_count = request.get_arguments().size();
  if (command == nullptr) {
    reject_unsupported_command(request, name);
  } else if (session_.role == Role::None && command->required_role != Role::None) {
    request.fail(ErrorKind::NoAuthentication, "Authentication required.");
  } else if (session_.role < command->required_role) {
    request.fail(ErrorKind::NoPermission,
                 fmt::format("{} needs the role '{}', but the user has '{}'", command->name,
                             get_role_name(command->required_role), get_role_name(session_.role)));
  } else if (argument_count < command->min_argument_count ||
             argument_count > command->max_argument_count) {
    request.fail(
        ErrorKind::Invalid,
        fmt::format("wrong number of arguments for '{}': expected {} to {}, got {}", command->name,
                    command->min_argument_count, command->max_argument_count, argument_count));
  } else {
    request.run_handler();
  }
}

// A client sends a whole transaction before it reads the reply to MULTI, and reports an error in
// that reply as the failure of every command.
void Connection::reject_unsupported_command(Request& request, std::string_view name) {
  const bool ends_transaction = matches_keyword(name, "EXEC") || matches_keyword(name, "DISCARD");
  if (!is_in_transaction_ && !ends_transaction && !matches_keyword(name, "MULTI")) {
    return request.fail(ErrorKind::Invalid, "unknown command " + quote_argument(name));
  }
  is_in_transaction_ = !ends_transaction;
  request.fail(ErrorKind::Invalid,
               "transactions are not supported, so no command from MULTI to EXEC or DISCARD is "
               "executed; use a plain pipeline, such as pipeline(transaction=False) in redis-py");
}

void Connection::refuse_command() {
  if (requests_.empty()) {
    return append_request(nullptr, 0).fail(ErrorKind::Overloaded, "too many requests");
  }
  ++requests_.back()->following_refusal_count_;
  ++frontend_.statistics_.error_counts[static_cast<size_t>(ErrorKind::Overloaded)];
  adjust_memory(0, refusal_reply.size());
}

Request& Connection::append_request(const CommandSpec* command, size_t size_bytes) {
  if (requests_.empty()) shedder_.record_first_request(frontend_.reactor_.get_time());
  Request& request = *requests_.emplace_back(frontend_.allocate_request());
  request.connection_ = this;
  request.command_ = command;
  request.start_time_ = read_end_time_;
  request.deadline_ = read_end_time_ - input_delay_ + request_timeout;
  // A late read is harmless, so a client that is slow to take its replies does not make it fail.
  if (slow_write_end_time_ > read_end_time_ - input_delay_ && command != nullptr &&
      !command->is_write()) {
    request.deadline_ =
        std::max(request.deadline_, frontend_.reactor_.get_time() + min_read_timeout);
  }
  if (is_ordered(command)) {
    executing_kind_ = command->kind;
    ++executing_kind_count_;
    executing_write_count_ += command->is_write();
    executing_wide_read_count_ += command->is_wide_read;
  }
  reserve_window(request, min_reservation_bytes + (size_bytes > kibibyte ? 4 * size_bytes : 0));
  set_request_memory(request, request_overhead_bytes + size_bytes);
  return request;
}

void Connection::reserve_window(Request& request, size_t size_bytes) {
  if (size_bytes <= request.window_bytes_) return;
  window_bytes_ += size_bytes - std::exchange(request.window_bytes_, size_bytes);
}

// A large reservation never makes memory scarce for small commands, unless the other connections
// leave this one its whole share.
bool Connection::reserve_memory(Request& request, size_t size_bytes) {
  constexpr size_t max_small_reservation_bytes = 64 * kibibyte;
  const size_t limit_bytes = frontend_.options_.memory_bytes;
  const size_t other_bytes = frontend_.statistics_.request_memory_bytes - memory_bytes_;
  if (size_bytes > max_small_reservation_bytes && other_bytes > limit_bytes / 2 &&
      other_bytes + size_bytes > limit_bytes / 4 * 3) {
    return false;
  }
  reserve_window(request, size_bytes);
  if (size_bytes > request.memory_bytes_) set_request_memory(request, size_bytes);
  return true;
}

void Connection::finish_request(Request& request) {
  if (is_ordered(request.command_)) {
    --executing_kind_count_;
    executing_write_count_ -= request.command_->is_write();
    executing_wide_read_count_ -= request.command_->is_wide_read;
  }
  window_bytes_ -= request.window_bytes_;
  const size_t retained_bytes = request.retained_arguments_ ? request.memory_bytes_ : 0;
  set_request_memory(request, sizeof(Request) + retained_bytes);
  adjust_memory(0, request.reply_.size_bytes);
  if (&request == requests_.front().get() || state_ == State::Stalled) schedule_flush();
}

void Connection::set_request_memory(Request& request, size_t size_bytes) {
  adjust_memory(std::exchange(request.memory_bytes_, size_bytes), size_bytes);
}

void Connection::adjust_memory(size_t previous_size_bytes, size_t size_bytes) {
  memory_bytes_ += size_bytes - previous_size_bytes;
  frontend_.statistics_.request_memory_bytes += size_bytes - previous_size_bytes;
}

void Connection::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) frontend_.schedule_flush(*this);
}

bool Connection::flush_replies() {
  is_flush_scheduled_ = false;
  collect_replies();
  if (state_ == State::Closed) return !requests_.empty();
  if (frontend_.drain_phase_ != DrainPhase::None && should_drain()) {
    // A client that receives the end of the stream with its last reply sends no further command.
    stream_->cork_output();
    state_ = State::Discarding;
  }
  if (active_output_.empty() && !queued_output_.empty()) {
    active_output_ = std::move(queued_output_.front());
    queued_output_.erase(queued_output_.begin());
    write_start_time_ = frontend_.reactor_.get_time();
    stream_->write_all(active_output_.view(),
                       [this](absl::Status status) { handle_write(status); });
  }
  if (state_ == State::Stalled) {
    state_ = State::Resuming;
    frontend_.schedule_resume(*this);
  }
  if (!requests_.empty() || !active_output_.empty()) return true;
  if (state_ == State::Discarding && !linger_timer_) start_lingering();
  return state_ != State::Finishing;
}

bool Connection::should_drain() const {
  if (state_ != State::Reading) return false;
  if (frontend_.drain_phase_ == DrainPhase::All) return true;
  return requests_.empty() && input_.get_unparsed().empty() && is_socket_drained_ &&
         (frontend_.drain_phase_ == DrainPhase::Idle || !queued_output_.empty());
}

// Input that reaches a closed socket resets it, which discards the replies in its send buffer.
void Connection::start_lingering() {
  stream_->close_output();
  const MonotonicTime deadline = frontend_.reactor_.get_time() + progress_timeout;
  linger_timer_ = frontend_.reactor_.create_timer([this, deadline] {
    if (stream_ && stream_->has_unacknowledged_output() &&
        frontend_.reactor_.get_time() < deadline) {
      return linger_timer_->schedule_after(linger_duration);
    }
    set_state(State::Closed);
  });
  linger_timer_->schedule_after(linger_duration);
}

void Connection::collect_replies() {
  const size_t previous_arena_bytes = replies_.get_size_bytes();
  size_t count = 0;
  for (; count < requests_.size() && requests_[count]->is_complete_; ++count) {
    prefetch_replies(count);
    std::unique_ptr<Request> request = std::move(requests_[count]);
    const size_t refusal_count = request->following_refusal_count_;
    adjust_memory(request->memory_bytes_ + (refusal_count * refusal_reply.size()), 0);
    append_output(replies_.get_reply(request->reply_));
    for (size_t index = 0; index < refusal_count; ++index) append_output(refusal_reply);
    replies_.release_reply(request->reply_);
    frontend_.release_request(std::move(request));
  }
  if (count != 0) shedder_.record_replies(frontend_.reactor_.get_time());
  requests_.erase(requests_.begin(), requests_.begin() + count);
  adjust_memory(previous_arena_bytes, replies_.get_size_bytes());
}

// Loads a later request, and the start of the reply of one that was loaded earlier. For the first
// request, also loads those before them.
void Connection::prefetch_replies(size_t request_index) const {
  constexpr size_t distance = 4;
  const auto visit_requests = [&](size_t offset, auto visit) {
    const size_t end_index = std::min(request_index + offset + 1, requests_.size());
    for (size_t index = request_index == 0 ? 0 : request_index + offset; index < end_index;
         ++index) {
      visit(*requests_[index]);
    }
  };
  visit_requests(2 * distance, [](const Request& request) { request.prefetch_fields(); });
  visit_requests(distance, [this](const Request& request) {
    if (!request.is_complete_) return;
    const std::string_view reply = replies_.get_reply(request.reply_);
    prefetch_bytes(reply.data(), std::min(reply.size() + cache_line_size_bytes - 1, kibibyte));
  });
}

void Connection::append_output(std::string_view bytes) {
  if (state_ == State::Closed) return;
  adjust_memory(0, bytes.size());
  if (queued_output_.empty() ||
      queued_output_.back().size() + bytes.size() > max_write_size_bytes) {
    queued_output_.push_back(frontend_.buffer_pool_.acquire_buffer());
  }
  queued_output_.back().append(bytes);
}

void Connection::handle_write(const absl::Status& status) {
  const MonotonicTime now = frontend_.reactor_.get_time();
  if (!queued_output_.empty() || now - write_start_time_ > min_read_timeout)
    slow_write_end_time_ = now;
  adjust_memory(active_output_.size(), 0);
  frontend_.buffer_pool_.release_buffer(active_output_);
  if (!status.ok()) return set_state(State::Closed);
  if (state_ != State::Reading || !queued_output_.empty() ||
      frontend_.drain_phase_ != DrainPhase::None)
    schedule_flush();
}

void Connection::check_progress() {
  if (state_ == State::Closed) return;
  const MonotonicTime now = frontend_.reactor_.get_time();
  const auto has_timed_out = [now](MonotonicTime start_time, bool is_memory_scarce) {
    return now - start_time >
           (is_memory_scarce ? scarce_memory_progress_timeout : progress_timeout);
  };
  if (state_ == State::Reading && now - read_start_time_ > linger_duration) {
    shedder_.record_no_backlog(now);
    requests_.shrink_to_fit();
  }
  if (state_ == State::Stalled) release_blocked_reservations(now);
  if (!active_output_.empty() && (state_ != State::Reading || frontend_.is_memory_scarce()) &&
      has_timed_out(write_start_time_, frontend_.is_memory_scarce())) {
    drop_connection("it does not read its replies", State::Closed);
  } else if (state_ == State::Reading &&
             input_.get_unparsed().size() >= InputBuffer::min_capacity_bytes &&
             has_timed_out(read_start_time_, frontend_.is_input_memory_scarce())) {
    drop_connection("it does not finish sending its command", State::Closed);
  }
}

// Requests that wait for an unreachable shard must not keep independent commands from starting.
void Connection::release_blocked_reservations(MonotonicTime now) {
  for (const std::unique_ptr<Request>& request : requests_) {
    if (request->is_complete_ || !request->has_claims() ||
        now - request->start_time_ < min_blocked_duration)
      continue;
    window_bytes_ -=
        std::exchange(request->window_bytes_, min_reservation_bytes) - min_reservation_bytes;
  }
  schedule_flush();
}

void Connection::reject_input(ErrorKind kind, std::string_view message) {
  if (state_ == State::Discarding) return;
  append_request(nullptr, 0).fail(kind, message);
  ++frontend_.statistics_.dropped_connection_count;
  set_state(State::Discarding);
}

void Connection::drop_connection(std::string_view reason, State next_state) {
  ++frontend_.statistics_.dropped_connection_count;
  if (frontend_.acquire_log_permit()) {
    log_warning("closing the connection from {}: {}", stream_->get_remote_address(), reason);
  }
  set_state(next_state);
}

void Connection::set_state(State state) {
  state_ = state;
  if (state == State::Closed) stream_.reset();
  schedule_flush();
}

}  // namespace hivegraph::server
