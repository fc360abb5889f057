#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/prefetch.h"
#include "base/status.h"
#include "raft/candidacy.h"
#include "raft/log.h"
#include "raft/message.h"
#include "raft/progress.h"
#include "raft/quarantine.h"
#include "raft/read_rounds.h"
#include "raft/timing.h"
#include "raft/types.h"

namespace hivegraph::raft {

// The inputs that all groups of a reactor share.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual MonotonicTime get_time() const = 0;
  virtual uint64_t generate_random() = 0;
  virtual bool is_node_down(NodeId node) = 0;
  virtual Candidacy get_candidacy() const { return Candidacy::Normal; }
  // Called before any replica leaves its term, and so before it can vote in a later one.
  virtual void on_term_ending() {}
};

// The followers that a read round asks at first.
enum class ReadTargets : uint8_t { Fastest, All };

// Sends `message` at once. The entries of an Append are `log_entries` instead of `message.entries`,
// so that they are copied only into the caller's send buffer. It must not change the Raft object.
using SendMessage = absl::FunctionRef<void(const Message& message, EntryRange log_entries)>;

// What the caller must do after a series of inputs.
struct Output {
  // Nonzero if the hard state or the log changed. The caller writes get_hard_state() and `entries`
  // atomically, after earlier writes, and calls on_persisted() once they are durable.
  uint64_t write_sequence = 0;
  EntryRange entries;  // They replace the stored entries from their first index on.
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
  // `state` must be durable. The caller calls take_output() afterwards, as for an input.
  Raft(Environment& environment, Peer self, PersistentState state);
  Raft(const Raft&) = delete;
  Raft& operator=(const Raft&) = delete;

  // Inputs. After any non-const call, the caller eventually calls take_output().
  // This one takes the payloads of `message`, and leaves it its buffer of entries for reuse.
  void receive_message(Message&& message);
  void on_persisted(uint64_t write_sequence);
  void on_node_down(NodeId node);
  void on_node_up(NodeId node);
  void on_deadline();  // Harmless before the deadline.

  // Messages that depend on a write are sent after its on_persisted().
  Output take_output(SendMessage send);
  // True only for a leader whose output is empty. It may omit take_output() until its last
  // deadline.
  bool is_waiting_leader() const;
  // Valid after take_output(). MonotonicTime::max() if the replica is idle. Can be in the past.
  MonotonicTime get_deadline() const;

  // A request needs a leader. A follower that has not heard from its leader recently probes it, and
  // campaigns if it does not answer as the leader. Cheap to call for each request.
  void ensure_leader();
  // Starts a pre-vote at once and repeats it at short intervals, for the preferred first leader of
  // a group. Other replicas leave it time to win before they campaign.
  void campaign();
  // Starts no pre-vote on a timeout within `delay`, so that a preferred replica can win.
  void postpone_election(Duration delay);
  // The state was read from a disk, which can have been rolled back without a trace. Until it has
  // committed a new entry of its leader's term, an election that needs this replica waits for the
  // other live voters.
  void mark_restarted();
  bool is_restarted() const { return commit_index_ < restart_end_index_; }
  // The caller knows that this quarantined replica has forgotten nothing.
  void end_quarantine();
  // See Quarantine. The caller of the second knows that the configuration is current.
  bool needs_confirmation() const { return quarantine_ && quarantine_->needs_confirmation(); }
  void confirm_configuration() { quarantine_->confirm_configuration(); }
  // Requires needs_confirmation().
  const Configuration& get_unconfirmed_configuration() const {
    return quarantine_->get_configuration();
  }
  // This replica votes only for a log that ends at or after the result.
  Position get_vote_threshold() const;
  // Sets HardState::is_damaged.
  void mark_damaged();
  // Also sets HardState::is_divergent, as does an Append that conflicts with a committed entry.
  void mark_divergent();

  // For a leader with no transfer in progress. Returns the entry's index.
  Index propose(Payload payload);

  // For a leader. Each returns FailedPrecondition while is_configuration_changing().
  absl::Status add_learner(NodeId node);
  absl::Status remove_learner(NodeId node);
  // Makes `nodes`, all of them members, the voters through joint consensus, and leaves the joint
  // configuration unprompted. Other voters leave the group; a leader among them hands over first,
  // to `successor` if that member is replicating.
  absl::Status change_voters(const std::vector<NodeId>& nodes, NodeId successor = {});
  // True if the configuration is joint or uncommitted, or no entry of this term is committed.
  bool is_configuration_changing() const;

  // For a leader. The attempt ends by itself if the target refuses, or has not taken over within a
  // timeout.
  absl::Status transfer_leadership(NodeId node);
  bool is_transferring_leadership() const { return leadership_.transfer_target != Peer{}; }
  // For a leader: whether `node` has refused a transfer within `transfer_refusal_duration`.
  bool has_refused_transfer(NodeId node) const;

