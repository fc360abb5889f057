#include "server/frontend/connection.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "server/frontend/frontend.h"

namespace hivegraph::server {
namespace {

constexpr Duration min_blocked_duration = 500ms;
// A blocked request keeps this much of the window, because its shard may only be overloaded.
constexpr size_t max_blocked_window_bytes = 16 * AdmissionController::min_window_bytes;
constexpr Duration linger_duration = 250ms;
constexpr Duration expired_connection_idle_timeout = 1s;
// How long a connection may hold memory without progress, normally and when memory is scarce.
constexpr Duration progress_timeout = 30s;
constexpr Duration scarce_memory_progress_timeout = 1s;
// Beyond either limit, the client is not reading its replies.
constexpr Duration max_write_duration = 200ms;
constexpr size_t max_unsent_bytes = mebibyte;

constexpr Duration min_probed_backpressure_duration = 500ms;
// A pipeline of reads is probed later, and only while that can still save a future write.
constexpr Duration min_read_probed_backpressure_duration = 2s;
constexpr Duration min_probe_duration = 1s;
constexpr Duration min_probe_interval = 250ms;
constexpr Duration probe_poll_interval = 10ms;
constexpr size_t max_withheld_bytes = 64 * mebibyte;
constexpr size_t max_scarce_withheld_bytes = 32 * kibibyte;

constexpr size_t max_read_size_bytes = 64 * kibibyte;
// Reading must outpace an overloading client, although iterations are then long.
constexpr size_t max_backlog_read_size_bytes = 512 * kibibyte;
constexpr size_t typical_command_bytes = 128;
// The retained arguments, the router and the transport each hold a copy of a command.
constexpr size_t command_copy_count = 3;
// Up to this depth, the timeout of each read of a pipeline starts at its arrival.
constexpr size_t max_short_pipeline_depth = 128;
constexpr std::string_view memory_timeout_message = "no memory for the command before its deadline";

// A web page can make a browser send an HTTP request whose body holds commands.
bool is_http_request(Arguments arguments) {
  return matches_keyword(arguments[0], "POST") || matches_keyword(arguments[0], "HOST:") ||
         (arguments.size() == 3 && arguments[2].starts_with("HTTP/"));
}

}  // namespace

Connection::Connection(Frontend& frontend, std::unique_ptr<Stream> stream, Session session,
                       PollTime earliest_input_time)
    : frontend_(frontend),
      read_end_time_(get_time()),
      stream_(std::move(stream)),
      session_(std::move(session)),
      clock_(std::max(earliest_input_time.time, get_time() - stale_input_age)),
      arrivals_(earliest_input_time.uptime, frontend.get_uptime()),
      admission_(frontend.get_budget(), frontend.get_node_state()),
      replies_(frontend.get_budget(), admission_.get_small_memory(), admission_.get_large_memory()),
      input_(frontend.get_budget().input_memory) {}

void Connection::prefetch_fields() const {
  prefetch_bytes(this,
                 sizeof(Connection) - InputBuffer::min_capacity_bytes + typical_command_bytes);
}

MonotonicTime Connection::get_time() const { return frontend_.get_reactor().get_time(); }

// A node that shuts down waits for only one timeout, and a late read would withhold later replies.
MonotonicTime Connection::extend_read_deadline(MonotonicTime deadline) const {
  return std::min(clock_.extend_deadline(deadline, get_time()), frontend_.get_drain_deadline());
}

MonotonicTime Connection::convert_uptime(rpc::Uptime uptime) const {
  return get_time() + (uptime - frontend_.get_uptime());
}

void Connection::start_read(size_t command_size_bytes) {
  if (state_ == State::Discarding) input_.consume_bytes(input_.get_unparsed().size());
  const bool is_backlogged = admission_.get_shedder().is_backlogged();
  const std::span<char> buffer = input_.prepare_read(
      command_size_bytes, is_backlogged ? max_backlog_read_size_bytes : max_read_size_bytes);
  if (buffer.empty()) [[unlikely]] {
    return wait_for_input_memory(command_size_bytes);
  }
  read_into(buffer);
}

void Connection::read_ahead() {
  if (is_read_pending_ || has_input_ended_ || is_input_stale_ ||
      frontend_.get_drain_phase() == DrainPhase::All) {
    return;
  }
  if (const std::span<char> buffer = input_.prepare_read_ahead(); !buffer.empty()) {
    read_into(buffer);
  }
}

void Connection::read_into(std::span<char> buffer) {
  if (std::exchange(is_read_pending_, true)) return stream_->replace_read_buffer(buffer);
  read_start_time_ = get_time();
  arrivals_.record_read_start(frontend_.get_uptime());
  stream_->read_some(buffer,
                     [this](absl::StatusOr<size_t> size_bytes) { handle_read(size_bytes); });
}

// The incomplete command fills the input buffer. If its name is unknown, it counts as a write.
void Connection::wait_for_input_memory(size_t command_size_bytes) {
  state_ = State::Stalled;
  const Arguments arguments = frontend_.get_parsed_command().arguments;
  const CommandSpec* command =
      arguments.empty() ? nullptr : frontend_.get_commands().find_command(arguments[0]);
  const MonotonicTime deadline = find_deadline(command, input_.get_unparsed().size());
  input_.wait_for_capacity(command_size_bytes, deadline, [this](bool is_granted) {
    if (!is_granted) {
      append_request(nullptr).fail(ErrorKind::Overloaded, memory_timeout_message);
      has_expired_write_ |= arrivals_.has_backlog_expired();
      skipper_ = std::make_unique<CommandSkipper>();
      // Otherwise a client that retries at once is never idle, and all its commands have expired.
      start_backlog_probe(/*is_write=*/true, get_time());
    }
    resume_commands();
  });
}

// The command ends after `size_bytes` of the unparsed input, or later.
MonotonicTime Connection::find_deadline(const CommandSpec* command, size_t size_bytes) {
  if (command != nullptr && !command->is_refusable()) return MonotonicTime::max();
  const CommandDeadlines deadlines = input_.find_deadlines(size_bytes);
  return command == nullptr || command->is_write() ? convert_uptime(deadlines.write)
                                                   : extend_read_deadline(deadlines.read);
}

void Connection::handle_read(const absl::StatusOr<size_t>& size_bytes) {
  prefetch_fields();
  is_read_pending_ = false;
  if (!size_bytes.ok()) {
    if (!absl::IsOutOfRange(size_bytes.status())) return set_state(State::Closed);
    // After the waiting commands, another read finds the end of the stream again.
    has_input_ended_ = true;
    if (state_ != State::Stalled) set_state(State::Finishing);
    return;
  }
  const bool is_draining = frontend_.get_drain_phase() == DrainPhase::All;
  if (state_ == State::Stalled && is_draining) return;
  is_input_stale_ |= !record_read(*size_bytes);
  if (state_ == State::Reading && is_draining) set_state(State::Discarding);
  process_input();
}

// Returns false if the reactor itself was paused for so long that the input is stale.
bool Connection::record_read(size_t size_bytes) {
  const MonotonicTime now = get_time();
  socket_wait_.record_read(*stream_, size_bytes, now, read_pacer_.get_interval());
  read_pacer_.record_read(size_bytes, replies_.get_request_count());
  recent_input_bytes_ += size_bytes;
  if (recent_input_bytes_ >= max_read_size_bytes || input_.get_unparsed().empty()) {
    recent_input_bytes_ = 0;
    input_progress_time_ = now;
  }
  PollMonitor& poll_monitor = frontend_.get_poll_monitor();
  const auto [polled_time, polled_uptime] = poll_monitor.record_completion(read_start_time_);
  is_socket_drained_ = size_bytes < input_.get_free_bytes();
  if (polled_time > read_start_time_) clock_.record_empty_socket(polled_time);
  clock_.record_read();
  if (is_socket_drained_) clock_.record_empty_socket(now);
  const rpc::Uptime arrival_time =
      arrivals_.record_read({frontend_.get_uptime(), polled_uptime, size_bytes, is_socket_drained_,
                             get_activity(), now - read_start_time_});
  input_.commit_read(size_bytes, {clock_.get_input_deadline(),
                                  arrival_time + DeadlineClock::request_timeout, now});
  has_parsed_command_ = false;
  has_partial_record_ = stream_->has_buffered_input();
  const MonotonicTime previous_time = std::exchange(read_end_time_, now);
  if (state_ == State::Stalled && poll_monitor.has_long_pause_since(previous_time, now)) {
    return false;
  }
  return now - std::max(polled_time, previous_time) < stale_input_age;
}

ArrivalTracker::Activity Connection::get_activity() const {
  using enum ArrivalTracker::Activity;
  const std::string_view unparsed = input_.get_unparsed();
  if (state_ != State::Reading) {
    return unparsed.ends_with('\n') && !has_partial_record_ ? Busy : Partial;
  }
  if (!has_parsed_command_) return Receiving;
  if (skipper_ || has_partial_record_ || !unparsed.empty()) return Partial;
  return replies_.get_request_count() != 0 ? Busy : Idle;
}

void Connection::resume_commands() {
  is_resume_scheduled_ = false;
  if (admission_.has_starved_requests()) resume_starved_requests();
  if (state_ != State::Stalled || input_.get_memory().is_waiting()) return;
  if (unstarted_command_bytes_ != 0) return read_ahead();
  is_input_stale_ |= frontend_.get_poll_monitor().has_long_pause_since(read_end_time_, get_time());
  // Reading ahead must not prolong a shutdown.
  if (frontend_.get_drain_phase() == DrainPhase::All) input_.truncate_unparsed(max_read_size_bytes);
  state_ = State::Reading;
  input_progress_time_ = get_time();
  process_input();
}

void Connection::process_input() {
  if (state_ == State::Reading && is_input_stale_) [[unlikely]] {
    drop_connection("the node was paused while its commands were pending", State::Discarding);
  }
  if (state_ == State::Reading && skipper_) [[unlikely]] {
    skip_refused_command();
  }
  conflicts_.prefetch_slots(1 + (input_.get_unparsed().size() / typical_command_bytes));
  ParsedCommand& command = frontend_.get_parsed_command();
  ParseResult result;
  while (state_ == State::Reading && !session_.has_quit && !skipper_) {
    result = parse_command(input_.get_unparsed(), command);
    if (result.outcome == ParseOutcome::Incomplete) break;
    has_parsed_command_ = true;
    if (result.outcome == ParseOutcome::Malformed) {
      reject_input(ErrorKind::Invalid, "Protocol error: " + command.error);
    } else if (command.arguments.empty() ||
               dispatch_command(command.arguments, result.size_bytes)) {
      input_.consume_bytes(result.size_bytes);
      input_progress_time_ = std::max(input_progress_time_, read_end_time_);
      ++batch_command_count_;
    } else {
      state_ = State::Stalled;
    }
  }
  if (std::max<size_t>(batch_command_count_, replies_.get_request_count()) >
      max_short_pipeline_depth) {
    clock_.set_backlogged(true);
  }
  if (state_ == State::Stalled) return read_ahead();
  batch_command_count_ = 0;
  input_.forget_earlier_deadlines();
  if (session_.has_quit && state_ == State::Reading) set_state(State::Discarding);
  if (state_ != State::Reading && state_ != State::Discarding) return;
  if (is_socket_drained_) {
    admission_.get_shedder().record_no_backlog(get_time());
    if (const Duration interval = read_pacer_.get_interval(); interval != 0ns) {
      stream_->postpone_next_read(read_end_time_ + interval);
    }
  }
  start_read(result.size_bytes);
}

void Connection::skip_refused_command() {
  ParsedCommand& command = frontend_.get_parsed_command();
  const ParseResult result = skipper_->skip_input(input_.get_unparsed(), command);
  input_.consume_bytes(result.size_bytes);
  if (result.outcome == ParseOutcome::Incomplete) return;
  skipper_.reset();
  if (has_expired_write_) schedule_flush();
  has_parsed_command_ = true;
  if (result.outcome == ParseOutcome::Malformed) {
    reject_input(ErrorKind::Invalid, "Protocol error: " + command.error);
  }
}

// Returns false if the command must stay in the input buffer.
bool Connection::dispatch_command(Arguments arguments, size_t size_bytes) {
  const CommandSpec* command =
      is_in_transaction_ ? nullptr : frontend_.get_commands().find_command(arguments[0]);
  if (command == nullptr && is_http_request(arguments)) {
    drop_connection("it sent HTTP to the client port", State::Closed);
    return true;
  }
  const bool is_write = command != nullptr && command->is_write();
  const bool has_long_input = input_.get_unparsed().size() > size_bytes + max_read_size_bytes;
  const CommandDeadlines deadlines = input_.find_deadlines(size_bytes);
  const Admission admission = admission_.decide_admission(
      command,
      {!is_socket_drained_, has_long_input, arrivals_.get_backpressure_duration(),
       is_output_blocked(), deadlines.receive_time},
      frontend_.get_reactor());
  if (admission == Admission::WaitForMemory) [[unlikely]] {
    admission_.wait_for_turn(find_deadline(command, size_bytes), [this] { resume_commands(); });
  }
  if (admission == Admission::Wait || admission == Admission::WaitForMemory) {
    if (!admission_.must_follow_earlier_commands(command)) clock_.set_backlogged(true);
    return false;
  }
  const bool is_data_command = command != nullptr && command->is_refusable();
  if (is_data_command) admission_.get_shedder().record_command(is_write);
  if (admission == Admission::Refuse) {
    refuse_command();
    return true;
  }
  Request& request = append_request(command, deadlines);
  request.start_trace(socket_wait_.estimate_wait(deadlines.receive_time,
                                                 input_.get_unparsed().size() - size_bytes));
  if (!validate_request(request, arguments)) return true;
  if (is_write && arrivals_.has_backlog_expired()) [[unlikely]] {
    has_expired_write_ = true;
    if (arrivals_.has_expired_backlog_ended()) {
      request.fail(ErrorKind::Unavailable,
                   "the backlog of this connection has expired; retry on a new connection");
      return true;
    }
  }
  if (!is_probing_ && arrivals_.get_backpressure_duration() >= min_probed_backpressure_duration)
      [[unlikely]] {
    start_backlog_probe(is_write, convert_uptime(deadlines.write));
  }
  const size_t memory_bytes = command_copy_count * size_bytes;
  if (!admission_.try_reserve_memory(request.get_reservation(), memory_bytes)) [[unlikely]] {
    request.set_awaited_bytes(memory_bytes);
    unstarted_command_bytes_ = size_bytes;
    clock_.set_backlogged(true);
    return false;
  }
  request.reserve_window(memory_bytes);
  request.run_handler();
  return true;
}

// Fails an invalid request and returns false.
bool Connection::validate_request(Request& request, Arguments arguments) {
  const CommandSpec* command = request.get_command();
  const size_t argument_count = arguments.size() - 1;
  if (command == nullptr) {
    reject_unsupported_command(request, arguments[0]);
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
  }
  return !request.is_complete();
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
  if (replies_.get_request_count() == 0) {
    return append_request(nullptr).fail(ErrorKind::Overloaded, "too many requests");
  }
  replies_.append_refusal();
  frontend_.record_error(ErrorKind::Overloaded);
}

Request& Connection::append_request(const CommandSpec* command, const CommandDeadlines& deadlines) {
  if (replies_.get_request_count() == 0) admission_.get_shedder().record_first_request(get_time());
  std::unique_ptr<Request> owner = frontend_.get_request_pool().acquire_request();
  Request& request = *owner;
  request.start_command(*this, command, deadlines.receive_time, deadlines);
  replies_.append_request(std::move(owner));
  return request;
}

// The reply is counted before the reservation is released, so that an overdraft covers it.
void Connection::finish_request(Request& request) {
  replies_.finish_reply(request.get_reply());
  if (const CommandSpec* command = request.get_command(); command && command->is_refusable()) {
    const MonotonicTime now = get_time();
    FairShare::Account& account = admission_.get_fair_share();
    Duration latency = now - request.get_start_time();
    if (account.has_limit()) [[unlikely]] {
      latency -=
          request.get_trace().get_durations_us()[static_cast<size_t>(trace::Stage::Admission)] *
          1us;
    }
    account.record_completion(now, session_.user_name, command->is_write(), latency,
                              request.get_reservation().cost);
  }
  admission_.finish_request(request.get_command(), request.get_reservation());
  frontend_.release_claims(conflicts_, request);
  frontend_.finish_request(request);
  if (&request == &replies_.get_request(0) || state_ == State::Stalled) schedule_flush();
}

// Only the oldest request queues with the other connections, and only once the client has taken the
// earlier replies. Nothing but that client can then delay the release of its memory.
void Connection::resume_starved_requests() {
  if (admission_.get_large_memory().is_waiting()) return;
  if (is_output_blocked()) clock_.record_slow_write(get_time());
  for (size_t index = 0; index < replies_.get_request_count(); ++index) {
    Request& request = replies_.get_request(index);
    while (request.get_awaited_bytes() != 0) {
      if (state_ == State::Closed || request.update_deadline() <= get_time()) {
        resume_request(request, /*has_memory=*/false);
      } else if (admission_.try_reserve_memory(request.get_reservation(),
                                               request.get_awaited_bytes())) {
        resume_request(request, /*has_memory=*/true);
      } else {
        if (index == 0 && !replies_.has_output()) wait_for_memory(request);
        if (index == 0 && is_probing_) {
          // The request can need the memory of the withheld replies.
          probe_end_time_ = get_time();
          schedule_flush();
        }
        return;
      }
    }
  }
}

void Connection::wait_for_memory(Request& request) {
  frontend_.record_memory_wait();
  admission_.get_large_memory().wait_for_memory(
      request.get_awaited_bytes() - request.get_reservation().large_bytes, request.get_deadline(),
      [this, &request](bool is_granted) {
        if (is_granted) request.get_reservation().large_bytes = request.get_awaited_bytes();
        resume_request(request, is_granted);
      });
}

void Connection::resume_request(Request& request, bool has_memory) {
  request.reserve_window(request.get_awaited_bytes());
  request.set_awaited_bytes(0);
  if (unstarted_command_bytes_ != 0 &&
      &request == &replies_.get_request(replies_.get_request_count() - 1)) {
    parse_command(input_.get_unparsed(), frontend_.get_parsed_command());
    input_.consume_bytes(std::exchange(unstarted_command_bytes_, 0));
  }
  if (has_memory) return request.run_handler();
  request.fail(ErrorKind::Overloaded, memory_timeout_message);
}

void Connection::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) frontend_.schedule_flush(*this);
}

