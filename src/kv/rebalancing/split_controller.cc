#include "kv/rebalancing/split_controller.h"

namespace hivegraph::kv {
namespace {

constexpr Duration load_window = 1s;
constexpr size_t max_sampled_key_count = 64;
// The checkpoint for a size that is merely unknown can wait, so that a burst of splits shares one.
constexpr Duration size_refresh_delay = 3s;
// Shards merge well below the thresholds at which they split, so that the two do not alternate.
constexpr int merge_threshold_divisor = 4;
// Bursts recur, and a merge can move three replicas that the next split moves back. So a shard that
// was busy merges only after this many times the duration of the load that splits it.
constexpr int merge_delay_per_split_duration = 60;

}  // namespace

SplitController::SplitController(ReplicaHost& host, OperationRunner& runner)
    : host_(host),
      runner_(runner),
      options_(runner.get_context().options),
      replica_(runner.get_replica()),
      size_limit_bytes_(compute_size_limit_bytes()),
      window_start_time_(replica_.get_reactor().get_time()) {}

int64_t SplitController::compute_size_limit_bytes() const {
  const Router& router = runner_.get_context().router;
  const size_t multiple =
      compute_split_multiple(router.get_routes().get_interval_count(), router.get_router_count(),
                             options_.max_split_multiple);
  return static_cast<int64_t>(options_.split_size_bytes * multiple);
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
         replica_.get_state().size_bytes > 2 * get_split_size_bytes();
}

void SplitController::start_due_operation() {
  const ShardState& state = replica_.get_state();
  if (!state.is_size_measured && !is_refreshing_size_) spawn_task(refresh_size());
  if (!requested_key_.empty()) {
    std::string key = std::exchange(requested_key_, "");
    if (can_split()) runner_.start_operation(split_at(std::move(key)));
  } else if (state.size_bytes > get_split_size_bytes() && !is_refreshing_size_ && can_split()) {
    runner_.start_operation(split_if_oversized());
  }
}

Task<absl::Status> SplitController::split_shard(std::string key) {
  if (key.empty()) key = co_await measure_size(0s);
  if (key.empty()) key = replica_.get_descriptor().range.start;
  co_return co_await split_at(replica_.get_state_machine().choose_split_key(key));
}

Task<absl::Status> SplitController::split_at(std::string key) {
  const ShardDescriptor& descriptor = replica_.get_descriptor();
  if (key <= descriptor.range.start || key >= descriptor.range.end) {
    co_return absl::FailedPreconditionError(
        fmt::format("shard {} has no permitted split key there", descriptor.id));
  }
  // Nothing suspends from the observation until both entries have been proposed.
  std::optional<std::string> preparation;
  co_await runner_.wait_until([&] {
    if (!replica_.is_serving() || replica_.get_raft().is_transferring_leadership()) return false;
    preparation = replica_.get_state_machine().prepare_split(key, replica_.get_rows());
    return preparation.has_value();
  });
  if (preparation && !preparation->empty()) {
    replica_.propose_command(*preparation, nullptr);
    replica_.flush_proposals();
  }
  co_await runner_.commit_control(
      {.kind = ControlKind::Split,
       .split_key = std::move(key),
       .right_shard = make_shard_id(replica_.get_reactor().generate_random()),
       .is_split_prepared = true});
  requested_key_.clear();
  retry_size_bytes_ = 0;
  size_limit_bytes_ = compute_size_limit_bytes();
  co_return absl::OkStatus();
}

Task<absl::Status> SplitController::split_if_oversized() {
  const std::string median_key = co_await measure_size(0s);
  const int64_t size_bytes = replica_.get_state().size_bytes;
  // The margin keeps an estimate that is slightly too high from causing repeated measurements.
  if (median_key.empty() || size_bytes < get_split_size_bytes() / 8 * 7) co_return absl::OkStatus();
  retry_size_bytes_ = size_bytes * 3 / 2;
  co_return co_await split_shard(median_key);
}

Task<std::string> SplitController::measure_size(Duration max_delay) {
  // Two corrections that are relative to one estimate must not both apply.
  const uint64_t measurement_id = ++last_measurement_id_;
  auto measurement = co_await runner_.await_result<ShardMeasurement>([&](auto on_measured) {
    host_.measure_shard(replica_.get_name().shard, max_delay, std::move(on_measured));
  });
  if (measurement.epoch != replica_.get_descriptor().epoch) co_return "";
  if (measurement_id == last_measurement_id_) replica_.correct_size(measurement.correction_bytes);
  co_return std::move(measurement.median_key);
}

Task<void> SplitController::refresh_size() {
  is_refreshing_size_ = true;
  co_await measure_size(size_refresh_delay);
  is_refreshing_size_ = false;
}

uint64_t SplitController::get_merge_limit_bytes() {
  update_load();
  if (!replica_.get_state().is_size_measured || window_start_time_ <= earliest_merge_time_) {
    return 0;
  }
  return replica_.get_state_machine().get_merge_limit_bytes(size_limit_bytes_ /
                                                            merge_threshold_divisor);
}

}  // namespace hivegraph::kv
