#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "kv/rebalancing/operation_runner.h"

namespace hivegraph::kv {

// Decides when and where a leader splits its shard: at the state machine's request, by size, or by
// sustained load that a key divides.
class SplitController {
 public:
  explicit SplitController(OperationRunner& runner);

  // Returns true if update_load() should run soon, even if the replica has no other work.
  bool record_request(std::string_view key) {
    if (++request_count_ % sample_interval == 0 && is_overloaded_) sample_key(key);
    return request_count_ % update_interval == 0;
  }
  // Ends the current measurement window of the request rate if it is complete.
  void update_load();
  double get_request_rate();

  void request_split(std::string_view key) { requested_key_ = key; }
  // The runner must not be busy.
  void start_due_operation();

  // Splits near `key`, or near the median if `key` is empty.
  Task<absl::Status> split_shard(std::string key);

  uint64_t get_merge_limit_bytes();

 private:
  static constexpr uint64_t sample_interval = 7;
  static constexpr uint64_t update_interval = 64;

  uint64_t compute_size_limit_bytes() const;
  uint64_t get_split_size_bytes() const { return std::max(size_limit_bytes_, retry_size_bytes_); }
  void sample_key(std::string_view key);
  std::string choose_load_split_key();
  bool can_split();
  Task<absl::Status> split_at(std::string key);
  bool is_oversized();
  // Returns an empty key if none divides the rows.
  Task<std::string> find_median_key();

  OperationRunner& runner_;
  const StoreOptions& options_;
  Replica& replica_;

  std::string requested_key_;
  raft::Index size_check_index_ = 0;  // The applied index at which the size was within its limit.
  MonotonicTime next_size_check_time_;
  uint64_t size_limit_bytes_;
  uint64_t retry_size_bytes_ = 0;  // Nonzero while the shard has no permitted split key.

  MonotonicTime window_start_time_;
  uint64_t request_count_ = 0;
  double request_rate_ = 0;
  MonotonicTime earliest_merge_time_ = MonotonicTime::min();
  bool is_overloaded_ = false;
  MonotonicTime overload_start_time_;
  uint64_t sampled_key_count_ = 0;
  std::vector<std::string> sampled_keys_;  // A uniform sample since `overload_start_time_`.
};

}  // namespace hivegraph::kv
