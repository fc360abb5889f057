// Compares what two nodes remember of each other with what their stores have been. If only one
// store lacks what the other node remembers, it is old. If both do, or if a new copy remembers
// processes that a working majority never ran, that node's store is a fork: it has run with copies
// of its peers. Invariant: a node that no majority accepts changes nothing on the nodes of one. See
// journal/restored-forks.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "rpc/handshake.h"

namespace hivegraph::rpc {

enum class HistoryDecision : uint8_t {
  Accept,
  AwaitVerdict,  // The next handshake can decide.
  Refuse,        // One of the two stores is a fork.
  LocalStoreIsOld,
  LocalStoreIsFork,
  LocalRecoveryIsRefused,  // Only the operator knows which history is the cluster's.
  LocalProcessIsDuplicate,
};

// Performs no I/O. Runs on the control reactor.
class HistoryChecker {
 public:
  explicit HistoryChecker(LocalNode& local);

  // For the next hello to `peer`.
  HistoryReport create_report(NodeId peer) const;
  // Returns that of the last hello from `peer`, or 0.
  uint32_t get_recovery_level(NodeId peer) const;
  // `has_peer_moved` tells that the peer is registered at another address than that of `remote`.
  HistoryDecision check_hello(const Hello& remote, bool has_peer_moved);
  // For a hello whose decision is LocalStoreIsOld.
  OldStoreEvidence describe_evidence(const Hello& remote) const;

  void record_duplicate(const Hello& duplicate);
  // Both nodes have accepted a session.
  void record_agreement(NodeId peer);

 private:
  struct Assessment {
    uint64_t incarnation = 0;
    HistoryVerdict verdict = HistoryVerdict::Pending;
    bool has_peer_moved = false;
    uint32_t recovery_level = 0;
  };

  HistoryVerdict judge_record(const PeerRecord& remembered) const;
  HistoryVerdict get_remote_verdict(const Hello& remote) const;
  bool is_majority(size_t node_count) const { return 2 * node_count > known_peers_.size() + 1; }
  bool is_confirmed() const { return is_majority(agreeing_peers_.size() + 1); }
  bool is_starting() const;
  bool is_outvoted() const;
  bool is_generation_unseen(const Hello& remote) const;
  bool is_copy_of_unseen_run(const PeerRecord& remembered) const;
  // Decides for a peer whose verdict cannot reveal a fork. Returns nullopt if nothing suggests one.
  std::optional<HistoryDecision> check_one_sided_evidence(const Hello& remote);
  // Likewise, for a store that would impose a forced recovery on the peer.
  std::optional<HistoryDecision> check_unknown_recovery(const Hello& remote);
  HistoryDecision check_removed_peer(const Hello& remote, Assessment& assessment);
  HistoryDecision count_refusal(const Hello& remote);

  LocalNode& local_;
  const MonotonicTime confirmation_deadline_;
  absl::btree_map<NodeId, Assessment> assessments_;
  absl::btree_set<NodeId> known_peers_;
  absl::btree_set<NodeId> agreeing_peers_;  // A subset of them.
  absl::btree_set<NodeId> refusing_peers_;
};

}  // namespace hivegraph::rpc