bool Connection::flush_replies() {
  is_flush_scheduled_ = false;
  if (replies_.get_request_count() != 0 && replies_.get_request(0).is_complete()) {
    const size_t previous_count = replies_.get_request_count();
    const Duration latency = get_time() - replies_.get_request(0).get_start_time();
    replies_.collect_replies(frontend_.get_request_pool());
    read_pacer_.record_replies(latency);
    const bool is_falling_behind = admission_.get_shedder().record_replies(
        get_time(), {.count = previous_count - replies_.get_request_count(),
                     .latency = latency,
                     .pending_count = replies_.get_request_count(),
                     .unparsed_size_bytes = input_.get_unparsed().size()});
    if (is_falling_behind) [[unlikely]] {
      frontend_.report_backlog();
    }
    if (stream_) clock_.record_replies(get_time(), *stream_);
  }
  if ((state_ == State::Stalled || admission_.has_starved_requests()) &&
      !std::exchange(is_resume_scheduled_, true)) {
    frontend_.schedule_resume(*this);
  }
  if (state_ == State::Closed) {
    replies_.discard_output();
    return replies_.get_request_count() != 0;
  }
  if ((frontend_.get_drain_phase() != DrainPhase::None && should_drain()) ||
      should_force_reconnect()) {
    // A client that receives the end of the stream with its last reply sends no further command.
    stream_->cork_output();
    state_ = State::Discarding;
  }
  // Every started command has its reply by now, and no later one starts. Without this notice a
  // client cannot tell the close from a crash, so it could not resend its unanswered writes.
  if (state_ == State::Discarding && replies_.get_request_count() == 0 &&
      std::exchange(session_.expects_closing_notice, false)) {
    append_request(nullptr).complete([](ReplyWriter& writer) {
      writer.write_error("CLOSING no unanswered command of this connection was executed");
    });
    replies_.collect_replies(frontend_.get_request_pool());
  }
  if (is_probing_ && !should_withhold_replies()) [[unlikely]] {
    is_probing_ = false;
    probe_end_time_ = get_time();
    probe_timer_.reset();
  }
  if (replies_.has_output() && !replies_.is_writing() && !is_probing_) {
    write_start_time_ = get_time();
    stream_->write_all(replies_.start_write(),
                       [this](absl::Status status) { handle_write(status); });
  }
  if (replies_.get_request_count() != 0) return true;
  if (state_ != State::Stalled && is_socket_drained_) clock_.set_backlogged(false);
  if (replies_.has_output()) return true;
  if (state_ == State::Discarding && !linger_timer_) start_lingering();
  return state_ != State::Finishing;
}

