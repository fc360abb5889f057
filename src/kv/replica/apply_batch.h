#pragma once

#include <algorithm>

#include "kv/replica/entry_format.h"
#include "raft/log.h"

namespace hivegraph::kv {

// How much a follower may collect before it applies. The default permits nothing.
struct ApplyBatchLimits {
  size_t size_bytes = 0;
  Duration delay{};
};

// The committed entries that a follower has yet to apply, by choice.
//
// Among hundreds of replicas, the state of one has left the CPU cache by its next entry, and
// loading it costs more than applying that entry. No request waits for a follower's state, so it
// applies a dozen entries at a time. That changes neither its log nor its acknowledgments. Entries
// other than commands apply at once, because other shards and nodes do wait for them. See
// journal/cheap-raft-groups.md.
class ApplyBatch {
 public:
  // The entries up to `last_index` can be of any kind.
  explicit ApplyBatch(raft::Index last_index) : urgent_index_(last_index) {}

  // Call it for each entry that the replica appends to its log.
  void add_entry(const raft::Entry& entry) {
    if (entry.kind != raft::EntryKind::Command || is_control_entry(entry)) {
      urgent_index_ = entry.position.index;
    } else {
      size_bytes_ += raft::Log::entry_overhead_bytes + entry.payload->size();
    }
  }

  bool is_due(const ApplyBatchLimits& limits, MonotonicTime now) const {
    return applied_index_ < urgent_index_ || size_bytes_ >= limits.size_bytes || now >= deadline_;
  }

  // The replica has postponed applying, although it may have entries up to `commit_index`.
  void postpone_commits(raft::Index commit_index, MonotonicTime deadline) {
    if (commit_index > applied_index_) deadline_ = std::min(deadline_, deadline);
  }
  MonotonicTime get_deadline() const { return deadline_; }

  // The replica has applied as much as it could.
  void start_next_batch(raft::Index applied_index) {
    applied_index_ = applied_index;
    size_bytes_ = 0;
    deadline_ = MonotonicTime::max();
  }

 private:
  raft::Index applied_index_ = 0;  // A copy, which saves the cache miss of the EntryApplier.
  raft::Index urgent_index_;       // Of the last entry that is not made of commands.
  size_t size_bytes_ = 0;          // The memory of the entries since the previous batch.
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace hivegraph::kv
