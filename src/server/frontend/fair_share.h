// Admission by cost. See journal/admission-by-cost.md.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/types.h"

namespace hivegraph::server {

// Keeps the heavy connections of one reactor from delaying light ones. One unit of cost is the
// work of a cached page of 100 links. Not thread-safe.
//
// A connection is heavy if its commands in progress repeatedly cost many times as much as those of
// a typical connection. All heavy connections share one window of cost, equally by user and then by
// connection. The window shrinks while the light connections' latency is well above its usual
// value, and grows otherwise. Commands beyond the window wait; none is refused. Without light
// traffic there is no window, so equal clients can saturate the cluster.
//
// A reactor without light traffic of its own takes the typical connection from the cluster. Its
// heavy connections pass through the same queues as the remote light ones, so their own latency
// controls the window.
class FairShare {
 public:
  static constexpr Duration period = 50ms;
  static constexpr uint32_t min_heavy_cost = 128;
  static constexpr uint32_t min_window_cost = 64;
  static constexpr uint32_t unlimited_cost = UINT32_MAX;

  // The state of one connection.
  class Account {
   public:
    explicit Account(FairShare& share) : share_(share) {}

    // Replaces a part of the cost in progress.
    void adjust_cost(uint32_t previous_cost, uint32_t new_cost) {
      cost_ += new_cost - previous_cost;
      peak_cost_ = std::max(peak_cost_, cost_);
    }
    bool has_limit() const { return cost_limit_ != unlimited_cost; }
    bool is_at_limit() const { return cost_ >= cost_limit_; }
    // Whether the next command waits for earlier ones. The limit rises with `wait`, the time for
    // which the command has waited, so that yielding cannot make it miss its deadline.
    bool must_yield(Duration wait);
    // For a client that sends at its own pace and falls behind, whose queue waiting cannot shorten.
    void exempt_from_limit(MonotonicTime now);

    // Call it for each data command, before its cost is removed. With a limit, `latency` excludes
    // the wait for it.
    void record_completion(MonotonicTime now, std::string_view user_name, bool is_write,
                           Duration latency, uint32_t cost);

   private:
    // A stall of the cluster raises the cost of any connection in one period or two.
    static constexpr uint8_t min_heavy_period_count = 3;

    bool is_heavy() const { return heavy_period_count_ >= min_heavy_period_count; }
    void start_period(MonotonicTime now, std::string_view user_name);

    FairShare& share_;
    MonotonicTime exemption_end_time_;
    uint32_t period_index_ = 0;
    uint32_t cost_ = 0;
    uint32_t cost_limit_ = unlimited_cost;
    // The next three cover the last period in which the connection completed a command.
    uint32_t peak_cost_ = 0;
    uint32_t completion_count_ = 0;
    bool has_yielded_ = false;
    uint8_t heavy_period_count_ = 0;
    uint8_t shallow_period_count_ = 0;  // With less than `min_heavy_cost`, since it connected.
  };

  // The cost in progress of a typical connection, or zero without light traffic.
  uint32_t get_light_cost(MonotonicTime now) const;
  // The same for the cluster.
  void set_cluster_cost(uint32_t cost) { cluster_cost_ = cost; }

 private:
  struct UserPeriod {
    // The connections by the bit width of their peak cost.
    std::array<uint32_t, 33> peak_counts{};
    uint32_t connection_count = 0;
    uint32_t heavy_connection_count = 0;
    uint32_t completion_count = 0;

    uint64_t estimate_typical_peak() const;
  };

  // The reads, or the writes, that control the window in one period.
  struct Latencies {
    uint32_t count = 0;
    uint32_t slow_count = 0;
    Duration sum{};
  };

  struct Period {
    absl::btree_map<std::string, UserPeriod, std::less<>> users;
    std::array<Latencies, 2> latencies;  // Reads first.
    // Of the light connections.
    uint32_t light_count = 0;
    Duration light_latency_sum{};
    Duration weighted_latency_sum{};  // By cost.
    // Of the connections that have been shallow for a second. A delay cannot disqualify them.
    uint32_t established_count = 0;
    uint32_t heavy_user_count = 0;
    bool has_yielded = false;
  };

  void record_latency(bool is_write, Duration latency);
  void finish_period(MonotonicTime now);
  void update_window(Duration elapsed);
  uint32_t compute_cost_limit(std::string_view user_name) const;

  uint32_t period_index_ = 0;
  MonotonicTime period_start_time_;
  Period current_;
  Period previous_;
  // The light connections' mean latencies while heavy ones could not yield further.
  std::array<Duration, 2> usual_latencies_{};
  MonotonicTime established_traffic_end_time_;
  uint32_t typical_cost_ = 0;
  uint32_t cluster_cost_ = 0;
  bool uses_cluster_cost_ = false;
  uint64_t heavy_cost_ = min_heavy_cost;
  uint32_t window_cost_ = min_window_cost;
  // A moving average of the light traffic, in multiples of the least that is protected.
  double light_level_ = 0;
};

}  // namespace hivegraph::server
