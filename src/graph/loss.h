// The key ranges that can have lost acknowledged writes. See journal/writes-before-repair.md.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/key_range.h"
#include "rpc/cluster_version.h"

namespace hivegraph::graph {

// Shards record their losses from this cluster version on.
inline constexpr rpc::ClusterVersion loss_record_version = 5;
// Tombstones have versions, and adds that follow them leave records, from this version on.
inline constexpr rpc::ClusterVersion add_record_version = 6;

// A loss passes through these in order.
enum class LossPhase : uint8_t {
  Unrepaired,  // The copies of an edge can disagree. Each removal leaves a tombstone.
  Cleaning,    // Every edge has been repaired. Tombstones remain, and have no effect.
  Repaired,
};

struct Loss {
  KeyRange range;
  uint64_t id = 0;  // Random. The parts of a split range share it.
  LossPhase phase = LossPhase::Unrepaired;
  // Only kv::Shard::has_presumed_loss() suggests it, which proves no reverse link stale.
  bool is_presumed = false;
  // The loss with `id` is of another range. This one is intact, and stores tombstones in case it
  // loses writes before the repair. Implies `is_presumed`, and must not affect a logged command.
  bool is_remote = false;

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
  // For a requested reverse link: removals up to this version do not apply to it. Zero if unknown.
  uint64_t add_version = 0;
};

// Returns the loss of `key` if it is in `phase`, and otherwise null.
inline const Loss* find_loss(const std::vector<Loss>& losses, std::string_view key,
                             LossPhase phase) {
  for (const Loss& loss : losses) {
    if (loss.phase == phase && loss.range.contains(key)) return &loss;
  }
  return nullptr;
}

// Returns an unrepaired loss that is not remote, or null.
inline const Loss* find_local_loss(const std::vector<Loss>& losses) {
  for (const Loss& loss : losses) {
    if (loss.phase == LossPhase::Unrepaired && !loss.is_remote) return &loss;
  }
  return nullptr;
}

}  // namespace hivegraph::graph
