#include "cluster/progress_recorder.h"

#include <algorithm>

#include "base/logging.h"
#include "cluster/message_types.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration max_counted_downtime = 5s;
constexpr Duration save_interval = 1s;
constexpr size_t max_queried_peer_count = 8;

// Whether the peer still has the given incarnation, and its cluster time lacks no suspension.
constexpr PeerMethod<uint64_t, bool> confirm_time_method{message_types::confirm_cluster_time,
                                                         500ms};

ResultTask<bool> confirm_cluster_time(bool is_same_process, kv::Store& store) {
  co_return is_same_process&& store.check_cluster_time();
}

}  // namespace

ClusterTime estimate_cluster_time(const ProgressRecord& record, ClusterTime recovered_time,
                                  const ClockReadings& now) {
  const ClusterTime stored_time = std::max(record.cluster_time, recovered_time);
  if (stored_time == ClusterTime{}) return stored_time;
  if (now.boot_id.empty() || now.boot_id != record.boot_id) {
    return stored_time + max_counted_downtime;
  }
  // The monotonic clock of a suspended virtual machine can stop, so the wall clock may add to it.
  const Duration record_age =
      std::max(now.monotonic_time - record.monotonic_time, now.wall_time - record.wall_time);
  // Only an idle node leaves its record unchanged for long. Otherwise a greater difference is a
  // jump of cluster time, which says nothing about the uptime.
  const Duration difference = stored_time - record.cluster_time;
  const Duration uptime = record.is_idle && difference <= record_age + save_interval
                              ? difference
                              : std::min(difference, 2 * save_interval);
  return stored_time + std::clamp(record_age - uptime, Duration{}, max_counted_downtime);
}

ProgressRecorder::ProgressRecorder(NodeContext& context, PeerClient& peer_client,
                                   NodeFiles& node_files, ReactorStores& stores,
                                   ProgressFiles& files)
    : context_(context),
      peer_client_(peer_client),
      node_files_(node_files),
      stores_(stores),
      files_(files) {
  peer_client.set_handler(confirm_time_method, [this](NodeId /*caller*/, uint64_t incarnation) {
    return confirm_cluster_time(
        context_.phase >= NodePhase::Running &&
            incarnation == peer_client_.transport.get_start_record().incarnation,
        stores_.node_store.get_store(0));
  });
}

Task<> ProgressRecorder::count_unconfirmed_downtime(Duration estimated_offset,
                                                    std::vector<rpc::PeerRecord> peers) {
  rpc::Endpoint& endpoint = peer_client_.endpoint;
  std::erase_if(peers, [&](const rpc::PeerRecord& peer) {
    return peer.node == endpoint.get_local_address().node || endpoint.is_peer_down(peer.node);
  });
  peers.resize(std::min(peers.size(), max_queried_peer_count));
  const auto query_peer = [this](const rpc::PeerRecord& peer) {
    return peer_client_.call_peer(peer.node, confirm_time_method, peer.incarnation);
  };
  const auto responses = co_await run_concurrently<absl::StatusOr<bool>>(peers, query_peer);
  if (std::ranges::none_of(responses,
                           [](const auto& response) { return response.value_or(false); })) {
    endpoint.observe_cluster_time(
        ClusterTime(context_.reactor.get_time().time_since_epoch() + estimated_offset));
  }
}

Task<> ProgressRecorder::save_periodically() {
  while (true) {
    co_await sleep_for(context_.reactor, save_interval);
    co_await save_if_changed();
  }
}

Task<> ProgressRecorder::save_if_changed() {
  ProgressRecord record{.log_position = stores_.node_store.get_log().get_durable_position(),
                        .peers = peer_client_.transport.get_peer_records(),
                        .cluster_time = peer_client_.endpoint.get_cluster_time(),
                        .wall_time = context_.reactor.get_wall_time(),
                        .monotonic_time = context_.reactor.get_time(),
                        .boot_id = context_.options.boot_id};
  const Duration time_jump = (record.cluster_time - saved_record_.cluster_time) -
                             (record.monotonic_time - saved_record_.monotonic_time);
  record.is_idle = saved_record_.wall_time != WallTime{} &&
                   record.log_position == saved_record_.log_position &&
                   record.peers == saved_record_.peers;
  if (record.is_idle && saved_record_.is_idle && time_jump < save_interval) co_return;
  const absl::Status status = co_await run_job(node_files_.executor, context_.reactor,
                                               [&] { return files_.save_record(record); });
  if (status.ok()) {
    saved_record_ = record;
  } else {
    log_warning("cannot save the peers' log positions: {}", status.ToString());
  }
}

}  // namespace hivegraph::cluster
