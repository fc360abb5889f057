#include "rpc/local_node.h"

#include <algorithm>

namespace hivegraph::rpc {

LocalNode::LocalNode(Runtime& runtime, const TransportOptions& options)
    : runtime_(runtime),
      options_(options),
      incarnation_(get_control_reactor().generate_random()),
      start_position_(get_log_progress().durable_position),
      cluster_id_(options.cluster_id),
      cluster_time_offset_(-get_control_reactor().get_time().time_since_epoch()) {
  for (const PeerRecord& record : options.peer_records) {
    update_peer_record(record);
    peer_processes_[record.node].incarnation = record.incarnation;
  }
}

LogProgress LocalNode::get_log_progress() const {
  return options_.get_log_progress ? options_.get_log_progress() : LogProgress{};
}

void LocalNode::set_cluster_id(ClusterId cluster_id) {
  const ClusterId previous_id = cluster_id_.exchange(cluster_id);
  HIVEGRAPH_CHECK(previous_id == 0 || previous_id == cluster_id,
                  "cluster_id cannot change from {} to {}", previous_id, cluster_id);
}

void LocalNode::observe_cluster_time(const Reactor& reactor, ClusterTime time) {
  const Duration offset = time.time_since_epoch() - reactor.get_time().time_since_epoch();
  if (offset <= cluster_time_offset_.load()) return;
  const std::lock_guard lock(mutex_);
  Duration jump = offset - cluster_time_offset_.load();
  if (jump <= 0ns) return;
  if (!has_member_time_) {
    // The jump is time from before the start, unless the wall clock shows a suspension since then.
    const Duration wall_uptime = reactor.get_wall_time() - start_wall_time_;
    jump = std::clamp(wall_uptime - get_uptime(reactor).time_since_epoch(), 0ns, jump);
  }
  // In this order, a thread that has read the new cluster time also reads the new uptime.
  uptime_offset_ = uptime_offset_.load() + jump;
  cluster_time_offset_ = offset;
}

SenderStamp LocalNode::create_stamp(const Reactor& reactor) const {
  return {get_cluster_time(reactor), get_cluster_id(), get_log_progress().durable_position};
}

absl::Status LocalNode::observe_stamp(const Reactor& reactor, const SenderStamp& stamp) {
  const ClusterId cluster_id = get_cluster_id();
  if (cluster_id == 0 || cluster_id == stamp.cluster_id) {
    observe_cluster_time(reactor, stamp.cluster_time);
    if (stamp.cluster_id != 0 && !has_member_time_) has_member_time_ = true;
  } else if (stamp.cluster_id != 0) {
    return absl::FailedPreconditionError(
        fmt::format("the peer belongs to cluster {}, and this node to cluster {}", stamp.cluster_id,
                    cluster_id));
  }
  return absl::OkStatus();
}

PeerRecord LocalNode::get_peer_record(NodeId node) const {
  if (options_.is_removed(options_.node)) return {.node = node};
  const std::lock_guard lock(mutex_);
  const auto entry = peer_records_.find(node);
  return entry == peer_records_.end() ? PeerRecord{.node = node} : entry->second;
}

std::vector<PeerRecord> LocalNode::get_peer_records() const {
  const std::lock_guard lock(mutex_);
  std::vector<PeerRecord> records;
  records.reserve(peer_records_.size());
  for (const auto& [node, record] : peer_records_) records.push_back(record);
  return records;
}

void LocalNode::update_peer_record(const PeerRecord& record) {
  const std::lock_guard lock(mutex_);
  PeerRecord& remembered = peer_records_[record.node];
  if (!remembered.is_newer_than(record)) remembered = record;
}

void LocalNode::erase_peer_record(NodeId node) {
  const std::lock_guard lock(mutex_);
  peer_records_.erase(node);
  peer_processes_.erase(node);
}

void LocalNode::record_session(NodeId node, uint64_t incarnation) {
  const MonotonicTime now = get_control_reactor().get_time();
  const std::lock_guard lock(mutex_);
  PeerProcess& process = peer_processes_[node];
  if (std::exchange(process.incarnation, incarnation) != incarnation) {
    process.first_session_time = now;
  }
  process.last_session_time = now;
}

std::vector<NodeId> LocalNode::list_peers_known_before(MonotonicTime time) const {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> nodes;
  for (const auto& [node, process] : peer_processes_) {
    if (process.first_session_time < time) nodes.push_back(node);
  }
  std::ranges::sort(nodes, std::greater{}, [this](NodeId node) {
    return std::pair(peer_processes_.at(node).last_session_time, node);
  });
  return nodes;
}

}  // namespace hivegraph::rpc
