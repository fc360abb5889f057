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
  void maintain_partitions();
  // Returns false if it has stopped at a row that loads.
  bool find_expired_records(const ChangePartition& partition, ExpireCommand& command);
  void configure_silent_source(const ChangePartition& partition);

  ShardChanges& changes_;
  ReactorContext& context_;
  // How many segments the next search for expired ones skips. It doubles or halves with each probe,
  // so that only a few of the expired rows are read.
  std::array<uint64_t, change_partition_count> strides_{};
  std::optional<kv::ProposalNumber> last_proposal_;
  MonotonicTime next_source_check_time_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::graph
