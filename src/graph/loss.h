// The key ranges that can have lost acknowledged writes. See journal/refusal-until-repair.md.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/key_range.h"

namespace hivegraph::graph {

enum class LossPhase : uint8_t {
  // Store versions 5 and 6 wrote these two. A leader converts them first. See legacy_losses.h.
  LegacyUnrepaired,
  LegacyCleaning,
  Repaired,
  // Unrepaired, and from before the upgrade to store version 7. The range accepts writes.
  Inherited,
  // The range refuses writes, so the copies of its edges in other ranges stay what they were.
  Unrepaired,
};

struct Loss {
  KeyRange range;
  uint64_t id = 0;  // Random. The parts of a split range share it.
  LossPhase phase = LossPhase::Unrepaired;
  // The range has had an Inherited loss since its last repair. A removal that it accepted then can
  // have missed a link in another range.
  bool has_accepted_writes = false;
  // Only with the legacy phases: the loss with `id` is of another range, and this one is intact.
  bool is_legacy_remote = false;
  // The writes up to this version began before the loss was recorded, so the range can have
  // committed and lost them. It refuses only later ones. Versions follow cluster time, which has
  // reached the range from the other nodes by then. The earlier writes have had their intents since
  // before any repair began, so a repair reads their outcomes.
  uint64_t max_lost_version = 0;

  bool needs_repair() const { return phase > LossPhase::Repaired; }

  Loss copy_with_range(KeyRange other_range) const {
    Loss copy = *this;
    copy.range = std::move(other_range);
    return copy;
  }
};

// The latest loss of each key of one shard.
struct LossPage {
  std::vector<Loss> losses;
  std::string next_key;  // The end of the shard.
};

// Returns the loss of `key` if it is in `phase`, and otherwise null.
inline const Loss* find_loss(const std::vector<Loss>& losses, std::string_view key,
                             LossPhase phase) {
  for (const Loss& loss : losses) {
    if (loss.phase == phase && loss.range.contains(key)) return &loss;
  }
  return nullptr;
}

// What the losses of its range say about one copy of an edge.
enum class Integrity : uint8_t {
  Intact,   // The range has no unrepaired loss.
  Lost,     // It can have lost writes, and has refused all since.
  Unknown,  // See Loss::has_accepted_writes. No copy of the edge proves anything.
};

// Indexed by SectionKind: the index entry, the forward link and the reverse link.
using EdgeIntegrity = std::array<Integrity, 3>;

inline Integrity get_integrity(const std::vector<Loss>& losses, std::string_view key) {
  for (const Loss& loss : losses) {
    if (!loss.needs_repair() || !loss.range.contains(key)) continue;
    return loss.has_accepted_writes ? Integrity::Unknown : Integrity::Lost;
  }
  return Integrity::Intact;
}

// How a repair resolves the copies of an edge that have one time.
enum class RepairAction : uint8_t {
  // Like FollowIndex, but an absent index entry is first restored if the reverse link exists.
  Restore,
  FollowIndex,  // Writes the links if the index entry has the time, and otherwise removes them.
  Add,          // Writes every copy, if there is no index entry.
  Remove,       // Removes every copy, if the index entry has the time.
};

}  // namespace hivegraph::graph
