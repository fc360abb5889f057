#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/lifetime.h"
#include "graph/changes/change_partition.h"
#include "graph/reactor_context.h"

namespace hivegraph::graph {

class ShardChanges;

// A leader's work for the partitions in its shard: it expires their records, and sends the
// retention to sources that do not ship. Those have missed it, or lost it in a recovery.
class PartitionKeeper {
 public:
  PartitionKeeper(ShardChanges& changes, ReactorContext& context);

 private:
  struct ExpirySearch {
    // How many segments the next probe skips. It doubles or halves with each probe, so that only a
    // few of the expired rows are read.
    uint64_t stride = 0;
    // The oldest retained segment, once a probe has read it. No row is read until it is due.
    std::optional<std::pair<uint64_t, SegmentHeader>> oldest_segment;
  };

  void maintain_partitions();
  // Returns false if it has stopped at a row that loads.
  bool expire_partition(const ChangePartition& partition);
  bool find_expired_records(const ChangePartition& partition, ExpireCommand& command);
  bool is_expired(const ChangePartition& partition, const SegmentHeader& header) const;
  void wait_for_row(PartitionIndex index);
  void configure_silent_source(const ChangePartition& partition);

  ShardChanges& changes_;
  ReactorContext& context_;
  std::array<ExpirySearch, change_partition_count> searches_;
  std::optional<kv::ProposalNumber> last_proposal_;
  bool is_loading_ = false;  // One row at a time, which leaves the cache to the clients.
  MonotonicTime next_source_check_time_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::graph
