#pragma once

#include "cluster/node_context.h"
#include "cluster/progress_files.h"

namespace hivegraph::cluster {

// Returns the greatest stored time plus the downtime. The downtime is clamped, because the wall
// clock can be wrong and because every write has expired after the limit.
ClusterTime estimate_cluster_time(const ProgressRecord& record, ClusterTime recovered_time,
                                  WallTime now);

// Persists the node's ProgressRecord. An idle node writes nothing.
class ProgressRecorder {
 public:
  ProgressRecorder(NodeContext& context, ProgressFiles& files) : context_(context), files_(files) {}

  Task<> save_periodically();
  Task<> save_if_changed();

 private:
  NodeContext& context_;
  ProgressFiles& files_;  // Used on the file executor.
  ProgressRecord saved_record_;
};

}  // namespace hivegraph::cluster