  // For a leader: ReadIndex, section 6.4 of the Raft dissertation. Returns a round whose messages
  // leave with the next output. Once get_confirmed_read_round() reaches it, a majority has
  // confirmed this term since the call. Rounds are pipelined and never wait for a disk. The
  // caller abandons its unconfirmed rounds when the replica stops leading.
  uint64_t start_read_round(ReadTargets targets = ReadTargets::Fastest);
  uint64_t get_confirmed_read_round() const { return read_rounds_.get_confirmed_round(); }
  // Whether this replica and `peer` are a quorum of the last appended configuration.
  bool is_quorum_with(Peer peer) const { return is_quorum({self_, peer}); }

  // For a leader. Sends the commit index now; otherwise it follows with the next entry or shortly.
  void broadcast_commit_index();
  // The caller knows that the local log's entry at `index` is committed.
  void advance_commit_index(Index index);

  // The leader's side of a snapshot. `index` is the position that the follower now holds durably,
  // or nullopt after a failure, which leads to a new request after a delay.
  void on_snapshot_finished(ReplicaId replica, std::optional<Index> index);
  // Whether the log or the state machine already includes the committed position.
  bool contains_position(Position position) const { return log_.contains_position(position); }
  bool needs_snapshot(Position position) const {
    return hard_state_.is_damaged || !contains_position(position);
  }
  TermHistory get_committed_history() const { return log_.get_history_through(commit_index_); }
  // Whether the log of `history` lacks an entry that this replica knows to be committed.
  bool conflicts_with_history(const TermHistory& history) const;
  // Whether accepting `request` or a snapshot with `history` would discard a command that can be
  // committed, because the term that replaces it is unconfirmed. The caller must keep a copy.
  bool would_discard_unconfirmed_command(const Message& request) const;
  bool would_discard_unconfirmed_command(const TermHistory& history) const;
  // A follower installs a snapshot by constructing a new Raft from it and from this state.
  HardState get_hard_state_for_snapshot() const;

  // Discards the entries up to `index`, which the caller has applied, from memory.
  void compact_log(Index index);
  // Returns the state to restart from if the state machine includes `applied_index`.
  PersistentState export_state(Index applied_index) const;

  // `index` must be in (get_base_index(), get_last_index()]. Valid until the log changes.
  const Entry& get_entry(Index index) const { return log_.get_entry(index); }
  Index get_base_index() const { return log_.get_base().index; }
  Position get_base_position() const { return log_.get_base(); }
  Index get_last_index() const { return log_.get_last_index(); }
  Position get_last_position() const { return log_.get_last_position(); }
  Index get_commit_index() const { return commit_index_; }
  // Memory of the retained entries, with overhead.
  size_t get_log_size_bytes() const { return log_.get_size_bytes(); }

  const HardState& get_hard_state() const { return hard_state_; }
  // The last one appended.
  const Configuration& get_configuration() const { return log_.get_configuration(); }
  bool is_leader() const { return leader_ == self_; }
  NodeId get_leader_node() const { return leader_.node; }  // Zero if unknown.
  // For a leader: the index of its term's first entry, and the last index durable on a member.
  Index get_term_start_index() const { return leadership_.term_start_index; }
  Index get_match_index(ReplicaId replica) const;
  // For a leader: the part of a follower's match index that counts toward a quorum.
  Index get_counted_index(ReplicaId replica) const;

  // Start loading the state of a follower, the additional state of a leader, or an entry without
  // its payload into the CPU cache. Only the last reads this object. Its entry need not exist yet.
  void prefetch_common_state() const { prefetch_range(this, log_.get_common_state_end()); }
  void prefetch_leader_state() const {
    prefetch_range(log_.get_common_state_end(), &leadership_.preferred_successor);
  }
  void prefetch_entry(Index index) const { log_.prefetch_slot(index); }

 private:
  // The leader's state for one member.
  struct Follower {
    Member member;
    Progress progress;
    uint64_t confirmed_round = 0;
    bool is_read_target = true;  // It was among the first to confirm the last confirmed round.
    bool has_responded = false;  // Since the last successful quorum check.
  };

  using Followers = absl::InlinedVector<Follower, typical_member_count>;

  struct Leadership {
    // In the order of the configuration's members. The leader's own element is never sent to.
    Followers followers;
    Index term_start_index = 0;
    MonotonicTime busy_end_time;  // A proposal before this time closely follows the previous one.
    Duration commit_broadcast_delay = idle_commit_broadcast_delay;
    MonotonicTime commit_broadcast_deadline = no_deadline;
    MonotonicTime quorum_check_deadline = no_deadline;
    int failed_quorum_check_count = 0;
    Peer transfer_target;
    // Ends the transfer or, without a target, the pause after a failed one.
    MonotonicTime transfer_deadline = no_deadline;
    NodeId preferred_successor{};  // For the first attempt of an outgoing leader.
    bool is_timeout_now_sent = false;
    std::vector<std::pair<NodeId, MonotonicTime>> transfer_refusals;  // With their times.
  };

  // What a follower has received from the leader of the current term.
  struct AppendState {
    uint64_t generation = 0;
    Index accepted_index = 0;
    Index acknowledged_index = 0;
    bool is_response_due = false;
  };

