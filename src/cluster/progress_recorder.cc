#include "cluster/progress_recorder.h"

#include "base/logging.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration max_counted_downtime = 5s;
constexpr Duration save_interval = 1s;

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