// A client that sends more for each reply can keep the socket full although its commands are
// recent. Without replies it falls silent, which shows the ArrivalTracker that nothing is queued.
void Connection::start_backlog_probe(bool is_write, MonotonicTime write_deadline) {
  const MonotonicTime now = get_time();
  if (is_probing_ || now < probe_end_time_ + min_probe_interval) return;
  if (!is_write) {
    write_deadline -= min_probe_duration;  // The withheld replies must not outlast their timeout.
    if (session_.role < Role::Write || write_deadline <= now ||
        arrivals_.get_backpressure_duration() < min_read_probed_backpressure_duration) {
      return;
    }
  }
  is_probing_ = true;
  probe_end_time_ = write_deadline > now ? write_deadline : now + min_probe_duration;
  probe_timer_ = frontend_.get_reactor().create_timer([this] {
    schedule_flush();
    probe_timer_->schedule_after(probe_poll_interval);
  });
  probe_timer_->schedule_after(probe_poll_interval);
}

bool Connection::should_withhold_replies() {
  if (arrivals_.get_backpressure_duration() < min_probed_backpressure_duration) return false;
  const size_t max_bytes =
      admission_.holds_scarce_memory() ? max_scarce_withheld_bytes : max_withheld_bytes;
  if (get_time() >= probe_end_time_ || replies_.get_output_size_bytes() > max_bytes ||
      frontend_.get_drain_phase() != DrainPhase::None ||
      (state_ != State::Reading && state_ != State::Stalled)) {
    return false;
  }
  if (replies_.get_request_count() != 0) return true;
  if (state_ == State::Stalled) return admission_.can_hold_replies();
  return get_activity() != ArrivalTracker::Activity::Idle ||
         get_time() - read_start_time_ <= arrivals_.get_min_idle_duration();
}

