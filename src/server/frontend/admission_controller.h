#pragma once

#include "server/frontend/client_budget.h"
#include "server/frontend/command_table.h"
#include "server/frontend/load_shedder.h"

namespace hivegraph::server {

// What one request in progress holds. Only an AdmissionController changes it.
struct Reservation {
  uint32_t window_bytes = 0;
  uint32_t large_bytes = 0;
  uint16_t small_bytes = 0;
  uint16_t cost = 0;  // In the unit of FairShare.
};

static_assert(max_small_size_bytes <= UINT16_MAX);

enum class Admission : uint8_t {
  Start,
  Wait,           // Until a request or a write of the connection completes.
  WaitForMemory,  // Until other connections release small memory.
  Refuse,
};

// Decides when the commands of one connection start, and accounts for what they hold. The window
// bounds the work in progress, in bytes or their equivalent; the pools bound the memory.
class AdmissionController {
 public:
  struct SocketState {
    bool has_unread_input = false;     // The node cannot read further ahead.
    bool has_long_input = false;       // Many commands follow this one in the input buffer.
    Duration backpressure_duration{};  // See ArrivalTracker.
    bool is_output_blocked = false;
    MonotonicTime receive_time;  // Of the command.
  };

  // An estimate for a request in progress, with its state in the lower layers.
  static constexpr size_t min_memory_bytes = 2 * kibibyte;
  // The share of the window that any request takes, which permits 1,024 at a time.
  static constexpr size_t min_window_bytes = 4 * kibibyte;

  // A request costs 1 for each `min_window_bytes` of its window, unless one of these is more.
  static constexpr uint32_t write_cost = 4;
  static constexpr uint32_t lookups_per_cost = 4;  // They are sent in batches.

  AdmissionController(ClientBudget& budget, NodeClientState& node)
      : budget_(budget),
        small_memory_(budget.small_memory),
        large_memory_(budget.large_memory),
        shedder_(node.shedding_counts, budget.shedder),
        fair_share_(budget.fair_share) {}

  MemoryPool::Account& get_small_memory() { return small_memory_; }
  MemoryPool::Account& get_large_memory() { return large_memory_; }
  LoadShedder& get_shedder() { return shedder_; }
  FairShare::Account& get_fair_share() { return fair_share_; }

  // `command` is null for an unknown or malformed command, here and below.
  Admission decide_admission(const CommandSpec* command, SocketState socket, Reactor& reactor);
  bool must_follow_earlier_commands(const CommandSpec* command) const;
  // Follows WaitForMemory. The next command is admitted once `on_done` has run.
  void wait_for_turn(MonotonicTime deadline, Callback<> on_done);

  Reservation start_request(const CommandSpec* command);
  void finish_request(const CommandSpec* command, const Reservation& reservation);

  void resize_window(Reservation& reservation, size_t size_bytes);
  // The cost stays at least that of the window.
  void set_cost(Reservation& reservation, size_t cost);
  // Raises the reserved memory to `size_bytes`. It always succeeds for a small size.
  bool try_reserve_memory(Reservation& reservation, size_t size_bytes);
  // The memory that a request may reserve without evidence that it needs it.
  size_t get_spare_bytes() const;

  // Count the requests that wait for an earlier one, and those that wait for large memory.
  void adjust_dependent_count(int difference);
  void adjust_starved_count(int difference) { starved_count_ += difference; }
  bool has_starved_requests() const { return starved_count_ != 0; }

  // Whether other connections need memory that this one holds.
  bool holds_scarce_memory() const;
  // Whether the unsent replies leave the memory to start another command.
  bool can_hold_replies() const {
    return small_memory_.get_used_bytes() < get_small_memory_limit({});
  }

 private:
  bool must_yield(const CommandSpec* command, SocketState socket, MonotonicTime now);
  bool is_small_memory_scarce() const;
  bool is_small_memory_exhausted() const;
  void set_window_bytes(size_t size_bytes);
  size_t get_window_limit() const;
  size_t get_small_memory_limit(SocketState socket) const;

  ClientBudget& budget_;
  MemoryPool::Account small_memory_;
  MemoryPool::Account large_memory_;
  uint32_t window_bytes_ = 0;
  uint32_t ordered_count_ = 0;  // Requests in progress, except those of kind Local.
  uint32_t write_count_ = 0;
  uint32_t wide_read_count_ = 0;
  uint32_t dependent_count_ = 0;
  uint32_t starved_count_ = 0;
  CommandKind ordered_kind_ = CommandKind::Keyed;
  bool has_turn_ = false;
  LoadShedder shedder_;
  FairShare::Account fair_share_;
};

}  // namespace hivegraph::server
