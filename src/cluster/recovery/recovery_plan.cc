#include "cluster/recovery/recovery_plan.h"

#include <absl/container/btree_set.h>

#include "base/containers.h"
#include "cluster/shard_operations.h"
#include "raft/quorum.h"

namespace hivegraph::cluster {
namespace {

// Maps the start of each interval of keys to the highest-ranked element whose range covers it.
template <typename Element>
class IntervalMaximum {
 public:
  void add_boundary(const std::string& key) {
    const Element* element = std::prev(intervals_.upper_bound(key))->second;
    intervals_.emplace(key, element);
  }

  void add_element(const KeyRange& range, const Element& element, const auto& get_rank) {
    visit_intervals(range, [&](const KeyRange& /*interval*/, const Element*& best) {
      if (!best || get_rank(element) > get_rank(*best)) best = &element;
    });
  }

  // Passes `visit` the intervals that tile `range`, with null for those that no element covers.
  void visit_intervals(const KeyRange& range, const auto& visit) {
    add_boundary(range.start);
    add_boundary(range.end);
    for (auto entry = intervals_.find(range.start); entry->first != range.end; ++entry) {
      visit(KeyRange{entry->first, std::next(entry)->first}, entry->second);
    }
  }

 private:
  absl::btree_map<std::string, const Element*> intervals_ = {{"", nullptr}};
};

using ReplicasByNode = absl::btree_map<NodeId, const kv::ShardStatus*>;

// An election uses the candidate's logged configuration, which can have more voters than the
// applied one. A voter that has forgotten entries can require a log that no live replica has.
bool can_win_election(NodeId candidate_node, const ReplicasByNode& replicas) {
  const kv::ShardStatus& candidate = *replicas.at(candidate_node);
  const raft::Configuration configuration =
      candidate.logged_configuration.value_or(candidate.route.descriptor.configuration);
  const auto grants_vote = [&](NodeId node) {
    const auto voter = replicas.find(node);
    return voter != replicas.end() && !voter->second->is_quarantined &&
           voter->second->vote_threshold <= candidate.last_position;
  };
  const raft::Member* member = configuration.find_member(candidate_node);
  return member && member->role != raft::MemberRole::Learner && grants_vote(candidate_node) &&
         raft::has_quorum(configuration, [&](size_t index) {
           return grants_vote(configuration.members[index].peer.node);
         });
}

// After a restore from snapshots, the leader may never reach the newest descriptor, so routers
// reject its route. A voter's node can also hold an earlier replica, which cannot vote.
bool can_serve(const kv::ShardDescriptor& shard, const ReplicasByNode& replicas) {
  bool has_current_replica = false;
  bool has_outdated_leader = false;
  absl::btree_set<NodeId> usable_nodes;
  for (const auto& [node, replica] : replicas) {
    const kv::ShardDescriptor& local = replica->route.descriptor;
    if (local == shard && replica->route.leader == node) return true;
    has_outdated_leader |= replica->route.leader == node;
    has_current_replica |= local == shard;
    const raft::Member* member = local.configuration.find_member(node);
    if (!replica->is_quarantined && member &&
        shard.configuration.find_member(member->peer.replica)) {
      usable_nodes.insert(node);
    }
  }
  const auto is_electable = [&](const auto& entry) {
    return can_win_election(entry.first, replicas);
  };
  return has_current_replica && !has_outdated_leader &&
         std::ranges::any_of(replicas, is_electable) &&
         has_majority(shard, [&](NodeId node) { return usable_nodes.contains(node); });
}

RecoveryStep create_step(const Survivor& source, const std::vector<Survivor>& survivors) {
  RecoveryStep step{source.node, source.retired_store, {source.descriptor}};
  for (const Survivor& other : survivors) {
    if (other.has_detached_entries && other.descriptor.id == source.descriptor.id &&
        !contains(step.detached_entry_nodes, other.node)) {
      step.detached_entry_nodes.push_back(other.node);
    }
  }
  return step;
}

}  // namespace

std::vector<LostRange> find_lost_ranges(const std::vector<kv::Route>& directory,
                                        const ReplicaSurvey& survey) {
  IntervalMaximum<kv::ShardDescriptor> shards;
  const auto add_shard = [&](const kv::ShardDescriptor& added) {
    shards.add_element(added.range, added, [](const kv::ShardDescriptor& shard) {
      return std::pair(shard.epoch, shard.configuration.version);
    });
  };
  for (const kv::Route& route : directory) add_shard(route.descriptor);
  absl::btree_map<ShardId, ReplicasByNode> replicas_by_shard;
  for (const auto& [node, replicas] : survey) {
    for (const kv::ShardStatus& replica : replicas) {
      add_shard(replica.route.descriptor);
      replicas_by_shard[replica.route.descriptor.id][node] = &replica;
    }
  }

  std::vector<LostRange> lost_ranges;
  const KeyRange all_keys{"", std::string(1, kv::local_key_prefix)};
  shards.visit_intervals(all_keys, [&](const KeyRange& range, const kv::ShardDescriptor* shard) {
    if (!shard) return;
    const bool is_live = has_majority(*shard, [&](NodeId node) { return survey.contains(node); });
    if (is_live && can_serve(*shard, replicas_by_shard[shard->id])) return;
    lost_ranges.push_back({range, *shard, is_live});
  });
  return lost_ranges;
}

RecoveryPlan plan_recovery(const std::vector<LostRange>& lost_ranges,
                           const std::vector<Survivor>& survivors, uint64_t min_epoch,
                           absl::FunctionRef<ShardId()> generate_shard_id) {
  uint64_t epoch = min_epoch;
  for (const LostRange& lost : lost_ranges) {
    epoch = std::max(epoch, lost.shard.epoch + recovery_epoch_increment);
  }
  IntervalMaximum<Survivor> best_survivors;
  for (const Survivor& added : survivors) {
    epoch = std::max(epoch, added.descriptor.epoch + recovery_epoch_increment);
    // Overlapping descriptors of one epoch are of one shard, so their positions are comparable.
    best_survivors.add_element(added.descriptor.range, added, [](const Survivor& survivor) {
      return std::tuple(std::max(survivor.descriptor.epoch, survivor.source_epoch),
                        survivor.last_position, survivor.retired_store.empty());
    });
  }

  RecoveryPlan plan;
  absl::btree_map<const Survivor*, size_t> step_indexes;
  const auto assign_range = [&](const KeyRange& range, const Survivor& survivor) {
    const auto [entry, is_new] = step_indexes.emplace(&survivor, plan.steps.size());
    if (is_new) plan.steps.push_back(create_step(survivor, survivors));
    std::vector<kv::ShardDescriptor>& shards = plan.steps[entry->second].recovery.shards;
    if (!is_new && shards.back().range.end == range.start) {
      shards.back().range.end = range.end;
    } else {
      shards.push_back({generate_shard_id(), range, epoch, survivor.descriptor.lane,
                        kv::make_single_voter_configuration(survivor.node)});
    }
  };
  absl::btree_set<ShardId> shards_without_survivor;
  absl::btree_map<ShardId, KeyRange> missing_starts;
  for (const LostRange& lost : lost_ranges) {
    best_survivors.visit_intervals(lost.range, [&](const KeyRange& range, const Survivor* best) {
      if (!best) {
        shards_without_survivor.insert(lost.shard.id);
        if (range.start == lost.shard.range.start) missing_starts[lost.shard.id] = range;
        return;
      }
      assign_range(range, *best);
      if (const auto missing = missing_starts.extract(lost.shard.id)) {
        plan.placeholder_routes.push_back(
            {{generate_shard_id(), missing.mapped(), epoch, lost.shard.lane,
              kv::make_single_voter_configuration(best->node)}});
      }
    });
  }
  plan.shards_without_survivor.assign(shards_without_survivor.begin(),
                                      shards_without_survivor.end());
  return plan;
}

}  // namespace hivegraph::cluster
