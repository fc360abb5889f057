#include "bulk/verify/edge_repairer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

#include "base/progress.h"
#include "bulk/client_pool.h"
#include "bulk/verify/losses.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {
namespace {

client::Command build_command(const char* name, const std::string& edge_type,
                              const TimedEdge& edge) {
  return {name, edge_type, std::to_string(edge.source), std::to_string(edge.target),
          std::to_string(edge.time_ms)};
}

client::Command build_repair_command(const std::string& edge_type, const EdgeState& state,
                                     bool is_restored) {
  client::Command command = build_command("EDGE.REPAIR", edge_type, state.edge);
  if (is_restored == state.is_indexed()) {
    command.emplace_back("INDEX");
  } else if (!is_restored) {
    command.emplace_back("REMOVE");
  } else if (!state.has_reverse_link) {
    command.emplace_back("ADD");
  }
  return command;
}

// `integrity` is the reply to EDGE.INTEGRITY. The intact copies must exist and agree. If they do
// not, writes were lost where no shard has recorded it, or on both sides.
std::optional<Resolution> find_evidence(const EdgeState& state, const client::Reply& integrity) {
  const std::array is_present{state.is_indexed(), state.has_forward_link, state.has_reverse_link};
  std::optional<Resolution> evidence;
  for (size_t index = 0; index < is_present.size(); ++index) {
    const std::string& name = integrity.get_element(index).get_string();
    if (name == "lost") continue;
    const Resolution resolution = is_present[index] ? Resolution::Keep : Resolution::Drop;
    if (name != "intact" || evidence.value_or(resolution) != resolution) return std::nullopt;
    evidence = resolution;
  }
  return evidence;
}

bool has_other_indexed_time(const EdgeState& state) {
  return state.indexed_time_ms && !state.is_indexed();
}

std::vector<TimedEdge> list_edges(const std::vector<EdgeState>& states) {
  std::vector<TimedEdge> edges;
  edges.reserve(states.size());
  for (const EdgeState& state : states) edges.push_back(state.edge);
  return edges;
}

// Returns the reply to EDGE.GET for each record.
std::vector<client::Reply> read_index_entries(client::Client& client,
                                              std::span<const RepairRecord> records) {
  std::vector<client::Command> commands;
  for (const RepairRecord& record : records) {
    commands.push_back(client::Graph(client, record.edge_type)
                           .build_get_command(record.edge.source, record.edge.target));
  }
  return execute_all(client, commands);
}

bool has_time(const client::Reply& index_entry, uint64_t time_ms) {
  return index_entry.type != client::ReplyType::Null &&
         index_entry.get_element(0).get_unsigned() == time_ms;
}

// Undoes those of `batch` whose `is_restored` equals the argument.
void undo_records(client::Client& client, std::span<const RepairRecord> batch, bool is_restored,
                  UndoSummary& summary) {
  std::vector<RepairRecord> records(batch.begin(), batch.end());
  std::erase_if(records, [&](const auto& record) { return record.is_restored != is_restored; });
  const std::vector<client::Reply> entries = read_index_entries(client, records);
  absl::flat_hash_set<std::tuple<std::string, uint64_t, uint64_t>> added_edges;
  std::vector<client::Command> commands;
  for (size_t index = 0; index < records.size(); ++index) {
    const auto& [source, target, time_ms] = records[index].edge;
    const std::string& edge_type = records[index].edge_type;
    // Other properties are a client's later write, of which the file has no copy.
    if (is_restored && has_time(entries[index], time_ms) &&
        entries[index].get_element(1).get_string() == records[index].properties) {
      commands.push_back(build_command("EDGE.REPAIR", edge_type, records[index].edge));
      commands.back().emplace_back("REMOVE");
    } else if (!is_restored && entries[index].type == client::ReplyType::Null &&
               added_edges.emplace(edge_type, source, target).second) {
      client::AddOptions options{.time_ms = time_ms};
      if (!records[index].properties.empty()) options.properties = records[index].properties;
      commands.push_back(
          client::Graph(client, edge_type).build_add_command(source, target, options));
      commands.back().emplace_back("ALLOWFUTURE");
    }
  }
  execute_all(client, commands);
  (is_restored ? summary.removed_count : summary.added_count) += commands.size();
  summary.skipped_count += records.size() - commands.size();
}

}  // namespace

absl::Status EdgeRepairer::repair_edges(client::Client& client, const std::string& edge_type,
                                        std::vector<EdgeState> states) {
  while (!states.empty()) {
    const std::vector<EdgeState> claimed = claim_edges(states);
    const absl::Cleanup release = [&] { release_edges(claimed); };
    RETURN_IF_ERROR(repair_claimed_edges(client, edge_type, claimed));
  }
  return absl::OkStatus();
}

std::vector<EdgeState> EdgeRepairer::claim_edges(std::vector<EdgeState>& states) {
  std::vector<EdgeState> claimed;
  std::unique_lock lock(mutex_);
  claims_released_.wait(lock, [&] {
    for (const EdgeState& state : std::exchange(states, {})) {
      const bool is_free = claimed_edges_.emplace(state.edge.source, state.edge.target).second;
      (is_free ? claimed : states).push_back(state);
    }
    return !claimed.empty();
  });
  return claimed;
}

void EdgeRepairer::release_edges(const std::vector<EdgeState>& states) {
  const std::lock_guard lock(mutex_);
  for (const EdgeState& state : states) {
    claimed_edges_.erase({state.edge.source, state.edge.target});
  }
  claims_released_.notify_all();
}