  struct LeaderWatch {
    // The next probe if the leader is known, and otherwise the next pre-vote.
    MonotonicTime deadline = no_deadline;
    MonotonicTime contact_time;
    int probe_count = 0;
  };

  struct Election {
    MonotonicTime backoff_start;
    MonotonicTime earliest_time;
    uint64_t tie_breaker = 0;
    // Empty unless the replica is asking. A pre-vote for the next term leaves the votes of this
    // term valid, so an election that is delayed by a slow sync still succeeds.
    std::vector<Peer> pre_votes;
    std::vector<Peer> votes;
    std::vector<Peer> confirmed_pre_votes;  // Those of voters that are not is_restarted().
    MonotonicTime unanimity_deadline = no_deadline;
  };

  struct DeferredMessage {
    uint64_t write_sequence = 0;
    Message message;
  };

  // raft.cc
  bool check_term(const Message& message);
  void dispatch_message(Message& message);
  void advance_term(Term term);
  void mark_hard_state_changed() { hard_state_sequence_ = write_sequence_ + 1; }
  bool is_hard_state_durable() const { return persisted_sequence_ >= hard_state_sequence_; }
  bool has_unwritten_state() const;
  void fill_header(Peer destination, Message& message) const;
  void address_message(Peer destination, Message& message) const;
  // Queues the message for take_output(). The frequent kinds bypass that queue.
  void send_message(Peer destination, Message message);
  void send_queued_messages(SendMessage send);
  void send_when_durable(Peer destination, Message message);

  // raft_election.cc
  bool can_campaign() const;
  bool can_vote_for(Position last_position) const;
  bool is_quorum(const std::vector<Peer>& peers) const;
  Duration draw_duration(Duration limit);
  void schedule_election(Duration min_delay);
  void forget_leader();
  void start_failover();
  void on_election_deadline();
  void start_pre_vote();
  void start_election(bool is_unconfirmed);
  void request_votes(const Message& request);
  void handle_pre_vote(const Message& request);
  bool lacks_committed_position(const Message& grant) const;
  void count_pre_vote(Peer voter, bool is_voter_restarted);
  void handle_vote(const Message& request);
  void check_election_result();

  // raft_follower.cc
  void follow_leader(Peer leader);
  void record_leader_contact();
  void probe_leader();
  void handle_append(Message& request);
  bool conflicts_with_committed_entries(const Message& request) const;
  void reject_append(const Message& request);
  void handle_timeout_now(const Message& request);
  void flush_append_response(SendMessage send);

  // raft_leader.cc
  void become_leader();
  void step_down();
  Follower* find_follower(Peer peer);
  bool has_live_quorum() const;
  void answer_leader_probe(Peer sender);
  void handle_follower_response(const Message& response);
  void update_commit_index();
  void flush_leader_output(SendMessage send);
  void flush_appends(MonotonicTime now, SendMessage send);
  void on_leader_deadline(MonotonicTime now);
  void check_quorum();

  // raft_reads.cc
  Duration get_read_round_timeout() const;
  void send_read_round();
  void send_read_round_to_all();
  void update_confirmed_round();

  // raft_membership.cc
  bool is_configuration_committed() const;
  absl::Status check_stable_leadership() const;
  absl::Status check_configuration_changeable() const;
  void append_configuration(Configuration configuration);
  void update_followers();
  void leave_joint_configuration();
  void start_transfer(Peer target);
  void continue_transfer();
  bool is_transfer_mandatory();
  void handle_transfer_refusal(Peer sender);
  void on_transfer_deadline(MonotonicTime now);

  // raft_recovery.cc
  Position get_committed_position() const;
  bool is_replaced_without_confirmation(Position replacement) const;
  void answer_report_request(const Message& request);
  void observe_report_token(const Message& message);
  void continue_quarantine();
  void raise_loss_term(Term term);
  void send_due_damage_notices();

  // Every entry uses the members up to the middle of `log_`; see prefetch_common_state().
  Environment& environment_;
  Peer self_;
  Peer leader_;  // Zero if unknown.
  HardState hard_state_;
  Index commit_index_ = 0;

  std::vector<Message> queued_messages_;
  uint64_t write_sequence_ = 0;
  uint64_t persisted_sequence_ = 0;
  uint64_t hard_state_sequence_ = 0;  // The write that includes the current hard state.
  std::vector<DeferredMessage> deferred_messages_;

  AppendState append_state_;
  LeaderWatch leader_watch_;

  std::unique_ptr<Quarantine> quarantine_;  // Null unless quarantined and initialized.
  uint64_t quarantine_end_sequence_ = 0;    // The write that ends it, until that is durable.
  Index restart_end_index_ = 0;
  uint32_t report_token_ = 0;

  Log log_;

  // A leader also uses these.
  std::vector<Peer> snapshot_requests_;
  ReadRounds read_rounds_;
  Leadership leadership_;

  Election election_;
  MonotonicTime damage_notice_deadline_;
  std::map<ReplicaId, uint64_t> answered_nonces_;
  std::map<ReplicaId, uint32_t> observed_report_tokens_;
};

}  // namespace hivegraph::raft
