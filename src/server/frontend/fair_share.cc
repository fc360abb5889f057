#include "server/frontend/fair_share.h"

#include <bit>
#include <utility>

namespace hivegraph::server {
namespace {

constexpr uint64_t heavy_to_typical_ratio = 8;
// Less, such as a monitor's, is not worth the throughput of the heavy connections.
constexpr double min_light_rate = 100;
// Clients that wait for each reply have a low rate just when they are delayed.
constexpr double min_light_concurrency = 1.5;
constexpr Duration light_average_duration = 250ms;
constexpr uint32_t min_user_completion_count = 5;
// A command is slow if it takes this much longer than twice the usual latency of its kind.
constexpr Duration latency_margin = 4ms;
constexpr uint32_t max_slow_percent = 3;
constexpr uint32_t max_window_cost = 64 * 1024;
constexpr Duration limit_doubling_wait = 250ms;
constexpr int max_limit_doubling_count = 16;
constexpr Duration exemption_duration = 10s;
constexpr uint8_t min_established_period_count = 1s / FairShare::period;
constexpr Duration established_traffic_timeout = 10s;

}  // namespace

bool FairShare::Account::must_yield(Duration wait) {
  const auto doubling_count =
      std::min<int64_t>(wait / limit_doubling_wait, max_limit_doubling_count);
  has_yielded_ = share_.current_.has_yielded = true;
  return cost_ >= uint64_t{cost_limit_} << doubling_count;
}

void FairShare::Account::exempt_from_limit(MonotonicTime now) {
  exemption_end_time_ = now + exemption_duration;
  cost_limit_ = unlimited_cost;
}

void FairShare::Account::record_completion(MonotonicTime now, std::string_view user_name,
                                           bool is_write, Duration latency, uint32_t cost) {
  if (now >= share_.period_start_time_ + period) share_.finish_period(now);
  if (period_index_ != share_.period_index_) start_period(now, user_name);
  ++completion_count_;
  if (heavy_period_count_ == 0 && peak_cost_ < share_.heavy_cost_) {
    share_.record_latency(is_write, latency);
    ++share_.current_.light_count;
    share_.current_.light_latency_sum += latency;
    share_.current_.weighted_latency_sum += latency * cost;
  } else if (share_.uses_cluster_cost_ && has_limit()) {
    share_.record_latency(is_write, latency);
  }
}

// A heavy connection that stays below its limit for one period is usually between two batches.
void FairShare::Account::start_period(MonotonicTime now, std::string_view user_name) {
  period_index_ = share_.period_index_;
  const bool was_heavy = is_heavy();
  const uint64_t peak_cost = std::exchange(peak_cost_, cost_);
  if (std::exchange(has_yielded_, false) || peak_cost >= share_.heavy_cost_) {
    heavy_period_count_ = was_heavy ? 2 * min_heavy_period_count : heavy_period_count_ + 1;
  } else {
    heavy_period_count_ =
        heavy_period_count_ > min_heavy_period_count ? heavy_period_count_ - 1 : 0;
  }
  if (shallow_period_count_ == min_established_period_count) {
    share_.current_.established_count += completion_count_;
  } else if (heavy_period_count_ == 0 && peak_cost < min_heavy_cost) {
    ++shallow_period_count_;
  }
  UserPeriod& user = share_.current_.users[user_name];
  ++user.connection_count;
  user.completion_count += std::exchange(completion_count_, 0);
  if (is_heavy() && user.heavy_connection_count++ == 0) ++share_.current_.heavy_user_count;
  // The limit hides how much a heavy connection would start.
  const uint64_t demand = has_limit() ? share_.heavy_cost_ : peak_cost;
  ++user.peak_counts[std::bit_width(std::min<uint64_t>(demand, unlimited_cost))];
  const bool is_limited = is_heavy() && now >= exemption_end_time_;
  cost_limit_ = is_limited ? share_.compute_cost_limit(user_name) : unlimited_cost;
}

// The lower quartile, because one heavy client often has many connections.
uint64_t FairShare::UserPeriod::estimate_typical_peak() const {
  size_t bit_width = 0;
  for (uint32_t count = peak_counts[0]; count <= connection_count / 4;) {
    count += peak_counts[++bit_width];
  }
  return (uint64_t{1} << bit_width) * 3 / 4;
}

uint32_t FairShare::get_light_cost(MonotonicTime now) const {
  return light_level_ >= 1 && now < period_start_time_ + 1s ? typical_cost_ : 0;
}

void FairShare::record_latency(bool is_write, Duration latency) {
  Latencies& latencies = current_.latencies[is_write ? 1 : 0];
  ++latencies.count;
  latencies.sum += latency;
  latencies.slow_count += latency > 2 * usual_latencies_[is_write ? 1 : 0] + latency_margin;
}

void FairShare::finish_period(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(period_start_time_, now);
  ++period_index_;
  uint64_t typical_peak = unlimited_cost;
  for (const auto& [name, user] : current_.users) {
    if (user.completion_count < min_user_completion_count && user.connection_count < 2) continue;
    typical_peak = std::min(typical_peak, user.estimate_typical_peak());
  }
  if (typical_peak != unlimited_cost) typical_cost_ = std::max<uint64_t>(typical_peak, 1);
  if (current_.established_count >= min_user_completion_count) {
    established_traffic_end_time_ = now + established_traffic_timeout;
  }
  uses_cluster_cost_ = cluster_cost_ != 0 && now >= established_traffic_end_time_;
  if (uses_cluster_cost_) typical_peak = std::min<uint64_t>(typical_peak, cluster_cost_);
  if (typical_peak != unlimited_cost) {
    heavy_cost_ = std::max<uint64_t>(min_heavy_cost, heavy_to_typical_ratio * typical_peak);
  }
  update_window(elapsed);
  previous_ = std::exchange(current_, {});
}

void FairShare::update_window(Duration elapsed) {
  const auto& [reads, writes] = current_.latencies;
  const double light_level =
      std::max(1.0 * current_.light_count * 1s / elapsed / min_light_rate,
               1.0 * current_.light_latency_sum / elapsed / min_light_concurrency);
  light_level_ +=
      (light_level - light_level_) * std::min(1.0, 1.0 * elapsed / light_average_duration);
  // By Little's law, this is the light connections' mean cost in progress.
  const auto light_cost = static_cast<uint32_t>(
      std::min<int64_t>(current_.weighted_latency_sum / elapsed, max_window_cost));
  const uint32_t floor_cost = std::max(min_window_cost, light_cost / 2);
  if (current_.heavy_user_count == 0 || window_cost_ <= floor_cost) {
    for (size_t index = 0; index < usual_latencies_.size(); ++index) {
      const Latencies& latencies = current_.latencies[index];
      Duration& usual = usual_latencies_[index];
      // Bounded, so that a stall or a connection that is about to become heavy adds little.
      if (latencies.count != 0) {
        usual += (std::min(latencies.sum / latencies.count, 2 * usual + 1ms) - usual) / 16;
      }
    }
  }
  if (100 * (reads.slow_count + writes.slow_count) >
      max_slow_percent * (reads.count + writes.count)) {
    window_cost_ -= window_cost_ / 4;
  } else if (current_.has_yielded) {
    window_cost_ += window_cost_ / 16 + min_window_cost / 8;
  }
  window_cost_ = std::clamp(window_cost_, floor_cost, max_window_cost);
}

uint32_t FairShare::compute_cost_limit(std::string_view user_name) const {
  if (light_level_ < 1 && !uses_cluster_cost_) return unlimited_cost;
  const auto user = previous_.users.find(user_name);
  const uint32_t connection_count =
      user == previous_.users.end() ? 0 : user->second.heavy_connection_count;
  return std::max(
      1U, window_cost_ / std::max(1U, previous_.heavy_user_count) / std::max(1U, connection_count));
}

}  // namespace hivegraph::server