absl::Status EdgeRepairer::repair_claimed_edges(client::Client& client,
                                                const std::string& edge_type,
                                                const std::vector<EdgeState>& states) {
  std::vector<Decision> decisions = decide_edges(client, edge_type, states);
  // An edge has one time. If the index has another than the one to keep, that is resolved first.
  std::vector<TimedEdge> indexed_edges;
  for (const auto& [state, resolution, has_evidence] : decisions) {
    if (resolution != Resolution::Keep || !has_other_indexed_time(state)) continue;
    indexed_edges.push_back({state.edge.source, state.edge.target, *state.indexed_time_ms});
  }
  if (!indexed_edges.empty()) {
    RETURN_IF_ERROR(
        apply_decisions(client, edge_type,
                        decide_edges(client, edge_type,
                                     find_inconsistent_edges(client, edge_type, indexed_edges))));
    decisions = decide_edges(client, edge_type, states);
  }
  uint64_t undecided_count = 0;
  for (Decision& decision : decisions) {
    // The index keeps its time, which contradicts any evidence for this one.
    if (decision.resolution == Resolution::Keep && has_other_indexed_time(decision.state)) {
      decision = {decision.state,
                  without_evidence_ ? std::optional(Resolution::Drop) : std::nullopt};
    }
    if (!decision.resolution) ++undecided_count;
  }
  RETURN_IF_ERROR(apply_decisions(client, edge_type, std::move(decisions)));
  const size_t remaining_count =
      find_inconsistent_edges(client, edge_type, list_edges(states)).size();
  const std::lock_guard lock(mutex_);
  summary_.repaired_count += states.size() - remaining_count;
  summary_.undecided_count += undecided_count;
  return absl::OkStatus();
}

std::vector<EdgeRepairer::Decision> EdgeRepairer::decide_edges(
    client::Client& client, const std::string& edge_type, std::vector<EdgeState> states) const {
  // The repair of another time can have changed the index. The losses are read last, so that they
  // include every loss that the copies reflect.
  const std::vector<EdgeState> current_states = probe_edges(client, edge_type, states);
  std::vector<Decision> decisions;
  std::vector<client::Command> commands;
  for (size_t index = 0; index < states.size(); ++index) {
    if (!current_states[index].has_same_copies(states[index])) continue;
    decisions.push_back({current_states[index]});
    commands.push_back(build_command("EDGE.INTEGRITY", edge_type, states[index].edge));
  }
  const std::vector<client::Reply> replies = execute_all(client, commands);
  for (size_t index = 0; index < decisions.size(); ++index) {
    const std::optional<Resolution> evidence =
        find_evidence(decisions[index].state, replies[index]);
    decisions[index].resolution = evidence ? evidence : without_evidence_;
    decisions[index].has_evidence = evidence.has_value();
  }
  return decisions;
}

absl::Status EdgeRepairer::apply_decisions(client::Client& client, const std::string& edge_type,
                                           std::vector<Decision> decisions) {
  std::erase_if(decisions, [](const Decision& decision) { return !decision.resolution; });
  std::vector<RepairRecord> records;
  records.reserve(decisions.size());
  for (const auto& [state, resolution, has_evidence] : decisions) {
    records.push_back({resolution == Resolution::Keep, edge_type, state.edge, has_evidence});
  }
  const std::vector<client::Reply> entries = read_index_entries(client, records);
  for (size_t index = 0; index < records.size(); ++index) {
    if (!has_time(entries[index], records[index].edge.time_ms)) continue;
    records[index].properties = entries[index].get_element(1).get_string();
  }
  RETURN_IF_ERROR(undo_file_.append_records(records));

  std::vector<client::Command> commands;
  for (size_t index = 0; index < records.size(); ++index) {
    const EdgeState& state = decisions[index].state;
    const bool is_restored = records[index].is_restored;
    const bool lacks_properties = is_restored && !state.is_indexed();
    commands.push_back(build_repair_command(edge_type, state, is_restored));
    if (!is_restored || lacks_properties) {
      print_message(fmt::format(
          "{}: {} {} -> {} at time {}", is_restored ? "restoring without properties" : "removing",
          edge_type, state.edge.source, state.edge.target, state.edge.time_ms));
    }
    const std::lock_guard lock(mutex_);
    ++(is_restored ? summary_.restored_count : summary_.removed_count);
    if (lacks_properties) ++summary_.restored_without_properties_count;
  }
  execute_all(client, commands);
  return absl::OkStatus();
}

absl::StatusOr<UndoSummary> undo_repair(client::Client& client, const std::string& path) {
  const std::string& cluster_id = client.get_options().cluster_id;
  absl::flat_hash_set<std::string> edge_types;
  RETURN_IF_ERROR(read_undo_file(path, cluster_id, [&](std::span<const RepairRecord> records) {
    for (const RepairRecord& record : records) edge_types.insert(record.edge_type);
  }));
  for (const std::string& edge_type : edge_types) {
    RETURN_IF_ERROR(check_edge_type_exists(client, edge_type));
  }
  if (read_losses(client).value_or(LossSummary()).needs_repair) {
    return absl::FailedPreconditionError(
        "a repair is due or unfinished; run `hivegraph verify --repair` before --undo");
  }
  UndoSummary summary;
  // An edge can have been removed with one time and restored with another.
  for (const bool is_restored : {true, false}) {
    RETURN_IF_ERROR(read_undo_file(path, cluster_id, [&](std::span<const RepairRecord> records) {
      undo_records(client, records, is_restored, summary);
    }));
  }
  return summary;
}

}  // namespace hivegraph::bulk
