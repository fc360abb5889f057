// The replicated and persistent data of a Raft group. base/codec.h serializes all of it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "raft/payload.h"

namespace hivegraph::raft {

using Term = uint64_t;
using Index = uint64_t;

// Ordered by recency, as in section 5.4.1 of the Raft paper.
struct Position {
  Term term = 0;
  Index index = 0;

  auto operator<=>(const Position&) const = default;
};

// The base of a group that was just created, by a split or with the cluster.
inline constexpr Position initial_position{.term = 1, .index = 1};

struct Peer {
  ReplicaId replica{};
  NodeId node{};

  bool operator==(const Peer&) const = default;
};

enum class MemberRole : uint8_t {
  Voter,
  Learner,
  IncomingVoter,  // Votes only in the new half of a joint configuration.
  OutgoingVoter,  // Votes only in the old half, and leaves the group with it.
};

struct Member {
  Peer peer;
  MemberRole role = MemberRole::Voter;

  bool operator==(const Member&) const = default;
};

// Groups of this size keep their members' state inline, which saves cache misses.
inline constexpr size_t typical_member_count = 3;

struct Configuration {
  uint64_t version = 0;  // Rises with each change.
  absl::InlinedVector<Member, typical_member_count> members;
  ReplicaId last_replica_id{};  // The greatest ID that was ever a member.

  bool is_joint() const;
  // Return null if there is no such member. A node has at most one.
  const Member* find_member(NodeId node) const;
  const Member* find_member(ReplicaId replica) const;
  bool operator==(const Configuration&) const = default;
};

enum class EntryKind : uint8_t {
  Empty,          // Starts a term. It has no payload.
  Command,        // The payload is the caller's.
  Configuration,  // The payload is an encoded Configuration.
};

struct Entry {
  Position position;
  EntryKind kind = EntryKind::Empty;
  std::optional<Payload> payload;
};

struct HardState {
  Term term = 0;
  ReplicaId vote{};
  // The replica may have forgotten entries or votes. It counts toward no quorum until enough other
  // voters to intersect every majority have reported their term and last position.
  bool is_quarantined = false;
  // Covers the entries that the replica may have acknowledged and no longer holds. No candidate
  // with an older log gets its vote.
  Position vote_floor;
  // The state machine is unusable. The replica still votes, but neither leads nor accepts entries
  // until a snapshot has replaced it.
  bool is_damaged = false;
  // The replica is damaged because it has committed entries that its group's history lacks. The
  // caller must keep a copy of it.
  bool is_divergent = false;
  // If nonzero, the group has resumed from logs of at most this term that can lack committed
  // entries. Reports pass it to a majority, and votes to every later leader. Never decreases.
  Term loss_term = 0;

  bool operator==(const HardState&) const = default;
};

// Everything that a replica restarts from. With `base.index` zero it is uninitialized: it has no
// configuration, votes when asked, never campaigns, and needs a snapshot.
struct PersistentState {
  HardState hard_state;
  Position base;                      // The last entry that the state machine includes.
  Configuration configuration;        // As of `base`.
  std::vector<Entry> entries;         // Those after `base`.
  Index commit_index = 0;             // A lower bound.
  std::vector<Position> term_starts;  // Up to `base`; see TermHistory. May be empty.
};

}  // namespace hivegraph::raft
