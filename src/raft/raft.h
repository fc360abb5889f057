#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "raft/message.h"
#include "raft/types.h"

namespace hivegraph::raft {

// The inputs that all groups of a reactor share.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual MonotonicTime get_time() const = 0;
  virtual uint64_t generate_random() = 0;
  virtual bool is_node_down(NodeId node) = 0;
};

// What the caller must do after a series of inputs.
struct Output {
  // Nonzero if the hard state or the log changed. The caller writes get_hard_state() and `entries`
  // atomically, after earlier writes, and calls on_persisted() once they are durable.
  uint64_t write_sequence = 0;
  std::vector<Entry> entries;  // They replace the stored entries from their first index on.
  // To send at once. Messages that depend on a write appear after its on_persisted().
  std::vector<Message> messages;
  // Followers that need a snapshot. The caller answers each with on_snapshot_finished().
  std::vector<Peer> snapshot_requests;
};

// One replica's consensus state machine. It performs no I/O and is not thread-safe.
//
// There are no ticks or heartbeats: an idle group with a leader has no deadline. Failures are
// reported through on_node_down(), or found by timeouts while work is pending. A voter without a
// leader campaigns by itself, with pre-vote. Configurations take effect when they are appended.
class Raft {
 public:
  Raft(Environment& environment, Peer self, PersistentState state);

  // Inputs. After any non-const call, the caller eventually calls take_output().
  void receive_message(Message message);
  void on_persisted(uint64_t write_sequence);
  void on_node_down(NodeId node);
  void on_node_up(NodeId node);
  void on_deadline();  // Harmless before the deadline.

  Output take_output();
  // Valid after take_output(). MonotonicTime::max() if the replica is idle.
  MonotonicTime get_deadline() const;

  // A request needs a leader. A follower that has not heard from its leader recently probes it, and
  // campaigns if it does not answer as the leader. Cheap to call for each request.
  void ensure_leader();
  // Starts a pre-vote at once and repeats it at short intervals, for the preferred first leader of
  // a group. Other replicas leave it time to win before they campaign.
  void campaign();

  // For a leader with no transfer in progress. Returns the entry's index.
  Index propose(std::shared_ptr<const std::string> payload);

  // For a leader. Each returns FailedPrecondition while is_configuration_changing().
  absl::Status add_learner(NodeId node);
  absl::Status remove_learner(NodeId node);
  // Makes `nodes`, all of them members, the voters through joint consensus, and leaves the joint
  // configuration unprompted. Other voters leave the group; a leader among them hands over first.
  absl::Status change_voters(const std::vector<NodeId>& nodes);
  // True if the configuration is joint or uncommitted, or no entry of this term is committed.
  bool is_configuration_changing() const;

  // For a leader. The attempt ends by itself if the target has not taken over within a timeout.
  absl::Status transfer_leadership(NodeId node);
  bool is_transferring_leadership() const;

  // For a leader: ReadIndex, section 6.4 of the Raft dissertation. Returns a round whose messages
  // leave with the next output. Once get_confirmed_read_round() reaches it, a majority has
  // confirmed this term since the call. Rounds are pipelined and never wait for a disk.
  uint64_t start_read_round();
  uint64_t get_confirmed_read_round() const;

  // For a leader. Sends the commit index now; otherwise it follows with the next entry or shortly.
  void broadcast_commit_index();
  // The caller knows that the local log's entry at `index` is committed.
  void advance_commit_index(Index index);

  // The leader's side of a snapshot. `index` is the position that the follower now holds durably,
  // or nullopt after a failure, which leads to a new request after a delay.
  void on_snapshot_finished(ReplicaId replica, std::optional<Index> index);
  // Whether the log or the state machine already includes the committed position.
  bool contains_position(Position position) const;
  // A follower installs a snapshot by constructing a new Raft from it and from get_hard_state().

  // Discards the entries up to `index`, which the caller has applied, from memory.
  void compact_log(Index index);
  // Returns the state to restart from if the state machine includes `applied_index`.
  PersistentState export_state(Index applied_index) const;

  // `index` must be in (get_base_index(), get_last_index()].
  const Entry& get_entry(Index index) const;
  Index get_base_index() const;
  Index get_last_index() const;
  Index get_commit_index() const;
  size_t get_log_size_bytes() const;  // Memory of the retained entries, with overhead.

  const HardState& get_hard_state() const;
  const Configuration& get_configuration() const;  // The last one appended.
  bool is_leader() const;
  NodeId get_leader_node() const;  // Zero if unknown.
  // For a leader: the index of its term's first entry, and the last index durable on a member.
  Index get_term_start_index() const;
  Index get_match_index(ReplicaId replica) const;
};

}  // namespace hivegraph::raft
