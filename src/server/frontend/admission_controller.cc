#include "server/frontend/admission_controller.h"

#include <algorithm>

namespace hivegraph::server {
namespace {

// With fewer running requests a reactor has no queue that refusals could shorten.
constexpr size_t min_overload_request_count = 64;
constexpr size_t shallow_window_bytes = 32 * AdmissionController::min_window_bytes;
constexpr size_t max_window_bytes = 1024 * AdmissionController::min_window_bytes;
constexpr size_t shared_window_bytes = 4096 * AdmissionController::min_window_bytes;

bool is_ordered(const CommandSpec* command) {
  return command != nullptr && command->kind != CommandKind::Local;
}

bool is_refusable(const CommandSpec* command) {
  return command != nullptr && command->is_refusable();
}

}  // namespace

Admission AdmissionController::decide_admission(const CommandSpec* command, SocketState socket,
                                                Reactor& reactor) {
  if (must_follow_earlier_commands(command)) return Admission::Wait;
  if (small_memory_.get_used_bytes() == 0) {
    if (small_memory_.is_waiting()) return Admission::Wait;
    const bool must_wait =
        !std::exchange(has_turn_, false) && is_refusable(command) && is_small_memory_exhausted();
    return must_wait ? Admission::WaitForMemory : Admission::Start;
  }
  if (starved_count_ == 0 && window_bytes_ < get_window_limit() &&
      small_memory_.get_used_bytes() < get_small_memory_limit(socket)) {
    const bool is_yielding =
        fair_share_.is_at_limit() && must_yield(command, socket, reactor.get_time());
    return is_yielding ? Admission::Wait : Admission::Start;
  }
  // Backpressure ends only while the node waits for input, and until then writes expire.
  const bool is_overdue = socket.backpressure_duration != 0ns ||
                          reactor.get_time() - socket.receive_time >= LoadShedder::min_refused_wait;
  const bool has_backlog =
      socket.has_unread_input || (is_overdue && (shedder_.is_backlogged() ||
                                                 (socket.has_long_input && shedder_.is_lagging())));
  const bool is_limited_by_dependencies =
      dependent_count_ > ordered_count_ / 2 &&
      budget_.running_request_count < min_overload_request_count;
  // Refusals need memory too, and do not help a client that is slow to read its replies.
  const bool can_refuse = is_refusable(command) && has_backlog && !is_limited_by_dependencies &&
                          !socket.is_output_blocked && !is_small_memory_exhausted();
  return can_refuse && shedder_.record_full_window(reactor.get_time(), socket.backpressure_duration)
             ? Admission::Refuse
             : Admission::Wait;
}

bool AdmissionController::must_yield(const CommandSpec* command, SocketState socket,
                                     MonotonicTime now) {
  if (!is_refusable(command)) return false;
  if (!shedder_.is_input_growing()) return fair_share_.must_yield(now - socket.receive_time);
  fair_share_.exempt_from_limit(now);
  return false;
}

bool AdmissionController::must_follow_earlier_commands(const CommandSpec* command) const {
  if (ordered_count_ != 0 && (ordered_kind_ == CommandKind::Exclusive ||
                              (is_ordered(command) && command->kind != ordered_kind_))) {
    return true;
  }
  if (!is_refusable(command)) return is_ordered(command) && window_bytes_ != 0;
  return (wide_read_count_ != 0 && command->is_write()) ||
         (command->is_wide_read && write_count_ != 0);
}

void AdmissionController::wait_for_turn(MonotonicTime deadline, Callback<> on_done) {
  auto take_turn = [this, on_done = std::move(on_done)](bool is_granted) mutable {
    if (is_granted) small_memory_.adjust_usage(min_window_bytes, 0);
    has_turn_ = true;
    on_done();
  };
  small_memory_.wait_for_memory(min_window_bytes, deadline, std::move(take_turn));
}

Reservation AdmissionController::start_request(const CommandSpec* command) {
  if (is_ordered(command)) {
    ordered_kind_ = command->kind;
    ++ordered_count_;
    write_count_ += command->is_write();
    wide_read_count_ += command->is_wide_read;
  }
  ++budget_.running_request_count;
  Reservation reservation;
  resize_window(reservation, min_window_bytes);
  if (command != nullptr && command->is_write()) set_cost(reservation, write_cost);
  try_reserve_memory(reservation, min_memory_bytes);
  return reservation;
}

void AdmissionController::finish_request(const CommandSpec* command,
                                         const Reservation& reservation) {
  if (is_ordered(command)) {
    --ordered_count_;
    write_count_ -= command->is_write();
    wide_read_count_ -= command->is_wide_read;
  }
  --budget_.running_request_count;
  set_window_bytes(window_bytes_ - reservation.window_bytes);
  fair_share_.adjust_cost(reservation.cost, 0);
  small_memory_.adjust_usage(reservation.small_bytes, 0);
  if (reservation.large_bytes != 0) large_memory_.adjust_usage(reservation.large_bytes, 0);
}

void AdmissionController::resize_window(Reservation& reservation, size_t size_bytes) {
  set_window_bytes(window_bytes_ + size_bytes -
                   std::exchange(reservation.window_bytes, size_bytes));
  set_cost(reservation, reservation.cost);
}

void AdmissionController::set_cost(Reservation& reservation, size_t cost) {
  cost = std::min<size_t>(std::max(cost, reservation.window_bytes / min_window_bytes), UINT16_MAX);
  fair_share_.adjust_cost(std::exchange(reservation.cost, cost), cost);
}

void AdmissionController::set_window_bytes(size_t size_bytes) {
  const size_t previous_bytes = std::exchange(window_bytes_, size_bytes);
  budget_.window_bytes += size_bytes - previous_bytes;
  budget_.deep_window_count += size_bytes >= shallow_window_bytes;
  budget_.deep_window_count -= previous_bytes >= shallow_window_bytes;
}

bool AdmissionController::try_reserve_memory(Reservation& reservation, size_t size_bytes) {
  if (size_bytes <= std::max<size_t>(reservation.small_bytes, reservation.large_bytes)) return true;
  if (size_bytes <= max_small_size_bytes) {
    small_memory_.adjust_usage(std::exchange(reservation.small_bytes, size_bytes), size_bytes);
    return true;
  }
  if (!large_memory_.try_acquire(size_bytes - reservation.large_bytes)) return false;
  reservation.large_bytes = size_bytes;
  return true;
}

// Each request takes at most half of what is left of the pool's first half.
size_t AdmissionController::get_spare_bytes() const {
  const size_t half_bytes = budget_.large_memory.get_limit_bytes() / 2;
  return (half_bytes - std::min(half_bytes, budget_.large_memory.get_used_bytes())) / 2;
}

void AdmissionController::adjust_dependent_count(int difference) {
  dependent_count_ += difference;
  budget_.running_request_count -= difference;
}

bool AdmissionController::holds_scarce_memory() const {
  return is_small_memory_scarce() ||
         (large_memory_.get_used_bytes() != 0 && budget_.large_memory.has_waiters());
}

bool AdmissionController::is_small_memory_scarce() const {
  return budget_.small_memory.get_used_bytes() >= budget_.small_memory.get_limit_bytes() / 4 * 3;
}

bool AdmissionController::is_small_memory_exhausted() const {
  const MemoryPool& pool = budget_.small_memory;
  return pool.get_used_bytes() >= pool.get_limit_bytes() || pool.has_waiters();
}

// The limit falls as the reactor's work in progress grows. That keeps its iterations short enough
// for Raft and liveness messages, and the queues of the shards shorter than the request timeout.
size_t AdmissionController::get_window_limit() const {
  const size_t scale = budget_.window_scale;
  const size_t total_bytes = budget_.window_bytes / scale;
  if (total_bytes < shared_window_bytes) return scale * max_window_bytes;
  if (total_bytes >= 2 * shared_window_bytes) return min_window_bytes;
  // Blocked requests keep their windows, so the shares must not add up to the limit above.
  if (total_bytes >= shared_window_bytes + max_window_bytes) return shallow_window_bytes;
  // Without an equal share, the first pipelines keep their windows, and the others' writes expire.
  return scale * std::clamp(shared_window_bytes / std::max<size_t>(budget_.deep_window_count, 1),
                            shallow_window_bytes, max_window_bytes);
}

size_t AdmissionController::get_small_memory_limit(SocketState socket) const {
  if (!is_small_memory_scarce()) return budget_.small_memory.get_limit_bytes() / 2;
  return socket.is_output_blocked || is_small_memory_exhausted() ? 0 : 64 * kibibyte;
}

}  // namespace hivegraph::server
