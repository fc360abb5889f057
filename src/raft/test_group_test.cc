// Implements test_group.h. The file name keeps it out of the library.
#include "raft/test_group.h"

#include <ranges>

namespace hivegraph::raft {

TestGroup::TestGroup(int voter_count, int node_count, uint64_t seed)
    : random_(seed), nodes_(node_count) {
  committed_[initial_position.index] = {initial_position};
  for (int node = 0; node < node_count; ++node) {
    nodes_[node].group = this;
    nodes_[node].self.node = get_node_id(node);
    if (node >= voter_count) continue;
    initial_configuration_.last_replica_id = ReplicaId{static_cast<uint32_t>(node) + 1};
    initial_configuration_.members.push_back(
        {{initial_configuration_.last_replica_id, get_node_id(node)}});
  }
  for (int node = 0; node < voter_count; ++node) initialize_replica(node);
}

int TestGroup::find_leader() {
  for (const auto& [term, leader] : std::views::reverse(leaders_)) {
    const int node = get_node_index(leader.node);
    const Raft* raft = find_raft(node);
    if (raft != nullptr && raft->is_leader()) return node;
  }
  return -1;
}

bool TestGroup::is_idle() const {
  return events_.empty() && std::ranges::all_of(nodes_, [](const Node& node) {
           return !node.raft || node.raft->get_deadline() == no_deadline;
         });
}

void TestGroup::run_for(Duration duration) {
  run_until(duration, [] { return false; });
}

bool TestGroup::run_until(Duration timeout, const std::function<bool()>& is_done) {
  const auto get_deadline = [](const Node& node) {
    return node.raft ? node.raft->get_deadline() : no_deadline;
  };
  for (const MonotonicTime end_time = now_ + timeout; !is_done();) {
    const Node& due_node = *std::ranges::min_element(nodes_, {}, get_deadline);
    const MonotonicTime event_time = events_.empty() ? no_deadline : events_.begin()->first;
    now_ = std::max(now_, std::min({event_time, get_deadline(due_node), end_time}));
    if (now_ == end_time) return false;
    if (now_ == event_time) {
      events_.extract(events_.begin()).mapped()();
    } else {
      due_node.raft->on_deadline();
      flush_output(get_node_index(due_node.self.node));
    }
  }
  return true;
}

void TestGroup::flush_output(int node) {
  // The group has no nodes beyond its replicas, so this replaces the survey of the cluster layer.
  if (Raft& raft = get_raft(node); confirms_configurations && raft.needs_confirmation() &&
                                   raft.get_unconfirmed_configuration().members.size() > 1) {
    raft.confirm_configuration();
  }
  const bool is_waiting = get_raft(node).is_waiting_leader();
  std::vector<Message> messages;
  const Output output =
      get_raft(node).take_output([&](const Message& message, EntryRange log_entries) {
        messages.push_back(message);
        if (!log_entries.empty()) messages.back().entries = log_entries.copy_entries();
      });
  EXPECT_TRUE(!is_waiting || (output.write_sequence == 0 && messages.empty()));
  if (output.write_sequence != 0) write_output(node, output);
  for (const Message& message : messages) {
    observe_message(message);
    transmit_message(message);
    if (draw_below(100) < duplicate_percent) transmit_message(message);
  }
  for (const Peer target : output.snapshot_requests) send_snapshot(node, target);
  check_safety(node);
}

Index TestGroup::propose_entry(int node, size_t size_bytes) {
  // check_safety() distinguishes entries by their content.
  const Index index =
      get_raft(node).propose(Payload(fmt::format("{:x<{}}", ++proposal_count_, size_bytes)));
  flush_output(node);
  return index;
}

void TestGroup::start_read(int node) {
  Raft& raft = get_raft(node);
  nodes_[node].reads.push_back({raft.start_read_round(),
                                std::max(raft.get_commit_index(), raft.get_term_start_index()),
                                get_committed_index()});
  flush_output(node);
}

void TestGroup::elect_first_node() {
  get_raft(0).campaign();
  flush_output(0);
  ASSERT_TRUE(run_until(20ms, [&] { return is_idle(); }));
  ASSERT_EQ(find_leader(), 0);
}

bool TestGroup::commit_entry(int node, Duration timeout) {
  const Index index = propose_entry(node);
  return run_until(timeout, [&] { return get_raft(node).get_commit_index() >= index; });
}

bool TestGroup::wait_for_new_leader(int former_leader, Duration timeout) {
  return run_until(timeout, [&] {
    const int leader = find_leader();
    return leader >= 0 && leader != former_leader &&
           get_raft(leader).get_commit_index() >= get_raft(leader).get_term_start_index();
  });
}

void TestGroup::crash_node(int node) {
  nodes_[node].is_running = false;
  nodes_[node].raft.reset();
  nodes_[node].down_nodes.clear();
  ++nodes_[node].crash_count;
  ++nodes_[node].raft_generation;
}

void TestGroup::restart_node(int node) {
  crash_node(node);
  nodes_[node].is_running = true;
  if (nodes_[node].self.replica != ReplicaId{}) open_replica(node);
}

void TestGroup::initialize_replica(int node) {
  Node& state = nodes_[node];
  state.self = initial_configuration_.members[node].peer;
  state.disk = {.hard_state = state.raft ? state.raft->get_hard_state() : HardState{},
                .base = initial_position,
                .configuration = initial_configuration_};
  copy_disk(node);
  open_replica(node);
}

void TestGroup::erase_replica(int node) {
  nodes_[node].self.replica = {};
  restart_node(node);
}

void TestGroup::restore_disk(int node) {
  nodes_[node].disk = nodes_[node].disk_copy;
  nodes_[node].disk.hard_state.is_quarantined = true;
  restart_node(node);
}

void TestGroup::damage_replica(int node) {
  get_raft(node).mark_damaged();
  flush_output(node);
}

void TestGroup::set_link_blocked(int from, int to, bool is_blocked) {
  if (is_blocked) {
    blocked_links_.emplace(from, to);
  } else {
    blocked_links_.erase({from, to});
  }
}

void TestGroup::isolate_node(int node) {
  for (int other = 0; other < std::ssize(nodes_); ++other) {
    blocked_links_.insert({{node, other}, {other, node}});
  }
}

void TestGroup::report_liveness(int observer, int subject, bool is_down) {
  Node& state = nodes_[observer];
  const NodeId id = get_node_id(subject);
  if (observer == subject || !state.raft || state.down_nodes.contains(id) == is_down) return;
  if (is_down) {
    state.down_nodes.insert(id);
    state.raft->on_node_down(id);
  } else {
    state.down_nodes.erase(id);
    state.raft->on_node_up(id);
  }
  flush_output(observer);
}

void TestGroup::broadcast_liveness(int subject, bool is_down) {
  for (int node = 0; node < std::ssize(nodes_); ++node) report_liveness(node, subject, is_down);
}

void TestGroup::open_replica(int node) {
  Node& state = nodes_[node];
  ++state.raft_generation;
  state.checked_index = 0;
  state.raft = std::make_unique<Raft>(state, state.self, state.disk);
  flush_output(node);
}

void TestGroup::write_output(int node, const Output& output) {
  Node& state = nodes_[node];
  state.sync_end_time = std::max(state.sync_end_time, now_ + sync_delay);
  events_.emplace(state.sync_end_time,
                  [this, node, &state, generation = state.raft_generation,
                   hard_state = state.raft->get_hard_state(), sequence = output.write_sequence,
                   entries = output.entries.copy_entries()] {
                    if (generation != state.raft_generation) return;
                    state.disk.hard_state = hard_state;
                    for (const Entry& entry : entries) {
                      state.disk.entries.resize(entry.position.index - state.disk.base.index);
                      state.disk.entries.back() = entry;
                    }
                    state.raft->on_persisted(sequence);
                    flush_output(node);
                  });
}

void TestGroup::transmit_message(const Message& message) {
  const int from = get_node_index(message.from.node);
  const int to = get_node_index(message.to.node);
  if (blocked_links_.contains({from, to}) || draw_below(100) < loss_percent) return;
  const Duration delay = network_delay + Duration(draw_below(network_jitter.count() + 1));
  events_.emplace(now_ + delay, [this, message, to, crash_count = nodes_[to].crash_count] {
    if (nodes_[to].is_running && nodes_[to].crash_count == crash_count) deliver_message(message);
  });
}

void TestGroup::deliver_message(const Message& message) {
  const int node = get_node_index(message.to.node);
  Node& state = nodes_[node];
  if (message.is_request() && message.to.replica > state.self.replica) {
    state.self = message.to;
    state.disk = state.disk_copy = {};
    open_replica(node);
  }
  if (!state.raft) return;
  state.raft->receive_message(Message(message));
  flush_output(node);
}

void TestGroup::send_snapshot(int node, Peer target) {
  ++snapshot_request_count_;
  Node& state = nodes_[node];
  const PersistentState snapshot = state.raft->export_state(state.raft->get_commit_index());
  events_.emplace(now_ + 20ms, [=, this, &state, generation = state.raft_generation] {
    if (generation != state.raft_generation) return;
    const bool is_installed = !blocked_links_.contains({node, get_node_index(target.node)}) &&
                              install_snapshot(target, snapshot);
    state.raft->on_snapshot_finished(
        target.replica, is_installed ? std::optional(snapshot.base.index) : std::nullopt);
    flush_output(node);
  });
}

bool TestGroup::install_snapshot(Peer target, PersistentState snapshot) {
  const int node = get_node_index(target.node);
  Node& state = nodes_[node];
  if (!state.raft || state.self != target ||
      state.raft->get_hard_state().term != snapshot.hard_state.term) {
    return false;
  }
  if (!state.raft->needs_snapshot(snapshot.base)) return true;
  snapshot.hard_state = state.raft->get_hard_state_for_snapshot();
  snapshot.entries.clear();
  state.disk = std::move(snapshot);
  open_replica(node);
  return true;
}

void TestGroup::check_safety(int node) {
  Node& state = nodes_[node];
  const Raft& raft = *state.raft;
  state.checked_index = std::max(state.checked_index, raft.get_base_index());
  while (!is_divergence_allowed_ && state.checked_index < raft.get_commit_index()) {
    const Entry& entry = raft.get_entry(++state.checked_index);
    const Entry& expected = committed_.try_emplace(state.checked_index, entry).first->second;
    ASSERT_TRUE(entry.position == expected.position && entry.payload == expected.payload)
        << "node " << node << " committed another entry at index " << state.checked_index;
  }
  if (!raft.is_leader()) {
    state.reads.clear();
    return;
  }
  const Term term = raft.get_hard_state().term;
  ASSERT_EQ(leaders_.try_emplace(term, state.self).first->second, state.self) << "term " << term;
  confirmed_read_count_ += std::erase_if(state.reads, [&](const PendingRead& read) {
    if (read.round > raft.get_confirmed_read_round()) return false;
    EXPECT_GE(read.read_index, read.committed_index) << "stale read on node " << node;
    return true;
  });
}

}  // namespace hivegraph::raft
