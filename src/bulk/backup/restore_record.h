// The key by which a restore excludes others from its cluster, and by which it resumes.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bulk/client_pool.h"
#include "bulk/partition.h"
#include "bulk/scanner.h"

namespace hivegraph::bulk {

// It exists from before a restore's first write until after its last. Backups omit it.
inline constexpr std::string_view unfinished_restore_key = "__hivegraph__:unfinished-restore";

enum class RestoreMode : uint8_t {
  Start,   // Requires a cluster without edges and keys, unless another process has just done so.
  Resume,  // Requires that the cluster has an unfinished restore of the same backups.
};

// One process of a restore.
struct RestoreProcess {
  Partition partition;
  std::string checksum;      // Of the manifests that it reads, and the time that it restores.
  std::string job_checksum;  // Of what is equal in all processes.
  std::vector<std::string> bulk_types;  // Those that it would load in bulk.
};

// What all processes of a restore must agree on.
struct BulkPlan {
  std::string run_name;                 // Differs from that of any earlier restore.
  std::vector<std::string> edge_types;  // The choice of the process that started first.
};

// Records the start of `process`, or checks that record.
absl::StatusOr<BulkPlan> record_restore_start(ClientPool& pool, const RestoreProcess& process,
                                              RestoreMode mode);

// Returns FailedPrecondition if the type has an edge.
absl::Status check_type_is_empty(ClientPool& pool, const ScanRequest& request);

// Returns whether all processes have finished. It then calls `check_job`, and deletes the record
// unless that fails.
absl::StatusOr<bool> record_restore_end(client::Client& client, const RestoreProcess& process,
                                        absl::FunctionRef<absl::Status()> check_job);

}  // namespace hivegraph::bulk
