#include "cluster/recovery/recovery_plan.h"

#include <deque>
#include <map>

#include "cluster/shard_operations.h"
#include "raft/quorum.h"
#include "storage/key_ranges.h"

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

// A voter's node can still hold an earlier replica of the shard.
bool is_replica_of_member(const kv::ShardStatus& replica, raft::Peer member) {
  const raft::Member* local = replica.route.descriptor.configuration.find_member(member.node);
  if (!local && replica.logged_configuration)
    local = replica.logged_configuration->find_member(member.node);
  return local && local->peer == member;
}

// An election uses the candidate's logged configuration, which can have more voters than the
// applied one. A voter that has forgotten entries can require a log that no live replica has.
bool can_win_election(NodeId candidate_node, const ReplicasByNode& replicas) {
  const kv::ShardStatus& candidate = *replicas.at(candidate_node);
  const raft::Configuration configuration =
      candidate.logged_configuration.value_or(candidate.route.descriptor.configuration);
  const auto grants_vote = [&](NodeId node) {
    const auto voter = replicas.find(node);
    return voter != replicas.end() && !voter->second->is_quarantined &&
           is_replica_of_member(*voter->second, configuration.find_member(node)->peer) &&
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

struct SourceGroup {
  ReplaySource source;
  std::vector<const Survivor*> survivors;
  std::vector<kv::ReplayedPart> parts;

  // A damaged one if there is any.
  const Survivor& get_representative() const {
    return **std::ranges::max_element(survivors, {}, &Survivor::is_damaged);
  }
  std::pair<uint64_t, raft::Position> get_progress() const {
    const kv::ReplayOrigin& origin = get_representative().origin;
    return {origin.descriptor.epoch, origin.applied};
  }
};

struct Candidate {
  const SourceGroup* group = nullptr;
  const kv::ReplayedPart* part = nullptr;

  // Overlapping parts of one epoch are of one shard, so their positions are comparable. Of damaged
  // replicas, the one that has applied most wins, because the others can replay up to its position.
  auto get_rank() const {
    const bool is_intact = !group->get_representative().is_damaged;
    const bool is_current = group->source.retired_store.empty();
    return std::tuple(part->epoch, part->position, is_intact, is_intact && is_current,
                      group->get_progress(), is_current);
  }
};

// `survivors` are those of one store.
void add_source_groups(const std::vector<const Survivor*>& survivors, const LogSurvey& log_survey,
                       std::vector<SourceGroup>& groups) {
  std::vector<kv::ReplayOrigin> origins;
  origins.reserve(survivors.size());
  for (const Survivor* survivor : survivors) origins.push_back(survivor->origin);
  const kv::ReplayPlan plan = kv::plan_replay(std::move(origins), log_survey.logs);
  absl::btree_map<std::string, size_t> indexes_by_end;
  for (const KeyRange& range : plan.independent_ranges) {
    indexes_by_end[range.end] = groups.size();
    groups.push_back({{survivors.front()->node, survivors.front()->retired_store, range}});
  }
  const auto find_group = [&](const std::string& key) -> SourceGroup& {
    return groups[indexes_by_end.upper_bound(key)->second];
  };
  for (const Survivor* survivor : survivors) {
    SourceGroup& group = find_group(survivor->origin.descriptor.range.start);
    group.survivors.push_back(survivor);
    group.source.lane = survivor->origin.descriptor.lane;
  }
  for (const kv::ReplayedPart& part : plan.parts)
    find_group(part.range.start).parts.push_back(part);
  std::map<std::pair<size_t /*group_index*/, ShardId>, raft::Index> first_indexes;
  for (const kv::ReplayStep& step : plan.steps) {
    const size_t group_index = indexes_by_end.upper_bound(step.part_start)->second;
    raft::Index& first_index =
        first_indexes.emplace(std::pair(group_index, step.shard), step.index).first->second;
    first_index = std::min(first_index, step.index);
  }
  for (const auto& [key, first_index] : first_indexes) {
    const auto [group_index, shard] = key;
    ReplaySource& source = groups[group_index].source;
    std::ranges::move(log_survey.logs.list_entries(shard, first_index),
                      std::back_inserter(source.outline));
    for (auto location = log_survey.locations.lower_bound({shard, NodeId{}});
         location != log_survey.locations.end() && location->first == shard; ++location) {
      source.log_locations.insert(*location);
    }
  }
}

// Those that have applied more come first, and then those of lower node IDs.
std::vector<SourceGroup> list_source_groups(const std::vector<Survivor>& survivors,
                                            const LogSurvey& log_survey) {
  absl::btree_map<std::pair<NodeId, std::string>, std::vector<const Survivor*>> survivors_by_store;
  for (const Survivor& survivor : survivors) {
    survivors_by_store[{survivor.node, survivor.retired_store}].push_back(&survivor);
  }
  std::vector<SourceGroup> groups;
  for (const auto& entry : survivors_by_store) add_source_groups(entry.second, log_survey, groups);
  std::ranges::sort(groups, [](const SourceGroup& left, const SourceGroup& right) {
    return std::pair(right.get_progress(), left.source.node) <
           std::pair(left.get_progress(), right.source.node);
  });
  return groups;
}

RecoveryStep create_step(const SourceGroup& group, const std::vector<SourceGroup>& groups) {
  const Survivor& survivor = group.get_representative();
  RecoveryStep step{group.source, {survivor.origin.descriptor, {}, survivor.is_damaged}};
  if (!survivor.is_damaged) return step;
  for (const SourceGroup& other : groups) {
    if (&other != &group && other.source.range.overlaps(group.source.range)) {
      step.other_sources.push_back(other.source);
    }
  }
  return step;
}

std::vector<KeyRange> list_usable_ranges(const Candidate& candidate) {
  std::vector<KeyRange> ranges = {candidate.part->range};
  for (const Survivor* survivor : candidate.group->survivors) {
    for (const KeyRange& range : survivor->excluded_ranges) storage::subtract_range(ranges, range);
  }
  return ranges;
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
                           const std::vector<Survivor>& survivors, const LogSurvey& log_survey,
                           uint64_t min_epoch, absl::FunctionRef<ShardId()> generate_shard_id) {
  uint64_t epoch = min_epoch;
  for (const LostRange& lost : lost_ranges) {
    epoch = std::max(epoch, lost.shard.epoch + recovery_epoch_increment);
  }
  const std::vector<SourceGroup> groups = list_source_groups(survivors, log_survey);
  std::deque<Candidate> candidates;
  IntervalMaximum<Candidate> best_candidates;
  for (const SourceGroup& group : groups) {
    for (const kv::ReplayedPart& part : group.parts) {
      epoch = std::max(epoch, part.epoch + recovery_epoch_increment);
      const Candidate& added = candidates.emplace_back(Candidate{&group, &part});
      for (const KeyRange& range : list_usable_ranges(added)) {
        best_candidates.add_element(range, added, std::mem_fn(&Candidate::get_rank));
      }
    }
  }

  RecoveryPlan plan;
  absl::btree_map<const SourceGroup*, size_t> step_indexes;
  const auto assign_range = [&](const KeyRange& range, const Candidate& candidate) {
    const auto [entry, is_new] = step_indexes.emplace(candidate.group, plan.steps.size());
    if (is_new) plan.steps.push_back(create_step(*candidate.group, groups));
    const ReplaySource& source = candidate.group->source;
    std::vector<kv::ShardDescriptor>& shards = plan.steps[entry->second].recovery.shards;
    if (!is_new && shards.back().range.end == range.start &&
        range.start != candidate.part->range.start) {
      shards.back().range.end = range.end;
    } else {
      shards.push_back({generate_shard_id(), range, epoch + 1, source.lane,
                        kv::make_single_voter_configuration(source.node)});
    }
  };
  absl::btree_set<ShardId> shards_without_survivor;
  // The first keys of each shard, with their source if they have one.
  absl::btree_map<ShardId, std::pair<KeyRange, const SourceGroup*>> starts;
  for (const LostRange& lost : lost_ranges) {
    best_candidates.visit_intervals(lost.range, [&](const KeyRange& range, const Candidate* best) {
      if (range.start == lost.shard.range.start) {
        starts[lost.shard.id] = {range, best ? best->group : nullptr};
      }
      if (!best) {
        shards_without_survivor.insert(lost.shard.id);
        return;
      }
      assign_range(range, *best);
      const auto start = starts.find(lost.shard.id);
      if (start == starts.end() || start->second.second == best->group) return;
      plan.placeholder_routes.push_back(
          {{generate_shard_id(), start->second.first, epoch, lost.shard.lane,
            kv::make_single_voter_configuration(best->group->source.node)}});
      starts.erase(start);
    });
  }
  plan.shards_without_survivor.assign(shards_without_survivor.begin(),
                                      shards_without_survivor.end());
  return plan;
}

}  // namespace hivegraph::cluster
