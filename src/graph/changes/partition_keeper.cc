#include "graph/changes/partition_keeper.h"

#include <algorithm>

#include "graph/changes/shard_changes.h"

namespace hivegraph::graph {
namespace {

constexpr Duration maintenance_interval = 250ms;
constexpr Duration continuation_delay = 20ms;  // After an expiry, which can have left work.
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
    if (checks_sources) configure_silent_source(partition);
    if (!is_loading_ && !expire_partition(partition)) wait_for_row(partition.get_state().index);
  }
}

void PartitionKeeper::wait_for_row(PartitionIndex index) {
  is_loading_ = true;
  changes_.get_shard().defer_write(/*size_bytes=*/0, lifetime_.guard_callback([this, index] {
    is_loading_ = false;
    for (const ChangePartition& partition : changes_.get_partitions()) {
      if (partition.get_state().index == index && !expire_partition(partition)) wait_for_row(index);
    }
  }));
}

bool PartitionKeeper::expire_partition(const ChangePartition& partition) {
  const ChangePartition::State& state = partition.get_state();
  ExpireCommand command{state.index, state.unexpired_start};
  const bool is_complete = find_expired_records(partition, command);
  const bool has_progress = command.position != state.unexpired_start;
  if (has_progress || partition.has_dropped_rows()) {
    last_proposal_ = changes_.get_shard().propose_command(
        format_change_message(ChangeMessageKind::Expire, command), nullptr);
    timer_->schedule_after(continuation_delay);
  }
  // After progress, the next search starts elsewhere and needs another row.
  return is_complete || has_progress;
}

bool PartitionKeeper::is_expired(const ChangePartition& partition,
                                 const SegmentHeader& header) const {
  const ChangeRetention& retention = changes_.get_retention();
  const uint64_t size_bytes = partition.get_end().offset_bytes - header.offset_bytes;
  return partition.get_state().age - header.last_append_age >
             std::chrono::seconds(retention.seconds) ||
         size_bytes > retention.get_partition_limit_bytes() - (2 * retention.get_grace_bytes());
}

bool PartitionKeeper::find_expired_records(const ChangePartition& partition,
                                           ExpireCommand& command) {
  auto& [stride, oldest] = searches_.at(command.partition);
  if (oldest && oldest->first == command.position.segment &&
      !is_expired(partition, oldest->second)) {
    return true;
  }
  oldest.reset();
  const uint64_t open_segment = partition.get_state().open_segment;
  while (command.position.segment < open_segment && !oldest) {
    stride = std::min(stride, open_segment - command.position.segment - 1);
    const uint64_t number = command.position.segment + stride;
    const auto segment = partition.load_segment(number, changes_.get_shard().get_rows());
    if (!segment) return false;
    if (is_expired(partition, segment->header)) {
      command.position = {number + 1, segment->get_end_offset()};
      command.max_time_ms = segment->header.max_time_ms;
      stride = (2 * stride) + 1;
    } else if (stride == 0) {
      oldest.emplace(number, segment->header);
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