bool Connection::is_output_blocked() const {
  return replies_.is_writing() && (replies_.get_output_size_bytes() > max_unsent_bytes ||
                                   get_time() - write_start_time_ > max_write_duration);
}

bool Connection::should_drain() const {
  if (state_ != State::Reading) return false;
  if (frontend_.get_drain_phase() == DrainPhase::All) return true;
  return replies_.get_request_count() == 0 && input_.get_unparsed().empty() && is_socket_drained_ &&
         (frontend_.get_drain_phase() == DrainPhase::Idle ||
          (replies_.has_output() && !replies_.is_writing()));
}

// The connection can accept no further write, and most clients reconnect only after a close. That
// waits for the probable end of the backlog, so that each of its commands gets a reply.
bool Connection::should_force_reconnect() const {
  return has_expired_write_ && state_ == State::Reading &&
         (arrivals_.has_expired_backlog_ended() ||
          (input_.get_unparsed().empty() && !skipper_ &&
           get_time() - read_start_time_ >= expired_connection_idle_timeout));
}

// Input that reaches a closed socket resets it, which discards the replies in its send buffer.
void Connection::start_lingering() {
  const bool is_half_closed = stream_->close_output();
  const MonotonicTime deadline = get_time() + progress_timeout;
  linger_timer_ = frontend_.get_reactor().create_timer([this, deadline, is_half_closed] {
    // A proxy acknowledges replies before it delivers them, and discards them after a reset too.
    const bool awaits_end_of_input =
        is_half_closed && has_expired_write_ && frontend_.get_drain_phase() == DrainPhase::None;
    if (stream_ && (awaits_end_of_input || stream_->has_unacknowledged_output()) &&
        get_time() < deadline) {
      return linger_timer_->schedule_after(linger_duration);
    }
    set_state(State::Closed);
  });
  linger_timer_->schedule_after(linger_duration);
}

