#include "cluster/progress_recorder.h"

#include "base/logging.h"

namespace hivegraph::cluster {
namespace {

constexpr Duration max_counted_downtime = 5s;
constexpr Duration save_interval = 1s;

}  // namespace

ClusterTime estimate_cluster_time(const ProgressRecord& record, ClusterTime recovered_time,
                                  WallTime now) {
  if (record.wall_time == WallTime{}) return recovered_time;
  const ClusterTime stored_time = std::max(record.cluster_time, recovered_time);
  return std::clamp(record.cluster_time + (now - record.wall_time), stored_time,
                    stored_time + max_counted_downtime);
}

Task<> ProgressRecorder::save_periodically() {
  while (true) {
    co_await sleep_for(context_.reactor, save_interval);
    co_await save_if_changed();
  }
}

Task<> ProgressRecorder::save_if_changed() {
  const ProgressRecord record{.log_position = context_.stores.get_log().get_durable_position(),
                              .peers = context_.transport.get_peer_records(),
                              .cluster_time = context_.endpoint.get_cluster_time(),
                              .wall_time = context_.reactor.get_wall_time()};
  if (saved_record_.wall_time != WallTime{} && record.log_position == saved_record_.log_position &&
      record.peers == saved_record_.peers) {
    co_return;
  }
  const absl::Status status = co_await run_job(context_.file_executor, context_.reactor,
                                               [&] { return files_.save_record(record); });
  if (status.ok()) {
    saved_record_ = record;
  } else {
    log_warning("cannot save the peers' log positions: {}", status.ToString());
  }
}

}  // namespace hivegraph::cluster
