// For tests: one Raft group on a simulated network, disks and clock.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>
#include <set>

#include "raft/raft.h"

namespace hivegraph::raft {

// The elections that have led to the replica's term.
inline uint64_t count_elections(const Raft& raft) {
  return raft.get_hard_state().term /
         make_next_term(0, /*random_bits=*/0, /*is_unconfirmed=*/false);
}

// Node `n` of `node_count` has the ID `n + 1`. Checks after every input that replicas commit the
// same entries, that a term has one leader, and that no confirmed read misses a committed entry.
class TestGroup {
 public:
  // The first `voter_count` nodes hold the initial replicas.
  TestGroup(int voter_count, int node_count, uint64_t seed = 1);

  static NodeId get_node_id(int node) { return NodeId{static_cast<uint64_t>(node) + 1}; }
  static int get_node_index(NodeId id) { return static_cast<int>(id) - 1; }

  Raft* find_raft(int node) { return nodes_[node].raft.get(); }
  Raft& get_raft(int node) { return *nodes_[node].raft; }
  // The leader with the greatest term, or -1.
  int find_leader();
  Index get_committed_index() const { return committed_.rbegin()->first; }
  size_t get_confirmed_read_count() const { return confirmed_read_count_; }
  size_t get_snapshot_request_count() const { return snapshot_request_count_; }
  bool is_idle() const;
  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

  void run_for(Duration duration);
  bool run_until(Duration timeout, const std::function<bool()>& is_done);
  // Processes the output of an input that the test gave to get_raft().
  void flush_output(int node);
  Index propose_entry(int node, size_t size_bytes = 0);
  void start_read(int node);
  // Makes node 0 the leader and waits until the group is idle.
  void elect_first_node();
  // Proposes an entry and returns whether it commits within `timeout`.
  bool commit_entry(int node, Duration timeout = 10ms);
  // Waits for a leader other than `former_leader` that has committed an entry of its term.
  bool wait_for_new_leader(int former_leader, Duration timeout);

  void set_candidacy(int node, Candidacy candidacy) { nodes_[node].candidacy = candidacy; }
  void crash_node(int node);
  void restart_node(int node);
  // Gives `node` the initial state, as applying a split does.
  void initialize_replica(int node);
  void erase_replica(int node);
  void copy_disk(int node) { nodes_[node].disk_copy = nodes_[node].disk; }
  // Restarts `node` in quarantine from the last copy of its disk.
  void restore_disk(int node);
  // Like restore_disk(), but the replica does not know.
  void roll_back_disk(int node) {
    nodes_[node].disk = nodes_[node].disk_copy;
    restart_node(node);
  }
  // Stops comparing the entries that different replicas commit.
  void allow_divergence() { is_divergence_allowed_ = true; }
  // Accepts that a majority has lost the entries after `index`.
  void forget_commits_after(Index index) {
    committed_.erase(committed_.upper_bound(index), committed_.end());
  }
  void damage_replica(int node);
  bool is_damaged(int node) const { return nodes_[node].disk.hard_state.is_damaged; }
  bool is_quarantined(int node) const { return nodes_[node].disk.hard_state.is_quarantined; }
  void set_link_blocked(int from, int to, bool is_blocked);
  void isolate_node(int node);
  void heal_links() { blocked_links_.clear(); }
  void report_liveness(int observer, int subject, bool is_down);
  void broadcast_liveness(int subject, bool is_down);

  Duration network_delay = 100us;
  Duration network_jitter{};  // Reorders messages.
  Duration sync_delay = 1ms;
  uint64_t loss_percent = 0;
  uint64_t duplicate_percent = 0;
  bool confirms_configurations = true;  // Only those with several members.
  std::function<void(const Message&)> observe_message = [](const Message&) {};

 private:
  struct PendingRead {
    uint64_t round = 0;
    Index read_index = 0;
    Index committed_index = 0;
  };

  struct Node final : Environment {
    MonotonicTime get_time() const override { return group->now_; }
    uint64_t generate_random() override { return group->random_(); }
    bool is_node_down(NodeId node) override { return down_nodes.contains(node); }
    Candidacy get_candidacy() const override { return candidacy; }

    TestGroup* group = nullptr;
    Peer self;
    bool is_running = true;
    Candidacy candidacy = Candidacy::Normal;
    uint64_t crash_count = 0;
    uint64_t raft_generation = 0;
    std::unique_ptr<Raft> raft;
    PersistentState disk;
    PersistentState disk_copy;
    MonotonicTime sync_end_time;
    std::set<NodeId> down_nodes;
    std::vector<PendingRead> reads;
    Index checked_index = 0;
  };

  void open_replica(int node);
  void write_output(int node, const Output& output);
  void transmit_message(const Message& message);
  void deliver_message(const Message& message);
  void send_snapshot(int node, Peer target);
  bool install_snapshot(Peer target, PersistentState snapshot);
  void check_safety(int node);

  std::mt19937_64 random_;
  MonotonicTime now_;
  std::vector<Node> nodes_;
  Configuration initial_configuration_;
  std::multimap<MonotonicTime, std::function<void()>> events_;
  std::set<std::pair<int, int>> blocked_links_;
  std::map<Index, Entry> committed_;
  std::map<Term, Peer> leaders_;
  bool is_divergence_allowed_ = false;
  size_t proposal_count_ = 0;
  size_t confirmed_read_count_ = 0;
  size_t snapshot_request_count_ = 0;
};

}  // namespace hivegraph::raft
