#pragma once

#include <cstdint>
#include <vector>

#include "raft/term_history.h"

namespace hivegraph::raft {

// Each comment names the fields of Message that the kind uses.
enum class MessageKind : uint8_t {
  // `entries` follow `position`. `commit_index` is the leader's, `sequence` a generation.
  Append,
  // The log matches up to `position.index` and is synced up to `durable_index`. `commit_index` is
  // the follower's, `sequence` the last generation that it received.
  AppendAccepted,
  // `position` is the last one that can match, or zero if none can. Echoes `sequence`.
  AppendRejected,
  // `term` is the proposed term, `position` the last one, and `sequence` a random tie-breaker.
  PreVote,
  // `term` is the proposed term, `position` the last committed one, and `sequence` is nonzero if
  // the sender has committed nothing since its restart.
  PreVoteGranted,
  Vote,           // `position` is the last one.
  VoteGranted,    // `position` is the last committed one, and `sequence` the loss term.
  ConfirmRead,    // `sequence` is the read round.
  ReadConfirmed,  // Echoes `sequence`.
  // Asks the target of a leader transfer to campaign. `commit_index` is the leader's. `sequence` is
  // nonzero if a Candidacy::LastResort must accept.
  TimeoutNow,
  LeaderProbe,
  LeaderPresent,  // The sender is the receiver's leader in `term`.
  LeaderAbsent,   // The sender is not the receiver's leader.
  StaleTerm,      // Answers a message of an earlier term.
  // From a quarantined replica. `sequence` is a nonce, and `position` the last committed one.
  ReportRequest,
  // Echoes `sequence`. `position` is the vote floor that the sender's state requires.
  // The only entry has the sender's last position and its configuration. `relation` is that of its
  // log to the request's position, and `commit_index` its loss term.
  Report,
  DamageNotice,     // From a damaged replica, which an idle leader would otherwise never probe.
  TransferRefused,  // Answers a TimeoutNow; see Candidacy.
};

// base/codec.h serializes it. Messages can be lost, duplicated and reordered, but one that was sent
// to a process must not be delivered to a later process.
struct Message {
  MessageKind kind = MessageKind::Append;
  bool is_quarantined = false;  // The sender's state.
  // Changes whenever the sender answers a new ReportRequest; zero until then.
  uint32_t report_token = 0;
  Peer from;
  Peer to;
  Term term = 0;
  Position position;
  Index commit_index = 0;
  Index durable_index = 0;
  uint64_t sequence = 0;
  std::vector<Entry> entries;
  LogRelation relation = LogRelation::Unknown;

  // Whether a node without the replica `to` must create an uninitialized one to answer.
  bool is_request() const {
    return kind == MessageKind::Append || kind == MessageKind::PreVote ||
           kind == MessageKind::Vote || kind == MessageKind::ConfirmRead ||
           kind == MessageKind::ReportRequest;
  }
};

}  // namespace hivegraph::raft
