#include "kv/persistence/replay_scheduler.h"

#include "base/logging.h"

namespace hivegraph::kv {
namespace {

constexpr Duration poll_interval = 1ms;
// No replica is urgent until the leaders on other nodes can have been heard.
constexpr Duration remote_leader_timeout = 100ms;
constexpr Duration follower_election_delay = 300ms;
constexpr Duration urgent_election_delay = 50ms;
constexpr Duration first_voter_election_timeout = 200ms;
constexpr Duration first_voter_transfer_timeout = 1s;
// Replaying a byte with a cold cache costs about as much as warming this many.
constexpr size_t cold_replay_cost_ratio = 48;
// No checkpoint starts during the replay, so this bounds the growth of the log.
constexpr Duration max_checkpoint_delay = 25s;
// Followers finish earlier, because a checkpoint copies their unapplied entries on the reactor.
constexpr Duration max_follower_delay = 20s;
// What the lagging followers together apply in one reactor iteration.
constexpr size_t follower_bytes_per_iteration = 12 * kibibyte;
constexpr size_t max_follower_step_ratio = 64;

bool is_first_voter(const Replica& replica) {
  const auto& members = replica.get_descriptor().configuration.members;
  return !members.empty() && members.front().peer.replica == replica.get_name().replica;
}

auto get_replay_priority(Replica* replica) {
  const raft::Raft& raft = replica->get_raft();
  return std::tuple(!replica->has_only_commands_to_replay(), raft.is_leader(),
                    raft.get_leader_node() == NodeId{}, is_first_voter(*replica));
}

}  // namespace

ReplayScheduler::ReplayScheduler(StoreContext& context, ReplicaSet& replicas,
                                 Checkpointer& checkpointer, CacheWarmer& warmer)
    : context_(context), replicas_(replicas), checkpointer_(checkpointer), warmer_(warmer) {
  context.reactor.post(
      [this] { spawn_task(context_.is_offline ? replay_offline() : replay_until_running()); });
}

Task<> ReplayScheduler::replay_offline() {
  for (Replica* replica : replicas_.list_replicas()) replica->set_apply_limit(std::nullopt);
  while (context_.is_replay_paused ||
         std::ranges::any_of(replicas_.list_replicas(), &Replica::is_replaying)) {
    co_await sleep_for(context_.reactor, poll_interval);
  }
  co_await checkpointer_.write_checkpoint();
  context_.runtime.request_stop(absl::OkStatus());
}

// The node can wait seconds for its peers before it starts the store.
Task<> ReplayScheduler::replay_until_running() {
  remote_leader_deadline_ = context_.reactor.get_time() + remote_leader_timeout;
  co_await switch_to(context_.reactor);  // The replicas first compute their backlogs.
  warm_new_shards();
  while (!running_time_ && has_urgent_replay_) {
    set_apply_limits();
    co_await sleep_for(context_.reactor, poll_interval);
  }
}

Task<> ReplayScheduler::replay_control_entries() {
  while (!std::ranges::all_of(replicas_.list_replicas(), &Replica::has_only_commands_to_replay)) {
    set_apply_limits();
    co_await sleep_for(context_.reactor, poll_interval);
  }
}

Task<> ReplayScheduler::replay_urgent_commands() {
  running_time_ = context_.reactor.get_time();
  const std::vector<Replica*> replicas = replicas_.list_replicas();
  context_.catch_up_limit_bytes =
      context_.get_reactor_share(context_.options.raft_log_size_bytes) / (replicas.size() + 1);
  for (Replica* replica : replicas) {
    replica->deliver_to_raft([](raft::Raft& raft) { raft.ensure_leader(); });
  }
  warm_new_shards();
  for (set_apply_limits(); has_urgent_replay_; set_apply_limits()) {
    co_await sleep_for(context_.reactor, poll_interval);
  }
}

Task<> ReplayScheduler::replay_remaining_commands() {
  while (has_remaining_work()) {
    set_apply_limits();
    co_await sleep_for(context_.reactor, poll_interval);
  }
  log_debug("reactor {} has replayed its log", context_.reactor.get_index());
  has_urgent_replay_ = false;
  context_.effect_log.discard_recovered_items();
  context_.catch_up_limit_bytes = 0;
  for (Replica* replica : replicas_.list_replicas()) replica->set_apply_limit(std::nullopt);
}

Duration ReplayScheduler::get_running_duration() const {
  return running_time_ ? context_.reactor.get_time() - *running_time_ : 0s;
}

bool ReplayScheduler::may_delay_followers() const {
  return get_running_duration() < max_follower_delay && may_delay_checkpoints();
}

bool ReplayScheduler::may_delay_checkpoints() const {
  return get_running_duration() < max_checkpoint_delay && !context_.must_await_checkpoint() &&
         !checkpointer_.is_awaited();
}

bool ReplayScheduler::may_have_remote_leader(Replica& replica) const {
  const raft::Raft& raft = replica.get_raft();
  if (replica.is_obsolete()) return true;
  if (raft.get_leader_node() != NodeId{}) return !raft.is_leader();
  return context_.reactor.get_time() < remote_leader_deadline_ ||
         (get_running_duration() < follower_election_delay &&
          remotely_led_shards_.contains(replica.get_name().shard));
}

// A follower must not reach the limit at which it withholds acknowledgments.
bool ReplayScheduler::is_urgent(Replica& replica) const {
  return !may_have_remote_leader(replica) || !may_delay_followers() ||
         replica.get_catch_up_size_bytes() > context_.get_unapplied_limit_bytes() / 4 * 3;
}

bool ReplayScheduler::replays_faster_after_warming(const Replica& replica) const {
  return replica.has_long_replay() &&
         !context_.effect_log.has_recovered_items(replica.get_name().shard,
                                                  replica.get_applied_index() + 1) &&
         replica.get_unapplied_size_bytes() * cold_replay_cost_ratio > replica.get_size_bytes();
}

bool ReplayScheduler::needs_warming_before_replay(Replica& replica) const {
  return is_urgent(replica) && replays_faster_after_warming(replica);
}

bool ReplayScheduler::has_remaining_work() const {
  const std::vector<Replica*> replicas = replicas_.list_replicas();
  return std::ranges::any_of(replicas, &Replica::is_replaying) ||
         (may_delay_checkpoints() &&
          (is_warming_ || std::ranges::any_of(replicas, &Replica::has_long_replay)));
}

void ReplayScheduler::warm_new_shards() {
  for (const Replica* replica : replicas_.list_replicas()) {
    const ShardId shard = replica->get_name().shard;
    if (recovered_shards_.insert(shard).second) warmer_.mark_cold(shard);
  }
  if (!is_warming_) spawn_task(warm_cold_shards());
}

Task<> ReplayScheduler::warm_cold_shards() {
  const auto get_priority = [this](Replica* replica) {
    return std::tuple(warmer_.is_cold(replica->get_name().shard),
                      needs_warming_before_replay(*replica), get_replay_priority(replica),
                      replica->get_unapplied_size_bytes());
  };
  is_warming_ = true;
  while (true) {
    const std::vector<Replica*> replicas = replicas_.list_replicas();
    const auto next = std::ranges::max_element(replicas, {}, get_priority);
    if (next == replicas.end() || !warmer_.is_cold((*next)->get_name().shard)) break;
    Replica& replica = **next;
    const bool precedes_replay = needs_warming_before_replay(replica);
    if (has_urgent_replay_ && !precedes_replay) {
      co_await sleep_for(context_.reactor, poll_interval);
      continue;
    }
    using enum Runtime::JobPriority;
    co_await warmer_.warm_shard(replica.get_name().shard,
                                precedes_replay ? Foreground : Background);
  }
  is_warming_ = false;
}

// The log of a process with more memory would otherwise stay beside the dirty values that it
// yields.
void ReplayScheduler::discard_replayed_entries() {
  if (context_.cache.get_statistics().dirty_bytes <=
      context_.get_reactor_share(context_.options.cache_size_bytes) / 2) {
    return;
  }
  for (Replica* replica : replicas_.list_replicas()) {
    const raft::Raft& raft = replica->get_raft();
    while (raft.get_log_size_bytes() > context_.get_unapplied_limit_bytes() &&
           raft.get_base_index() < replica->get_applied_index()) {
      replica->compact_log(raft.get_base_index() + 1);
    }
  }
}

void ReplayScheduler::set_apply_limits() {
  discard_replayed_entries();
  std::vector<Replica*> followers;
  std::vector<Replica*> urgent_replicas;
  for (Replica* replica : replicas_.list_replicas()) {
    if (!is_urgent(*replica)) {
      followers.push_back(replica);
    } else if (replica->is_replaying() && replica->has_long_replay()) {
      urgent_replicas.push_back(replica);
    } else {
      replica->set_apply_limit(std::nullopt);
    }
  }
  limit_followers(followers);
  limit_urgent_replicas(urgent_replicas);
  has_urgent_replay_ =
      !urgent_replicas.empty() || (context_.reactor.get_time() < remote_leader_deadline_ &&
                                   std::ranges::any_of(followers, &Replica::has_long_replay));
}

// First voters are spread evenly over the reactors, so electing them spreads the urgent replay. One
// with a shorter log cannot win, so the winner sends it the rest and transfers the leadership.
void ReplayScheduler::yield_to_first_voter(Replica& replica) const {
  if (get_running_duration() < first_voter_election_timeout) {
    replica.get_raft().postpone_election(urgent_election_delay);
  } else if (get_running_duration() < first_voter_transfer_timeout &&
             replica.get_raft().is_leader() && !replica.get_raft().is_transferring_leadership()) {
    const NodeId first_voter = replica.get_descriptor().configuration.members.front().peer.node;
    if (replica.get_raft().has_refused_transfer(first_voter)) return;
    replica.deliver_to_raft(
        [&](raft::Raft& raft) { raft.transfer_leadership(first_voter).IgnoreError(); });
  }
}

void ReplayScheduler::limit_urgent_replicas(const std::vector<Replica*>& replicas) {
  Replica* next = nullptr;
  for (Replica* replica : replicas) {
    if (!is_first_voter(*replica)) yield_to_first_voter(*replica);
    const bool is_ready =
        !warmer_.is_cold(replica->get_name().shard) || !replays_faster_after_warming(*replica);
    if (is_ready && !replica->has_only_commands_to_replay()) {
      // It does not take the turn, because its merge can wait for another replica.
      replica->set_apply_limit(std::nullopt);
      continue;
    }
    replica->set_apply_limit(0);
    if (is_ready && (!next || get_replay_priority(replica) > get_replay_priority(next))) {
      next = replica;
    }
  }
  if (next) next->set_apply_limit(std::nullopt);
}

void ReplayScheduler::limit_followers(const std::vector<Replica*>& followers) {
  std::vector<Replica*> lagging_followers;
  for (Replica* follower : followers) {
    // If its leader fails too, another follower can serve sooner.
    raft::Raft& raft = follower->get_raft();
    if (follower->has_long_replay() &&
        (raft.get_leader_node() != NodeId{} || !is_first_voter(*follower))) {
      raft.postpone_election(follower_election_delay);
    }
    // It may have been replaced, and can be destroyed at once only until it applies an entry.
    const bool awaits_leader = follower->has_long_replay() && !follower->has_applied_entries() &&
                               raft.get_leader_node() == NodeId{};
    if ((!running_time_ || awaits_leader || warmer_.is_cold(follower->get_name().shard)) &&
        follower->get_catch_up_size_bytes() < context_.get_unapplied_limit_bytes() / 2) {
      follower->set_apply_limit(0);
    } else if (follower->get_unapplied_size_bytes() > follower_bytes_per_iteration) {
      lagging_followers.push_back(follower);
    } else {
      follower->set_apply_limit(std::nullopt);
    }
  }
  // Cache misses lengthen the iterations, and no checkpoint starts until the followers have caught
  // up.
  const MonotonicTime now = context_.reactor.get_time();
  const size_t interval_count = (now - std::exchange(follower_limit_time_, now)) / poll_interval;
  const size_t limit_bytes =
      follower_bytes_per_iteration *
      std::clamp<size_t>(interval_count, 1, context_.cache.is_full() ? max_follower_step_ratio : 1);
  for (Replica* follower : lagging_followers) {
    follower->set_apply_limit((limit_bytes / lagging_followers.size()) + 1);
  }
}

}  // namespace hivegraph::kv