void Connection::handle_write(const absl::Status& status) {
  if (is_output_blocked()) clock_.record_slow_write(get_time());
  replies_.finish_write();
  if (!status.ok()) return set_state(State::Closed);
  if (state_ != State::Reading || replies_.has_output() || admission_.has_starved_requests() ||
      frontend_.get_drain_phase() != DrainPhase::None) {
    schedule_flush();
  }
}

void Connection::check_progress() {
  if (state_ == State::Closed) return;
  const MonotonicTime now = get_time();
  const auto has_timed_out = [now](MonotonicTime start_time, bool is_memory_scarce) {
    return now - start_time >
           (is_memory_scarce ? scarce_memory_progress_timeout : progress_timeout);
  };
  if (state_ == State::Reading && now - read_start_time_ > linger_duration) {
    admission_.get_shedder().record_no_backlog(now);
    replies_.shrink_to_fit();
  }
  if (state_ == State::Stalled) release_blocked_windows(now);
  if (state_ == State::Stalled || admission_.has_starved_requests() || should_force_reconnect()) {
    schedule_flush();
  }
  const MemoryPool::Account& input_memory = input_.get_memory();
  const bool has_input_memory = input_memory.get_used_bytes() != 0;
  const bool is_input_scarce = has_input_memory && input_memory.get_pool().has_waiters();
  const bool is_scarce = is_input_scarce || admission_.holds_scarce_memory();
  if (replies_.is_writing() && (state_ != State::Reading || is_scarce) &&
      has_timed_out(write_start_time_, is_scarce)) {
    drop_connection("it does not read its replies", State::Closed);
  } else if (state_ == State::Reading && has_input_memory && !input_.get_unparsed().empty() &&
             has_timed_out(input_progress_time_, is_input_scarce)) {
    drop_connection("it does not finish sending its command", State::Closed);
  }
}

// Requests that wait for an unreachable shard must not keep independent commands from starting.
void Connection::release_blocked_windows(MonotonicTime now) {
  for (size_t index = 0; index < replies_.get_request_count(); ++index) {
    Request& request = replies_.get_request(index);
    if (!request.is_complete() && request.has_claims() &&
        now - request.get_start_time() >= min_blocked_duration &&
        request.get_reservation().window_bytes > max_blocked_window_bytes) {
      admission_.resize_window(request.get_reservation(), max_blocked_window_bytes);
    }
  }
}

void Connection::reject_input(ErrorKind kind, std::string_view message) {
  append_request(nullptr).fail(kind, message);
  frontend_.record_dropped_connection();
  set_state(State::Discarding);
}

void Connection::drop_connection(std::string_view reason, State next_state) {
  frontend_.record_dropped_connection();
  if (frontend_.acquire_log_permit()) {
    log_warning("closing the connection from {}: {}", stream_->get_remote_address(), reason);
  }
  set_state(next_state);
}

void Connection::set_state(State state) {
  state_ = state;
  if (state == State::Closed) {
    stream_.reset();
    input_.cancel_wait();
    admission_.get_large_memory().cancel_wait();
  }
  schedule_flush();
}

}  // namespace hivegraph::server
