#include "kv/rebalancing/log_receiver.h"

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

constexpr size_t step_size_bytes = 16 * kibibyte;
constexpr Duration max_chunk_interval = 200ms;
constexpr Duration poll_interval = 1ms;
// A stalled transfer fails, so that its sender can run others meanwhile.
constexpr Duration stall_timeout = 2s;

}  // namespace

absl::StatusOr<Replica*> LogReceiver::find_receiver(ShardId shard, ReplicaId receiver) const {
  Replica* replica = replicas_.find_replica(shard);
  if (!context_.is_started() || !replica || replica->get_name().replica != receiver ||
      !replica->is_initialized() || replica->is_suspended() || replica->is_fenced() ||
      replica->is_damaged()) {
    return absl::FailedPreconditionError("the receiving replica accepts no entries");
  }
  return replica;
}

std::optional<raft::Index> LogReceiver::find_start_index(const TransferOffer& offer) const {
  Replica* replica = find_receiver(offer.state.descriptor.id, offer.receiver).value_or(nullptr);
  if (!replica || !replica->get_raft().contains_position(offer.log_base)) return std::nullopt;
  return std::max(offer.log_base.index, replica->get_raft().get_commit_index());
}

bool LogReceiver::is_catching_up(ShardId shard) const {
  return shard == last_shard_ &&
         context_.reactor.get_time() < last_chunk_time_ + max_chunk_interval;
}

Task<absl::Status> LogReceiver::receive_chunk(std::string request) {
  const auto chunk = decode_trusted<LogChunk>(request);
  last_shard_ = chunk.shard;
  last_chunk_time_ = context_.reactor.get_time();
  uint64_t received_bytes = 0;
  for (const std::string_view block : chunk.blocks) {
    received_bytes += block.size();
    const bool is_paced = received_bytes > chunk.unpaced_bytes;
    for (RetainedBlockReader reader(block); !reader.is_at_end();) {
      CO_RETURN_IF_ERROR(co_await wait_until([this] { return has_free_memory(); }));
      absl::Status status;
      co_await run_step([&] { status = deliver_entries(chunk, reader); }, is_paced);
      CO_RETURN_IF_ERROR(status);
    }
    context_.statistics.received_log_bytes += block.size();
  }
  co_return co_await wait_until([&] {
    Replica* replica = find_receiver(chunk.shard, chunk.receiver).value_or(nullptr);
    return !replica || replica->get_raft().get_match_index(chunk.receiver) >=
                           replica->get_raft().get_commit_index();
  });
}

absl::Status LogReceiver::deliver_entries(const LogChunk& chunk, RetainedBlockReader& reader) {
  ASSIGN_OR_RETURN(Replica* const replica, find_receiver(chunk.shard, chunk.receiver));
  // The replicated index does not advance until the transfer ends, because of this replica.
  if (auto& log = replica->get_retained_log(); log && !log->has_absent_member) log.reset();
  replica->compact_log(replica->get_applied_index());
  RetainedEntries retained = reader.read_entries(step_size_bytes);
  const raft::Position last_position = retained.entries.back().position;
  replica->receive_raft_message({.kind = raft::MessageKind::Append,
                                 .from = chunk.leader,
                                 .to = {chunk.receiver, context_.get_node()},
                                 .term = chunk.term,
                                 .position = retained.previous_position,
                                 .commit_index = last_position.index,
                                 .entries = std::move(retained.entries)});
  if (replica->get_raft().needs_snapshot(last_position)) {
    return absl::FailedPreconditionError("the receiving replica has rejected the entries");
  }
  replica->process_events();  // Within the step, whose processor time the scheduler measures.
  applying_shards_.insert(chunk.shard);
  return absl::OkStatus();
}

// A small entry occupies several times the size of its payload.
bool LogReceiver::has_free_memory() {
  size_t unapplied_bytes = 0;
  absl::erase_if(applying_shards_, [&](ShardId shard) {
    const Replica* replica = replicas_.find_replica(shard);
    if (!replica || !replica->has_unapplied_commits()) return true;
    unapplied_bytes += replica->get_unapplied_size_bytes();
    return false;
  });
  return unapplied_bytes < context_.get_request_limit_bytes();
}

Task<absl::Status> LogReceiver::wait_until(std::function<bool()> condition) {
  const MonotonicTime deadline = context_.reactor.get_time() + stall_timeout;
  while (!condition()) {
    if (context_.reactor.get_time() >= deadline) {
      co_return absl::UnavailableError("the receiver cannot log or apply entries now");
    }
    co_await sleep_for(context_.reactor, poll_interval);
  }
  co_return absl::OkStatus();
}

Task<> LogReceiver::run_step(Callback<> step, bool is_paced) {
  co_await await_callback([&](auto on_done) {
    queued_steps_.push_back({std::move(step), std::move(on_done), is_paced});
    if (queued_steps_.size() == 1) spawn_task(run_queued_steps());
  });
}

Task<> LogReceiver::run_queued_steps() {
  for (; !queued_steps_.empty(); queued_steps_.pop_front()) {
    if (queued_steps_.front().is_paced) {
      co_await context_.reactor.get_scheduler().run_step(WorkClass::Transfer,
                                                         [this] { queued_steps_.front().run(); });
    } else {
      co_await switch_to(context_.reactor);
      queued_steps_.front().run();
    }
    queued_steps_.front().on_done();
  }
}

}  // namespace hivegraph::kv
