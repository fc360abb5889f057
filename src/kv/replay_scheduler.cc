#include "kv/replay_scheduler.h"

#include "base/logging.h"

namespace hivegraph::kv {
namespace {

constexpr Duration poll_interval = 1ms;
// Recovered replicas defer their commands until the leaders on other nodes can have been heard.
constexpr Duration remote_leader_timeout = 100ms;
// First voters are spread evenly over the reactors, so electing them spreads the urgent replay.
constexpr Duration election_delay = 300ms;
constexpr size_t min_long_replay_bytes = 256 * kibibyte;
// No checkpoint starts while followers are delayed, so this bounds the growth of the log.
constexpr Duration max_follower_delay = 20s;
// What the lagging followers together apply in one reactor iteration.
constexpr size_t follower_bytes_per_iteration = 12 * kibibyte;

bool is_first_voter(const Replica& replica) {
  const auto& members = replica.get_descriptor().configuration.members;
  return !members.empty() && members.front().peer.replica == replica.get_name().replica;
}

bool has_long_replay(const Replica* replica) {
  return replica->get_unapplied_size_bytes() > min_long_replay_bytes;
}

auto get_replay_priority(Replica* replica) {
  const raft::Raft& raft = replica->get_raft();
  // A replica with control entries is never deferred, and its merge can wait for one that is.
  return std::tuple(replica->has_only_commands_to_replay(), raft.is_leader(),
                    raft.get_leader_node() == NodeId{}, is_first_voter(*replica));
}

}  // namespace

ReplayScheduler::ReplayScheduler(StoreContext& context, ReplicaSet& replicas,
                                 const Checkpointer& checkpointer, CacheWarmer& warmer)
    : context_(context),
      replicas_(replicas),
      checkpointer_(checkpointer),
      warmer_(warmer),
      start_timer_(context.reactor.create_timer([this] { set_apply_limits(); })) {
  // Posted, because opening the node takes longer than the timeout.
  context.reactor.post([this] {
    remote_leader_deadline_ = context_.reactor.get_time() + remote_leader_timeout;
    if (!running_time_) start_timer_->schedule_at(remote_leader_deadline_);
  });
}

void ReplayScheduler::record_remote_leader(ShardId shard) {
  Replica* replica = replicas_.find_replica(shard);
  if (replica && remotely_led_shards_.insert(shard).second) replica->set_apply_limit(0);
}

Task<> ReplayScheduler::replay_control_entries() {
  while (!std::ranges::all_of(replicas_.list_replicas(), &Replica::has_only_commands_to_replay)) {
    set_apply_limits();
    co_await sleep_for(context_.reactor, poll_interval);
  }
}

Task<> ReplayScheduler::replay_urgent_commands() {
  start_timer_->cancel();
  running_time_ = context_.reactor.get_time();
  const std::vector<Replica*> replicas = replicas_.list_replicas();
  context_.catch_up_limit_bytes =
      context_.get_reactor_share(context_.options.raft_log_size_bytes) / (replicas.size() + 1);
  for (Replica* replica : replicas) {
    warmer_.mark_cold(replica->get_name().shard);
    if (has_long_replay(replica) && !is_first_voter(*replica)) {
      replica->get_raft().postpone_election(election_delay);
    }
    replica->deliver_to_raft([](raft::Raft& raft) { raft.ensure_leader(); });
  }
  while (set_apply_limits()) co_await sleep_for(context_.reactor, poll_interval);
}

Task<> ReplayScheduler::replay_remaining_commands() {
  spawn_task(warmer_.warm_cold_shards());
  while (has_remaining_work()) {
    set_apply_limits();
    co_await sleep_for(context_.reactor, poll_interval);
  }
  log_debug("reactor {} has replayed its log", context_.reactor.get_index());
  context_.catch_up_limit_bytes = 0;
  for (Replica* replica : replicas_.list_replicas()) replica->set_apply_limit(std::nullopt);
}

Duration ReplayScheduler::get_running_duration() const {
  return running_time_ ? context_.reactor.get_time() - *running_time_ : 0s;
}

bool ReplayScheduler::may_delay_followers() const {
  return get_running_duration() < max_follower_delay && !context_.is_cache_too_dirty() &&
         !checkpointer_.is_awaited();
}

bool ReplayScheduler::may_have_remote_leader(Replica& replica) const {
  const raft::Raft& raft = replica.get_raft();
  if (raft.get_leader_node() != NodeId{}) return !raft.is_leader();
  return context_.reactor.get_time() < remote_leader_deadline_ ||
         (get_running_duration() < election_delay &&
          remotely_led_shards_.contains(replica.get_name().shard));
}

// Without the key filter, each new list would need a load.
bool ReplayScheduler::is_cold(const Replica& replica) const {
  return !running_time_ || warmer_.is_cold(replica.get_name().shard) ||
         context_.engine.is_building_key_filter();
}

// A follower must not reach the limit at which it withholds acknowledgments.
bool ReplayScheduler::is_urgent(Replica& replica) const {
  return !may_have_remote_leader(replica) || !may_delay_followers() ||
         replica.get_catch_up_size_bytes() > context_.get_unapplied_limit_bytes() / 4 * 3;
}

bool ReplayScheduler::has_remaining_work() const {
  const std::vector<Replica*> replicas = replicas_.list_replicas();
  return std::ranges::any_of(replicas, &Replica::is_replaying) ||
         (may_delay_followers() &&
          (warmer_.has_cold_shards() || std::ranges::any_of(replicas, has_long_replay)));
}

bool ReplayScheduler::set_apply_limits() {
  std::vector<Replica*> followers;
  std::vector<Replica*> urgent_replicas;
  for (Replica* replica : replicas_.list_replicas()) {
    if (!is_urgent(*replica)) {
      followers.push_back(replica);
    } else if (replica->is_replaying() && has_long_replay(replica)) {
      urgent_replicas.push_back(replica);
    } else {
      replica->set_apply_limit(std::nullopt);
    }
  }
  limit_followers(followers);
  const auto next = std::ranges::max_element(urgent_replicas, {}, get_replay_priority);
  for (Replica* replica : urgent_replicas) {
    const bool is_deferred = replica != *next && replica->has_only_commands_to_replay();
    replica->set_apply_limit(is_deferred ? std::optional<size_t>(0) : std::nullopt);
  }
  return !urgent_replicas.empty() || (context_.reactor.get_time() < remote_leader_deadline_ &&
                                      std::ranges::any_of(followers, has_long_replay));
}

void ReplayScheduler::limit_followers(const std::vector<Replica*>& followers) {
  std::vector<Replica*> lagging_followers;
  for (Replica* follower : followers) {
    // If its leader fails too, another follower can serve sooner.
    if (has_long_replay(follower)) follower->get_raft().postpone_election(election_delay);
    if (is_cold(*follower) &&
        follower->get_catch_up_size_bytes() < context_.get_unapplied_limit_bytes() / 2) {
      follower->set_apply_limit(0);
    } else if (follower->get_unapplied_size_bytes() > follower_bytes_per_iteration) {
      lagging_followers.push_back(follower);
    } else {
      follower->set_apply_limit(std::nullopt);
    }
  }
  for (Replica* follower : lagging_followers) {
    follower->set_apply_limit((follower_bytes_per_iteration / lagging_followers.size()) + 1);
  }
}

}  // namespace hivegraph::kv
