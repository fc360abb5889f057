// The key ranges that can have lost acknowledged writes. See journal/writes-before-repair.md.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "rpc/cluster_version.h"

namespace hivegraph::graph {

// Shards record their losses from this cluster version on.
inline constexpr rpc::ClusterVersion loss_record_version = 5;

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
};

// The latest loss of each key of one shard.
struct LossPage {
  std::vector<Loss> losses;
  std::string next_key;  // The end of the shard.
};

// Returns Repaired for a key without a loss.
inline LossPhase find_loss_phase(const std::vector<Loss>& losses, std::string_view key) {
  for (const Loss& loss : losses) {
    if (loss.range.contains(key)) return loss.phase;
  }
  return LossPhase::Repaired;
}

}  // namespace hivegraph::graph
