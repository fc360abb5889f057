// Online consistency check. journal/online-verification.md and
// journal/verification-by-digests.md explain the method.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bulk/client_pool.h"
#include "bulk/partition.h"
#include "bulk/verify/edge_repairer.h"

namespace hivegraph::bulk {

struct VerifySummary {
  uint64_t forward_link_count = 0;
  uint64_t reverse_link_count = 0;
  uint64_t list_count = 0;
  uint64_t changing_list_count = 0;  // Lists whose degree was not compared because of writes.
  uint64_t shard_count = 0;
  std::string checksum_error;  // Why replicas were not compared, such as one being down.
  uint64_t finding_count = 0;
  uint64_t inconsistent_edge_count = 0;  // Findings that a repair can resolve.
  std::vector<std::string> findings;     // Descriptions of the first findings.
  RepairSummary repair;
};

// Compares forward lists, reverse lists, indexes, degrees and replica checksums. With `repair`,
// resolves the inconsistent edges, and ends the losses if none remains. Otherwise `partition` can
// select the edges by their source and the lists by their vertex; partition 0 compares the
// replicas.
absl::StatusOr<VerifySummary> verify_cluster(ClientPool& pool,
                                             const std::optional<RepairOptions>& repair,
                                             Partition partition);

// Compares only the copies of the edges of `edge_types`, and changes nothing.
absl::StatusOr<uint64_t> count_inconsistent_edges(ClientPool& pool,
                                                  const std::vector<std::string>& edge_types);

}  // namespace hivegraph::bulk
