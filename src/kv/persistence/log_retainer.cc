#include "kv/persistence/log_retainer.h"

#include "base/codec.h"
#include "base/logging.h"
#include "kv/disk_reserve.h"
#include "kv/replica/transfer_protocol.h"

namespace hivegraph::kv {
namespace {

constexpr Duration update_interval = 500ms;
constexpr size_t max_compacted_bytes_per_iteration = 256 * kibibyte;
constexpr uint64_t min_free_disk_bytes = 1024 * mebibyte;
constexpr size_t min_spool_memory_bytes = 8 * mebibyte;

void abandon_log(Replica& replica, std::string_view cause) {
  RetainedLog& log = *replica.get_retained_log();
  if (log.is_abandoned()) return;
  log_info("shard {}: a lagging replica will need a snapshot, because {}", replica.get_name().shard,
           cause);
  log.abandon_entries();
}

}  // namespace

LogRetainer::LogRetainer(StoreContext& context, ReplicaSet& replicas)
    : context_(context),
      replicas_(replicas),
      spool_(context.runtime, context.reactor, context.log.get_directory()) {
  context.endpoint.set_message_handler(
      message_types::catch_up_notice, [this](rpc::Address, std::string_view message) {
        const auto notice = decode_trusted<CatchUpNotice>(message);
        Replica* replica = replicas_.find_replica(notice.shard);
        if (context_.is_started() && replica) {
          replica->discard_replicated_entries(notice.replicated_index);
        }
      });
}

size_t LogRetainer::get_memory_budget_bytes() const {
  return context_.get_reactor_share(context_.options.raft_log_size_bytes);
}

void LogRetainer::on_entries_logged(size_t size_bytes) {
  is_update_due_ = true;
  if (!is_updating_) spawn_task(update_periodically());
  logged_size_bytes_ += size_bytes;
  if (logged_size_bytes_ <=
      std::min(context_.get_queue_limit_bytes(), get_memory_budget_bytes()) / 4) {
    return;
  }
  logged_size_bytes_ = 0;
  limit_raft_logs();
  limit_retained_logs();
}

std::shared_ptr<RetainedLog> LogRetainer::start_retention(Replica& replica) {
  std::shared_ptr<RetainedLog>& log = replica.get_retained_log();
  const MonotonicTime now = context_.reactor.get_time();
  if (!log) log = std::make_shared<RetainedLog>(spool_, replica.get_raft(), now);
  if (log->is_abandoned()) log->restart_retention(replica.get_raft(), now);
  is_update_due_ = true;
  if (!is_updating_) spawn_task(update_periodically());
  return log;
}

// Max-min fairness: short logs stay whole, and the long ones share the rest of the budget equally.
void LogRetainer::limit_raft_logs() {
  const auto get_size = [](Replica* replica) { return replica->get_raft().get_log_size_bytes(); };
  std::vector<Replica*> replicas = replicas_.list_replicas();
  size_t remaining_bytes = get_memory_budget_bytes();
  size_t total_bytes = 0;
  for (Replica* replica : replicas) total_bytes += get_size(replica);
  if (total_bytes <= remaining_bytes) return;

  std::ranges::sort(replicas, {}, get_size);
  size_t remaining_count = replicas.size();
  for (Replica* replica : replicas) {
    const raft::Raft& raft = replica->get_raft();
    const auto& log = replica->get_retained_log();
    const size_t share_bytes = remaining_bytes / remaining_count--;
    // A transfer ends only once its receiver has reached the entries in memory.
    const size_t limit_bytes = log && log->transfer_count > 0
                                   ? std::max(share_bytes, context_.get_queue_limit_bytes() / 8)
                                   : share_bytes;
    while (get_size(replica) > limit_bytes &&
           raft.get_base_index() < replica->get_applied_index()) {
      if (!log && context_.is_started() && context_.options.log_retention > 0s)
        start_retention(*replica);
      replica->compact_log(raft.get_base_index() + 1);
    }
    remaining_bytes -= std::min(get_size(replica), share_bytes);
  }
}

void LogRetainer::limit_retained_logs() {
  std::vector<Replica*> replicas = replicas_.list_replicas();
  std::erase_if(replicas, [](Replica* replica) { return !replica->get_retained_log(); });
  size_t open_bytes = 0;
  size_t index_bytes = 0;
  for (Replica* replica : replicas) {
    open_bytes += replica->get_retained_log()->get_open_block_bytes();
    index_bytes += replica->get_retained_log()->get_index_bytes();
  }
  const size_t budget_bytes = get_memory_budget_bytes();
  const size_t spool_budget_bytes = std::max(budget_bytes, min_spool_memory_bytes);
  const size_t mean_open_bytes = open_bytes / (replicas.size() + 1);
  const size_t mean_index_bytes = index_bytes / (replicas.size() + 1);
  for (Replica* replica : replicas) {
    RetainedLog& log = *replica->get_retained_log();
    const bool is_pinned = log.is_pinned(context_.reactor.get_time());
    const size_t limit_bytes = spool_budget_bytes + (is_pinned ? spool_budget_bytes / 2 : 0);
    if (spool_.get_unwritten_bytes() > limit_bytes) {
      abandon_log(*replica, "the disk cannot keep up with the retained log");
    } else if (index_bytes > limit_bytes / 4 && log.get_index_bytes() > mean_index_bytes) {
      index_bytes -= log.get_index_bytes();
      abandon_log(*replica, "the index of the retained log exceeds its memory budget");
    } else if (open_bytes > budget_bytes / 4 && log.get_open_block_bytes() > mean_open_bytes) {
      open_bytes -= log.get_open_block_bytes();
      log.close_block();
    }
  }
}

// Runs while entries are logged or retained, so an idle reactor has no timer.
Task<> LogRetainer::update_periodically() {
  is_updating_ = true;
  absl::flat_hash_map<ShardId, raft::Index> applied_indexes;
  while (std::exchange(is_update_due_, false) || spool_.get_size_bytes() > 0) {
    co_await sleep_for(context_.reactor, update_interval);
    const DiskPressure disk_pressure = co_await measure_disk_pressure();
    context_.has_disk_pressure = disk_pressure != DiskPressure::None;
    const auto previous_indexes = std::exchange(applied_indexes, {});
    std::vector<ShardId> shards;
    for (Replica* replica : replicas_.list_replicas()) {
      update_retention(*replica, disk_pressure);
      const auto& log = replica->get_retained_log();
      is_update_due_ |= log != nullptr;
      // Otherwise only memory holds the entries that a member lacks.
      if (log && (!log->is_abandoned() || needs_snapshot_for_absent_member(*replica))) {
        shards.push_back(replica->get_name().shard);
      }
    }
    // The entries of the last interval stay in memory for the members that are current.
    size_t compacted_bytes = 0;
    for (const ShardId shard : shards) {
      Replica* replica = replicas_.find_replica(shard);
      if (!replica) continue;
      applied_indexes[shard] = replica->get_applied_index();
      const auto previous = previous_indexes.find(shard);
      if (previous == previous_indexes.end()) continue;
      compacted_bytes += replica->get_raft().get_log_size_bytes();
      replica->compact_log(std::min(previous->second, replica->get_applied_index()));
      compacted_bytes -= replica->get_raft().get_log_size_bytes();
      if (compacted_bytes < max_compacted_bytes_per_iteration) continue;
      compacted_bytes = 0;
      co_await sleep_for(context_.reactor, 1ms);
    }
    spool_.run_maintenance();
  }
  is_updating_ = false;
}

// The entries in memory then no longer reach back to that member, and would only displace the
// cache. A leader keeps them while a running member lacks any, because the quorum needs that one.
bool LogRetainer::needs_snapshot_for_absent_member(Replica& replica) const {
  const raft::Raft& raft = replica.get_raft();
  const RetainedLog& log = *replica.get_retained_log();
  if (log.transfer_count > 0 || log.replicated_index >= raft.get_base_index()) return false;
  bool has_absent_member = false;
  for (const raft::Member& member : raft.get_configuration().members) {
    if (context_.endpoint.is_peer_down(member.peer.node)) {
      has_absent_member = true;
    } else if (raft.is_leader() &&
               raft.get_match_index(member.peer.replica) < replica.get_applied_index()) {
      return false;
    }
  }
  return has_absent_member;
}

// Between the two thresholds the node moves replicas away, and then refuses new data. A pinned log
// thus stops growing before it must be abandoned.
Task<LogRetainer::DiskPressure> LogRetainer::measure_disk_pressure() {
  const auto has_log = [](Replica* replica) { return replica->get_retained_log() != nullptr; };
  if (std::ranges::none_of(replicas_.list_replicas(), has_log)) co_return DiskPressure::None;
  const absl::StatusOr<DiskSpace> space = co_await spool_.measure_disk_space();
  if (!space.ok()) co_return DiskPressure::Low;
  uint64_t data_bytes = 0;
  for (const Replica* replica : replicas_.list_replicas()) data_bytes += replica->get_size_bytes();
  data_bytes *= context_.runtime.get_reactor_count();
  const uint64_t capacity_bytes = space->capacity_bytes;
  if (space->free_bytes <
      compute_disk_reserve_bytes(context_.options, data_bytes, capacity_bytes) / 2) {
    co_return DiskPressure::Critical;
  }
  const bool is_low =
      space->free_bytes < std::min(capacity_bytes / 2, min_free_disk_bytes + (data_bytes / 2));
  co_return is_low ? DiskPressure::Low : DiskPressure::None;
}

void LogRetainer::update_retention(Replica& replica, DiskPressure disk_pressure) {
  const raft::Raft& raft = replica.get_raft();
  std::shared_ptr<RetainedLog>& log = replica.get_retained_log();
  if (!log && raft.get_base_index() == replica.get_applied_index()) return;
  const bool has_absent_member =
      std::ranges::any_of(raft.get_configuration().members, [this](const raft::Member& member) {
        return context_.endpoint.is_peer_down(member.peer.node);
      });
  if (!log && has_absent_member && context_.options.log_retention > 0s) start_retention(replica);
  if (!log) return;
  log->has_absent_member |= has_absent_member;
  const MonotonicTime now = context_.reactor.get_time();
  if (disk_pressure == DiskPressure::Critical ||
      (disk_pressure == DiskPressure::Low && !log->is_pinned(now))) {
    abandon_log(replica, "the disk is nearly full");
  }
  if (log->transfer_count > 0) return;

  if (!has_absent_member && log->replicated_index >= raft.get_base_index()) {
    if (raft.is_leader()) announce_catch_up(replica);
    return log.reset();
  }
  log->discard_blocks(log->replicated_index);
  if (log->is_pinned(now)) return;
  if (now - log->get_start_time() >= context_.options.log_retention) {
    abandon_log(replica, "it has lagged for longer than log_retention");
  } else if (!log->has_absent_member &&
             log->get_spooled_bytes() > replica.get_size_bytes() + get_memory_budget_bytes()) {
    abandon_log(replica, "the entries that it lacks are larger than the shard");
  }
}

// An idle leader sends no Raft message that would carry the index.
void LogRetainer::announce_catch_up(Replica& replica) {
  const ReplicaName& name = replica.get_name();
  for (const raft::Member& member : replica.get_raft().get_configuration().members) {
    if (member.peer.replica == name.replica) continue;
    context_.endpoint.send_message(
        {member.peer.node, name.lane}, message_types::catch_up_notice,
        encode(CatchUpNotice{name.shard, replica.get_replicated_index()}));
  }
}

}  // namespace hivegraph::kv
