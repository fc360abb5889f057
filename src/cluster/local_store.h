#pragma once

#include <memory>

#include "cluster/data_directory.h"
#include "cluster/node_options.h"
#include "cluster/progress_files.h"
#include "kv/node_store.h"

namespace hivegraph::cluster {

struct LocalStore {
  ProgressFiles progress;
  // The files may lack what this node once acknowledged, so the replicas need a quarantine.
  bool is_copy = false;
  std::unique_ptr<kv::NodeStore> stores;
};

// Opens the store in `directory`. If it is damaged or was invalidated, retires it and opens an
// empty one with a new identity. Blocks.
absl::StatusOr<LocalStore> open_local_store(Runtime& runtime, DataDirectory& directory,
                                            const NodeOptions& options);

}  // namespace hivegraph::cluster
