#pragma once

#include <vector>

#include "cluster/node_context.h"

namespace hivegraph::cluster {

inline constexpr std::string_view progress_file_name = "progress";

// How far a node and its peers had advanced at one moment.
struct ProgressRecord {
  storage::LogPosition log_position = 0;
  std::vector<rpc::PeerRecord> peers;
  ClusterTime cluster_time;
  WallTime wall_time;
};

// Returns the greatest stored time plus the downtime. The downtime is clamped, because the wall
// clock can be wrong and because every write has expired after the limit.
ClusterTime estimate_cluster_time(const ProgressRecord& record, ClusterTime recovered_time,
                                  WallTime now);

// Persists the node's ProgressRecord. An idle node writes nothing.
class ProgressRecorder {
 public:
  explicit ProgressRecorder(NodeContext& context) : context_(context) {}

  Task<> save_periodically();
  Task<> save_if_changed();

 private:
  NodeContext& context_;
  ProgressRecord saved_record_;
};

}  // namespace hivegraph::cluster
