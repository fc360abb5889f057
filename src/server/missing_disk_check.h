// A node that starts without its disk would create a store under the mount point and replace its
// own identity. Mounting the disk later would hide that store. See journal/missing-mounts.md.
#pragma once

#include <string>

#include "base/status.h"
#include "cluster/node_record.h"

namespace hivegraph::server {

struct MountTables {
  std::string configured_path = "/etc/fstab";
  std::string mounted_path = "/proc/self/mounts";
};

// Returns FailedPrecondition if `directory` has never held a store, and either `requires_store` is
// set or a configured file system at or above it is not mounted. Changes nothing. Blocks.
absl::Status check_for_missing_disk(const std::string& directory, bool requires_store,
                                    const MountTables& tables = {});

// Returns the mount that holds `directory`, or would hold it if it were created. The result is
// empty if `mount_info_path` lists none. Blocks.
cluster::StoreMount find_store_mount(const std::string& directory,
                                     const std::string& mount_info_path = "/proc/self/mountinfo");

}  // namespace hivegraph::server
