#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <mutex>

#include "rpc/frame.h"
#include "rpc/uptime.h"

namespace hivegraph::rpc {

// What this node tells its peers about itself and remembers about them. Thread-safe.
class LocalNode {
 public:
  LocalNode(Runtime& runtime, const TransportOptions& options);

  Runtime& get_runtime() const { return runtime_; }
  // Runs the handshakes and the liveness checks.
  Reactor& get_control_reactor() const { return runtime_.get_reactor(0); }
  const TransportOptions& get_options() const { return options_; }

  uint64_t get_incarnation() const { return incarnation_; }
  uint64_t get_start_position() const { return start_position_; }
  LogProgress get_log_progress() const;

  ClusterId get_cluster_id() const { return cluster_id_; }
  void set_cluster_id(ClusterId cluster_id);
  ClusterVersion get_cluster_version() const { return cluster_version_; }
  void set_cluster_version(ClusterVersion version) { cluster_version_ = version; }

  // `reactor` is that of the calling thread.
  ClusterTime get_cluster_time(const Reactor& reactor) const {
    return ClusterTime(reactor.get_time().time_since_epoch() + cluster_time_offset_.load());
  }
  Uptime get_uptime(const Reactor& reactor) const {
    return Uptime(reactor.get_time().time_since_epoch() + uptime_offset_.load());
  }
  void observe_cluster_time(const Reactor& reactor, ClusterTime time);
  SenderStamp create_stamp(const Reactor& reactor) const;
  // Returns FailedPrecondition if the sender belongs to another cluster.
  absl::Status observe_stamp(const Reactor& reactor, const SenderStamp& stamp);

  // Returns zeros for an unknown node, or if the local one was removed. For the control reactor.
  PeerRecord get_peer_record(NodeId node) const;
  std::vector<PeerRecord> get_peer_records() const;
  // Ignores a record that is older than the remembered one.
  void update_peer_record(const PeerRecord& record);
  void erase_peer_record(NodeId node);

  // A session with the process `incarnation` of `node` has opened. For the control reactor.
  void record_session(NodeId node, uint64_t incarnation);
  // See Endpoint.
  std::vector<NodeId> list_peers_known_before(MonotonicTime time) const;

 private:
  // The times are the minimum for sessions from before this node's start.
  struct PeerProcess {
    uint64_t incarnation = 0;
    MonotonicTime first_session_time = MonotonicTime::min();
    MonotonicTime last_session_time = MonotonicTime::min();
  };

  Runtime& runtime_;
  const TransportOptions& options_;
  const uint64_t incarnation_;
  const uint64_t start_position_;
  std::atomic<ClusterId> cluster_id_;
  std::atomic<ClusterVersion> cluster_version_ = 0;
  std::atomic<Duration> cluster_time_offset_;
  std::atomic<Duration> uptime_offset_ = cluster_time_offset_.load();
  std::atomic<bool> has_member_time_ = false;  // A member of the cluster has sent its time.
  const WallTime start_wall_time_ = get_control_reactor().get_wall_time();

  mutable std::mutex mutex_;
  absl::btree_map<NodeId, PeerRecord> peer_records_;
  absl::btree_map<NodeId, PeerProcess> peer_processes_;
};

}  // namespace hivegraph::rpc
