#pragma once

#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "cluster/progress_files.h"
#include "cluster/reactor_stores.h"

namespace hivegraph::cluster {

struct ClockReadings {
  WallTime wall_time;
  MonotonicTime monotonic_time;
  std::string_view boot_id;
};

// Returns the greatest stored time plus the downtime, up to the lifetime of a write. A downtime
// that no monotonic clock has measured counts as that lifetime. See journal/write-expiry.md.
ClusterTime estimate_cluster_time(const ProgressRecord& record, ClusterTime recovered_time,
                                  const ClockReadings& now);

// Persists the node's ProgressRecord. An idle node writes nothing.
class ProgressRecorder {
 public:
  ProgressRecorder(NodeContext& context, PeerClient& peer_client, NodeFiles& node_files,
                   ReactorStores& stores, ProgressFiles& files);

  // Advances cluster time to `estimated_offset` from the monotonic clock, unless a peer has been
  // running since before the downtime. Its response carries the right time.
  Task<> count_unconfirmed_downtime(Duration estimated_offset, std::vector<rpc::PeerRecord> peers);
  Task<> save_periodically();
  Task<> save_if_changed();

 private:
  NodeContext& context_;
  PeerClient& peer_client_;
  NodeFiles& node_files_;
  ReactorStores& stores_;
  ProgressFiles& files_;  // Used on the file executor.
  ProgressRecord saved_record_;
};

}  // namespace hivegraph::cluster
