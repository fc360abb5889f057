#include "kv/rebalancing/split_controller.h"

#include "slices/shard_rows.h"

namespace hivegraph::kv {
namespace {

constexpr Duration load_window = 1s;
constexpr uint64_t max_median_sample_count = 64;
constexpr size_t max_sampled_key_count = 64;
// An estimate reads the counters of every slice, which is too slow for each entry.
constexpr Duration size_check_interval = 50ms;
// Shards merge well below the thresholds at which they split, so that the two do not alternate.
constexpr int merge_threshold_divisor = 4;
// Bursts recur, and a merge can move three replicas that the next split moves back. So a shard that
// was busy merges only after this many times the duration of the load that splits it.
constexpr int merge_delay_per_split_duration = 60;

}  // namespace

SplitController::SplitController(OperationRunner& runner)
    : runner_(runner),
      options_(runner.get_context().options),
      replica_(runner.get_replica()),
      size_limit_bytes_(compute_size_limit_bytes()),
      window_start_time_(replica_.get_reactor().get_time()) {}

uint64_t SplitController::compute_size_limit_bytes() const {
  const Router& router = runner_.get_context().router;
  const size_t multiple =
      compute_split_multiple(router.get_routes().get_interval_count(), router.get_router_count(),
                             options_.max_split_multiple);
  return options_.split_size_bytes * multiple;
}

void SplitController::update_load() {
  const MonotonicTime now = replica_.get_reactor().get_time();
  if (now - window_start_time_ < load_window) return;
  request_rate_ = static_cast<double>(std::exchange(request_count_, 0)) /
                  std::chrono::duration<double>(now - window_start_time_).count();
  window_start_time_ = now;
  size_limit_bytes_ = compute_size_limit_bytes();

  if (request_rate_ > options_.split_requests_per_second / (2 * merge_threshold_divisor)) {
    earliest_merge_time_ = now + (merge_delay_per_split_duration * options_.split_load_duration);
  }

  const bool was_overloaded = is_overloaded_;
  is_overloaded_ = request_rate_ > options_.split_requests_per_second;
  if (was_overloaded && is_overloaded_) {
    if (now - overload_start_time_ < options_.split_load_duration) return;
    requested_key_ = choose_load_split_key();
  }
  overload_start_time_ = now;
  sampled_key_count_ = 0;
  sampled_keys_.clear();
}

double SplitController::get_request_rate() {
  update_load();
  return request_rate_;
}

void SplitController::sample_key(std::string_view key) {
  const uint64_t index = replica_.get_reactor().generate_random() % ++sampled_key_count_;
  if (sampled_keys_.size() < max_sampled_key_count) {
    sampled_keys_.emplace_back(key);
  } else if (index < max_sampled_key_count) {
    sampled_keys_[index] = key;
  }
}

// Returns an empty key unless each half gets a quarter of the load: no split divides one hot key.
std::string SplitController::choose_load_split_key() {
  if (sampled_keys_.empty()) return "";
  std::ranges::sort(sampled_keys_);
  const auto sample_count = std::ssize(sampled_keys_);
  std::string key = replica_.get_state_machine().choose_split_key(sampled_keys_[sample_count / 2]);
  const auto left_count = std::ranges::lower_bound(sampled_keys_, key) - sampled_keys_.begin();
  return 4 * std::min(left_count, sample_count - left_count) >= sample_count ? key : "";
}

// A follower that misses a split needs a snapshot of each half, so splits wait for it, within
// limits.
bool SplitController::can_split() {
  if (replica_.get_state_machine().should_defer_split()) return false;
  return runner_.list_lagging_nodes().empty() ||
         replica_.get_size_bytes() > 2 * get_split_size_bytes();
}

void SplitController::start_due_operation() {
  if (!requested_key_.empty()) {
    std::string key = std::exchange(requested_key_, "");
    if (can_split()) return runner_.start_operation(split_at(std::move(key)));
  }
  if (size_check_index_ == replica_.get_applied_index()) return;
  const MonotonicTime now = replica_.get_reactor().get_time();
  if (now >= next_size_check_time_) {
    next_size_check_time_ = now + size_check_interval;
    if (is_oversized() && can_split()) {
      retry_size_bytes_ = replica_.get_size_bytes() * 3 / 2;
      runner_.start_operation(split_shard(""));
    }
  }
  if (size_check_index_ != replica_.get_applied_index()) {
    replica_.schedule_timer(next_size_check_time_);
  }
}

// Deltas that overwrite rows count as growth until a rewrite has folded them. The margin lets at
// least a quarter of the limit be written between two rewrites that this requests.
bool SplitController::is_oversized() {
  slices::ShardRows& rows = *replica_.find_rows();
  const slices::ShardSize size = rows.estimate_size();
  const uint64_t limit_bytes = get_split_size_bytes();
  if (size.row_bytes <= limit_bytes) {
    size_check_index_ = replica_.get_applied_index();
    return false;
  }
  if (size.row_bytes > size.uncertain_bytes + (limit_bytes / 4 * 3)) return true;
  rows.request_rewrites();
  return false;
}

Task<absl::Status> SplitController::split_shard(std::string key) {
  if (key.empty()) key = co_await find_median_key();
  if (key.empty()) key = replica_.get_descriptor().range.start;
  co_return co_await split_at(replica_.get_state_machine().choose_split_key(key));
}

// Large pages may never be cached together, and other large reads wait while this one keeps trying.
// So once it has missed more often than its samples can explain, it takes fewer.
Task<std::string> SplitController::find_median_key() {
  for (uint64_t sample_count = max_median_sample_count;; sample_count /= 2) {
    for (uint64_t miss_count = 0; miss_count <= 2 * sample_count; ++miss_count) {
      if (auto key = replica_.find_rows()->find_median_key(sample_count)) co_return *std::move(key);
      co_await runner_.wait_for_load();
    }
  }
}

Task<absl::Status> SplitController::split_at(std::string key) {
  const ShardDescriptor& descriptor = replica_.get_descriptor();
  if (key <= descriptor.range.start || key >= descriptor.range.end) {
    co_return absl::FailedPreconditionError(
        fmt::format("shard {} has no permitted split key there", descriptor.id));
  }
  // Nothing suspends from the observation until both entries have been proposed.
  std::optional<std::string> preparation;
  while (true) {
    co_await runner_.wait_until(
        [&] { return replica_.is_serving() && !replica_.get_raft().is_transferring_leadership(); });
    preparation = replica_.get_state_machine().prepare_split(key, replica_.get_rows());
    if (preparation) break;
    co_await runner_.wait_for_load();
  }
  if (!preparation->empty()) {
    replica_.propose_command(*preparation, nullptr);
    replica_.flush_proposals();
  }
  co_await runner_.commit_control(
      {.kind = ControlKind::Split,
       .split_key = std::move(key),
       .right_shard = make_shard_id(replica_.get_reactor().generate_random())});
  requested_key_.clear();
  retry_size_bytes_ = 0;
  size_limit_bytes_ = compute_size_limit_bytes();
  co_return absl::OkStatus();
}

uint64_t SplitController::get_merge_limit_bytes() {
  update_load();
  if (window_start_time_ <= earliest_merge_time_) return 0;
  const uint64_t limit_bytes = size_limit_bytes_ / merge_threshold_divisor;
  slices::ShardRows& rows = *replica_.find_rows();
  const slices::ShardSize size = rows.estimate_size();
  StateMachine& machine = replica_.get_state_machine();
  if (size.uncertain_bytes <= limit_bytes / 4) return machine.get_merge_limit_bytes(limit_bytes);
  if (size.row_bytes < size.uncertain_bytes + limit_bytes &&
      machine.get_merge_limit_bytes(limit_bytes) > 0) {
    rows.request_rewrites();
  }
  return 0;
}

}  // namespace hivegraph::kv
