#include "graph/changes/change_shipper.h"

#include "graph/changes/shard_changes.h"

namespace hivegraph::graph {
namespace {

constexpr Duration cycle_interval = 100ms;
// An idle queue is shipped in the first cycle after this time.
constexpr Duration idle_interval = 250ms;
constexpr Duration shipment_timeout = 5s;

}  // namespace

ChangeShipper::ChangeShipper(ShardChanges& changes, ReactorContext& context)
    : changes_(changes),
      context_(context),
      generation_(changes.get_retention().generation),
      timer_(context.reactor.create_timer([this] { run_cycle(); })) {
  timer_->schedule_after(0s);
}

void ChangeShipper::run_cycle() {
  timer_->schedule_after(cycle_interval);
  kv::Shard& shard = changes_.get_shard();
  const Outbox& outbox = changes_.get_outbox();
  const MonotonicTime now = context_.reactor.get_time();
  if ((last_advance_ && !shard.has_applied(*last_advance_)) ||
      (now < next_idle_cycle_time_ && outbox.count_bytes() == 0)) {
    return;
  }
  next_idle_cycle_time_ = now + idle_interval;
  can_expedite_ = false;
  AdvanceCommand command{generation_, changes_.get_wall_time_ms()};
  for (size_t index = 0; index < queues_.size(); ++index) {
    if (queues_[index].phase != Phase::Acknowledged) continue;
    queues_[index].phase = Phase::Idle;
    const SourceRange& range = outbox.queues[index].range;
    command.trims.push_back({range.lineage, range.keys.start, queues_[index].shipped_sequence});
  }
  last_advance_ =
      shard.propose_command(format_change_message(ChangeMessageKind::Advance, command), nullptr);
}

void ChangeShipper::ship_queues() {
  const Outbox& outbox = changes_.get_outbox();
  queues_.resize(outbox.queues.size());
  const std::optional<uint64_t> resolved_time_ms = changes_.compute_resolved_time_ms();
  if (!resolved_time_ms) return;
  const MonotonicTime now = context_.reactor.get_time();
  for (size_t index = 0; index < queues_.size(); ++index) {
    if (queues_[index].phase == Phase::Idle &&
        (!outbox.queues[index].entries.empty() || now >= queues_[index].next_idle_shipment_time)) {
      ship_queue(index, *resolved_time_ms);
    }
  }
  can_expedite_ = outbox.count_bytes() == 0;
}

void ChangeShipper::expedite_cycle() {
  if (std::exchange(can_expedite_, false)) timer_->schedule_after(0s);
}

void ChangeShipper::ship_queue(size_t index, uint64_t resolved_time_ms) {
  const Outbox::Queue& queue = changes_.get_outbox().queues[index];
  const std::string key = get_storage_range(queue.range.partition).start;
  // The records wait in the outbox, which refuses writes once it is full.
  if (!queue.entries.empty() && !context_.router.check_disk_space(key).ok()) return;
  Shipment shipment = changes_.get_outbox().create_shipment(queue, resolved_time_ms,
                                                            context_.options.change_shipment_bytes);
  shipment.retention = changes_.get_retention();
  const MonotonicTime now = context_.reactor.get_time();
  queues_[index] = {Phase::Shipping, shipment.last_sequence, now + idle_interval};
  const bool has_backlog = shipment.entries.size() < queue.entries.size();
  context_.router.send_request(
      key, format_change_message(ChangeMessageKind::Ship, shipment),
      {kv::RequestKind::Write, kv::Priority::Critical, now + shipment_timeout},
      lifetime_.guard_callback([this, index, has_backlog](const auto& reply) {
        handle_reply(index, has_backlog, reply);
      }));
}

void ChangeShipper::handle_reply(size_t index, bool has_backlog,
                                 const absl::StatusOr<std::string_view>& reply) {
  queues_[index].phase = Phase::Idle;
  if (!reply.ok()) return;
  const auto retention = decode_trusted<ChangeRetention>(*reply);
  changes_.offer_retention(retention);
  if (retention.generation != generation_) return;
  queues_[index].phase = Phase::Acknowledged;
  can_expedite_ = true;
  if (has_backlog || changes_.is_outbox_filling()) expedite_cycle();
}

}  // namespace hivegraph::graph
