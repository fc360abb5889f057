#include "graph/changes/partition_keeper.h"

#include <algorithm>

#include "graph/changes/shard_changes.h"

namespace hivegraph::graph {
namespace {

constexpr Duration maintenance_interval = 250ms;
constexpr Duration continuation_delay = 20ms;  // After a miss, or while rows await their deletion.
constexpr Duration silence_timeout = 2s;

}  // namespace

PartitionKeeper::PartitionKeeper(ShardChanges& changes, ReactorContext& context)
    : changes_(changes),
      context_(context),
      next_source_check_time_(context.reactor.get_time() + silence_timeout),
      timer_(context.reactor.create_timer([this] { maintain_partitions(); })) {
  timer_->schedule_after(maintenance_interval);
}

void PartitionKeeper::maintain_partitions() {
  timer_->schedule_after(maintenance_interval);
  kv::Shard& shard = changes_.get_shard();
  if (changes_.is_loss_unapplied() || (last_proposal_ && !shard.has_applied(*last_proposal_)))
    return;
  const MonotonicTime now = context_.reactor.get_time();
  const bool checks_sources = now >= next_source_check_time_;
  if (checks_sources) next_source_check_time_ = now + silence_timeout / 2;
  for (const ChangePartition& partition : changes_.get_partitions()) {
    const ChangePartition::State& state = partition.get_state();
    if (checks_sources) configure_silent_source(partition);
    ExpireCommand command{state.index, state.start};
    if (!find_expired_records(partition, command) || partition.has_dropped_rows()) {
      timer_->schedule_after(continuation_delay);
    }
    if (command.position == state.start && !partition.has_dropped_rows()) continue;
    last_proposal_ =
        shard.propose_command(format_change_message(ChangeMessageKind::Expire, command), nullptr);
  }
}

// Ages are in cluster time, so a wall clock that jumps drops no record.
bool PartitionKeeper::find_expired_records(const ChangePartition& partition,
                                           ExpireCommand& command) {
  const ChangeRetention& retention = changes_.get_retention();
  const ClusterTime min_append_time =
      context_.endpoint.get_cluster_time() - std::chrono::seconds(retention.seconds);
  const uint64_t max_bytes =
      retention.max_bytes == 0 ? UINT64_MAX : retention.max_bytes / change_partition_count;
  const PartitionPosition end = partition.get_end();
  uint64_t& stride = strides_.at(command.partition);
  while (command.position.segment < end.segment) {
    stride = std::min(stride, end.segment - command.position.segment - 1);
    const uint64_t number = command.position.segment + stride;
    const auto segment = partition.load_segment(number, changes_.get_shard().get_rows());
    if (!segment) return false;
    const SegmentHeader& header = segment->header;
    if (header.last_append_time < min_append_time ||
        end.offset_bytes - header.offset_bytes > max_bytes) {
      command.position = {number + 1, segment->get_end_offset()};
      command.max_time_ms = header.max_time_ms;
      stride = (2 * stride) + 1;
    } else if (stride == 0) {
      break;
    } else {
      stride /= 2;
    }
  }
  return true;
}

void PartitionKeeper::configure_silent_source(const ChangePartition& partition) {
  const ClusterTime min_update_time = context_.endpoint.get_cluster_time() - silence_timeout;
  std::vector<std::string_view> keys;
  for (const auto& [key, source] : partition.get_state().sources) {
    if (source.update_time < min_update_time) keys.push_back(key);
  }
  if (keys.empty()) return;
  // A random one, because some can be unavailable.
  context_.router.send_request(
      keys[context_.reactor.generate_random() % keys.size()],
      format_change_message(ChangeMessageKind::Configure,
                            ConfigureCommand{changes_.get_retention()}),
      {kv::RequestKind::Write, kv::Priority::Critical,
       context_.reactor.get_time() + silence_timeout},
      lifetime_.guard_callback([this](const absl::StatusOr<std::string_view>& reply) {
        if (reply.ok()) changes_.offer_retention(decode_trusted<ConfigureReply>(*reply).retention);
      }));
}

}  // namespace hivegraph::graph
