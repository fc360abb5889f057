#pragma once

#include "slices/store_core.h"

namespace hivegraph::slices {

// Chooses and runs a store's rewrites, resaves and scrubs, one at a time, and deletes the files
// that nothing refers to.
class Maintenance {
 public:
  explicit Maintenance(StoreCore& core);

  // Call it after the slices or their usage have changed.
  void wake_worker() { signal_.wake_waiter(); }
  // Whether the worker has found nothing to do.
  bool is_idle() const { return is_idle_ && !is_deleting_; }
  bool is_waiting_for_space() const { return core_.reactor.get_time() < retry_time_; }

 private:
  Task<> run_worker();
  Task<> delete_files();
  bool has_recent_failure() const;
  // Returns false if no job is due.
  Task<bool> run_next_job();
  void sweep_slices();
  void count_scrub_pass();
  void close_idle_followers();
  void mark_slices_in_sparse_files();
  void end_bulk_load();

  // Returns the undamaged slice with the highest positive score, or null.
  std::shared_ptr<Slice> find_best_slice(absl::FunctionRef<double(const Slice&)> get_score) const;
  // Returns the most urgent one. If that is tiny, further tiny ones follow it.
  SliceList choose_due_rewrites() const;
  double get_rewrite_score(const Slice& slice) const;
  // Returns false if rewrites must pause.
  Task<bool> run_rewrite(std::shared_ptr<Slice> slice);
  std::shared_ptr<Slice> choose_optional_rewrite() const;
  double get_fill_ratio(const Slice& slice) const;
  SliceList add_small_neighbors(const std::shared_ptr<Slice>& slice) const;
  Task<absl::Status> scrub_slice(std::shared_ptr<Slice> slice);

  StoreCore& core_;
  WorkSignal signal_;
  std::unique_ptr<Timer> sweep_timer_;
  MonotonicTime pass_end_time_;  // The current pass covers the scrubs that are due before it.
  std::weak_ptr<const bool> previous_wait_token_;
  // After a failure, rewrites pause until the first time, or the second if they would free space.
  MonotonicTime retry_time_ = MonotonicTime::min();
  MonotonicTime shrinking_retry_time_ = MonotonicTime::min();
  size_t resave_count_since_rewrite_ = 0;
  bool is_idle_ = false;
  bool is_deleting_ = false;
};

}  // namespace hivegraph::slices
