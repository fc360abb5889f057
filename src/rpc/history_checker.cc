#include "rpc/history_checker.h"

namespace hivegraph::rpc {
namespace {

using enum HistoryVerdict;

// How long a starting node seeks its own majority before it yields to a peer that has none. Its
// replicas wait longer for that peer, so they do not vote meanwhile.
constexpr Duration confirmation_timeout = 2s;

uint16_t make_incarnation_tag(uint64_t incarnation) {
  return static_cast<uint16_t>(incarnation | 1);
}

struct Party {
  HistoryVerdict verdict;  // On the other party's record of it.
  bool is_confirmed;
  bool is_copy;
  bool is_generation_unseen = false;  // By the other party.
};

bool is_refused_as_fork(Party suspect, Party judge) {
  if (suspect.is_confirmed || judge.verdict < UnknownEarlierProcess) return false;
  if (suspect.verdict != Consistent) return true;
  // An intact node remembers unknown processes too, if a majority of its peers has been restored.
  return judge.verdict == UnknownProcess && judge.is_confirmed && !judge.is_copy &&
         (suspect.is_copy || suspect.is_generation_unseen);
}

}  // namespace

HistoryChecker::HistoryChecker(LocalNode& local)
    : local_(local),
      confirmation_deadline_(local.get_control_reactor().get_time() + confirmation_timeout),
      known_peers_(local.get_options().shard_peers.begin(), local.get_options().shard_peers.end()) {
  if (!known_peers_.empty()) return;
  for (const PeerRecord& record : local.get_options().peer_records)
    known_peers_.insert(record.node);
  known_peers_.erase(local.get_options().node);
}

bool HistoryChecker::is_starting() const {
  return local_.get_control_reactor().get_time() < confirmation_deadline_;
}

// Some of the peers that an old store knows may no longer exist.
bool HistoryChecker::is_outvoted() const {
  return is_majority(refusing_peers_.size()) ||
         (!is_starting() && refusing_peers_.size() > agreeing_peers_.size() + 1);
}

HistoryReport HistoryChecker::create_report(NodeId peer) const {
  const auto entry = assessments_.find(peer);
  const Assessment assessment = entry == assessments_.end() ? Assessment{} : entry->second;
  return {.verdict = assessment.verdict,
          .is_sender_unconfirmed = !is_confirmed(),
          .has_receiver_moved = assessment.has_peer_moved,
          .is_sender_copy = local_.get_options().is_store_copy,
          .is_receiver_removed = local_.get_options().is_removed(peer),
          .incarnation_tag = make_incarnation_tag(assessment.incarnation)};
}

uint32_t HistoryChecker::get_recovery_level(NodeId peer) const {
  const auto entry = assessments_.find(peer);
  return entry == assessments_.end() ? 0 : entry->second.recovery_level;
}

HistoryVerdict HistoryChecker::judge_record(const PeerRecord& remembered) const {
  const TransportOptions& options = local_.get_options();
  const bool is_void = remembered.generation < options.generation;
  const auto judge_position = [&](uint64_t end_position) {
    if (remembered.log_position <= end_position) return Consistent;
    return is_void ? LostEarlierPosition : LostPosition;
  };
  // A virtual machine that was reverted together with its memory keeps its incarnation.
  if (remembered.incarnation == local_.get_incarnation()) {
    return judge_position(local_.get_log_progress().durable_position);
  }
  PeerRecord next_start{.log_position = local_.get_start_position(),
                        .generation = options.generation};
  for (const PeerRecord& start : options.earlier_starts) {
    if (start.incarnation == remembered.incarnation) return judge_position(next_start.log_position);
    next_start = start;
  }
  // Every run of a node without replicas has position 0, so that position orders no runs.
  const bool is_unknown_empty_run = remembered.incarnation != 0 && remembered.log_position == 0 &&
                                    !options.earlier_starts.empty() &&
                                    !next_start.is_newer_than(remembered);
  if (!remembered.is_newer_than(next_start) && !is_unknown_empty_run) {
    return Consistent;  // It precedes the recorded starts.
  }
  if (options.earlier_starts.empty() && remembered.generation == options.generation) {
    return LostPosition;
  }
  // A restored store has forgotten its node's starts, up to the newest that a peer has named since.
  if (is_void && !remembered.is_newer_than(local_.get_peer_record(options.node))) {
    return LostEarlierPosition;
  }
  return is_void ? UnknownEarlierProcess : UnknownProcess;
}

HistoryVerdict HistoryChecker::get_remote_verdict(const Hello& remote) const {
  const uint16_t tag = remote.history.incarnation_tag;
  const bool is_about_this_process =
      tag == 0 || tag == make_incarnation_tag(local_.get_incarnation());
  return is_about_this_process ? remote.history.verdict : Pending;
}

// Whether this store is a new copy of one that had written in a generation after the remembered
// one.
bool HistoryChecker::is_copy_of_unseen_run(const PeerRecord& remembered) const {
  const TransportOptions& options = local_.get_options();
  const auto has_written_unseen = [&](const PeerRecord& start) {
    return start.generation > remembered.generation &&
           start.log_position < local_.get_start_position();
  };
  return std::ranges::any_of(options.earlier_starts, has_written_unseen) &&
         local_.get_options().is_store_copy;
}

bool HistoryChecker::is_generation_unseen(const Hello& remote) const {
  const TransportOptions& options = local_.get_options();
  return remote.history.is_receiver_removed ||
         (remote.receiver.node == options.node && remote.receiver.generation < options.generation);
}

HistoryDecision HistoryChecker::count_refusal(const Hello& remote) {
  refusing_peers_.insert(remote.node);
  return !remote.history.is_sender_unconfirmed && is_outvoted() ? HistoryDecision::LocalStoreIsFork
                                                                : HistoryDecision::Refuse;
}

// A fork has no record of a node that its test lacked or replaced, or that joined after the copy.
std::optional<HistoryDecision> HistoryChecker::check_one_sided_evidence(const Hello& remote) {
  const TransportOptions& options = local_.get_options();
  if (is_confirmed() || remote.receiver.node != options.node ||
      judge_record(remote.receiver) == Consistent) {
    return std::nullopt;
  }
  if (is_copy_of_unseen_run(remote.receiver)) {
    if (!remote.history.is_sender_unconfirmed) return count_refusal(remote);
    if (is_starting()) return HistoryDecision::AwaitVerdict;
  }
  // The known peers decide first.
  if (known_peers_.contains(remote.node)) return std::nullopt;
  if (is_starting()) return HistoryDecision::AwaitVerdict;
  if (options.is_removed(remote.node)) return HistoryDecision::Refuse;
  if (!refusing_peers_.empty()) return count_refusal(remote);
  return std::nullopt;
}

// A recovery supersedes even a serving majority. Invariant: a node brings one from an earlier run
// to such a majority only on the store that the majority knows, or with a majority of its own.
std::optional<HistoryDecision> HistoryChecker::check_unknown_recovery(const Hello& remote) {
  const TransportOptions& options = local_.get_options();
  const uint32_t level = options.get_initial_recovery_level();
  // A peer with a later recovery reports whether it knows this one only after it has seen a hello.
  const bool is_level_pending =
      level > 1 && remote.recovery_level > level && get_remote_verdict(remote) == Pending;
  if (remote.recovery_level == 0 || (remote.recovery_level >= level && !is_level_pending) ||
      remote.receiver.node != options.node) {
    return std::nullopt;
  }
  // Two new copies from one restore test accept each other.
  const bool is_new_copy =
      is_copy_of_unseen_run(remote.receiver) && (is_starting() || !refusing_peers_.empty());
  if (is_confirmed() && !agreeing_peers_.empty() && !is_new_copy) return std::nullopt;
  const bool is_known_store =
      !is_generation_unseen(remote) && judge_record(remote.receiver) == Consistent;
  if (is_known_store && remote.receiver.incarnation != 0) return std::nullopt;
  if (is_level_pending) return HistoryDecision::AwaitVerdict;
  if (!is_known_store && !remote.history.is_sender_unconfirmed) refusing_peers_.insert(remote.node);
  if (is_starting()) {
    options.on_store_disputed();
    return HistoryDecision::AwaitVerdict;
  }
  // A lost node that returns without a majority must learn of the recovery.
  if (refusing_peers_.empty()) {
    if (is_copy_of_unseen_run(remote.receiver)) return HistoryDecision::Refuse;
    return std::nullopt;
  }
  const HistoryDecision decision = count_refusal(remote);
  if (decision == HistoryDecision::Refuse || refusing_peers_.size() < 2)
    return HistoryDecision::Refuse;
  // Otherwise the store can also be the survivor of a real recovery.
  return options.is_store_copy || remote.history.is_receiver_removed
             ? decision
             : HistoryDecision::LocalRecoveryIsRefused;
}

// Its record proves nothing against the local store, but can reveal that the peer is a fork.
HistoryDecision HistoryChecker::check_removed_peer(const Hello& remote, Assessment& assessment) {
  const Party peer{.verdict = Consistent,
                   .is_confirmed = !remote.history.is_sender_unconfirmed,
                   .is_generation_unseen = true};
  if (is_refused_as_fork(
          peer, {assessment.verdict, is_confirmed(), local_.get_options().is_store_copy})) {
    return HistoryDecision::Refuse;
  }
  assessment.verdict = Consistent;
  return check_one_sided_evidence(remote).value_or(HistoryDecision::Accept);
}

HistoryDecision HistoryChecker::check_hello(const Hello& remote, bool has_peer_moved) {
  using enum HistoryDecision;
  const TransportOptions& options = local_.get_options();
  Assessment& assessment = assessments_[remote.node];
  if (assessment.incarnation != remote.incarnation || assessment.verdict == DuplicateProcess) {
    assessment = {.incarnation = remote.incarnation};
  }
  assessment.has_peer_moved = has_peer_moved;
  assessment.recovery_level = remote.recovery_level;
  if (remote.receiver.node == options.node) {
    // The peer can replace its record before it has received this verdict.
    const HistoryVerdict verdict = judge_record(remote.receiver);
    if (assessment.verdict == Pending || verdict > assessment.verdict) assessment.verdict = verdict;
  }
  if (get_remote_verdict(remote) != DuplicateProcess) {
    if (const auto decision = check_unknown_recovery(remote)) return *decision;
  }
  if (options.is_removed(remote.node)) return check_removed_peer(remote, assessment);

  const Party self{assessment.verdict, is_confirmed(), options.is_store_copy,
                   is_generation_unseen(remote)};
  const Party peer{get_remote_verdict(remote), !remote.history.is_sender_unconfirmed,
                   remote.history.is_sender_copy != 0,
                   remote.generation > local_.get_peer_record(remote.node).generation};
  if (peer.verdict == DuplicateProcess) {
    return peer.is_confirmed && !self.is_confirmed ? LocalProcessIsDuplicate : AwaitVerdict;
  }
  if (self.verdict == Pending) return Accept;  // An identification carries no record.
  if (self.verdict == LostPosition) return LocalStoreIsOld;
  if (const auto decision = check_one_sided_evidence(remote)) return *decision;
  if (peer.verdict == Pending) return self.verdict == Consistent ? Accept : AwaitVerdict;
  if (is_refused_as_fork(self, peer)) return count_refusal(remote);
  refusing_peers_.erase(remote.node);
  if (is_refused_as_fork(peer, self)) return Refuse;
  if (self.verdict == UnknownProcess) {
    if (!is_starting() || self.is_copy || peer.is_confirmed) return LocalStoreIsOld;
    // The other nodes can still find that the peer is a fork.
    options.on_store_disputed();
    return AwaitVerdict;
  }
  if (self.verdict != Consistent && remote.receiver.node == options.node) {
    local_.update_peer_record(remote.receiver);
  }
  assessment.verdict = Consistent;
  return Accept;
}

OldStoreEvidence HistoryChecker::describe_evidence(const Hello& remote) const {
  return {.remembered_generation = remote.receiver.generation,
          .is_process_unknown = assessments_.at(remote.node).verdict == UnknownProcess,
          .has_node_moved = remote.history.has_receiver_moved != 0};
}

void HistoryChecker::record_duplicate(const Hello& duplicate) {
  assessments_[duplicate.node] = {duplicate.incarnation, DuplicateProcess};
}

void HistoryChecker::record_agreement(NodeId peer) {
  if (!is_confirmed() && known_peers_.contains(peer)) agreeing_peers_.insert(peer);
}

}  // namespace hivegraph::rpc
