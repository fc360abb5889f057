#pragma once

#include <string>
#include <vector>

#include "base/lifetime.h"
#include "graph/shard/coordinator.h"

namespace hivegraph::graph {

// The leader's side of a shard's seals: grants them while a sub-partition is empty, and revokes
// them at their holders before the next write. It exists while its replica serves.
class Sealer {
 public:
  enum class SealStatus : uint8_t { Granted, Pending, Refused };

  Sealer(ShardState& state, ReactorContext& context, Coordinator& coordinator);

  // Whether `list` can be part of another sub-partition's gap. Nullopt while it loads.
  std::optional<bool> is_sealable(const SectionRows& list) const;

  // Call again after the next load or applied entry while the result is Pending.
  SealStatus request_seal(const SectionRows& list, std::string_view holder_key);

  // If `request` writes to a sealed list, returns true and passes it to the coordinator once the
  // seals are revoked, or earlier if that is slow.
  [[nodiscard]] bool hold_write(const kv::Request& request);

 private:
  enum class Phase : uint8_t { Idle, Revoking, Unsealing };

  struct HeldWrite {
    std::string payload;
    kv::Request request;  // Without its key and payload.
  };

  Phase get_phase() const;
  bool writes_sealed_list(const WriteCommand& command) const;
  void revoke_seals();
  void finish_revocation();
  void release_writes();
  void propose_command(CommandKind kind, std::string_view holder_key);

  ShardState& state_;
  ReactorContext& context_;
  Coordinator& coordinator_;
  Phase phase_ = Phase::Idle;
  absl::btree_set<std::string> proposed_holder_keys_;  // Since the last Unseal.
  MonotonicTime next_seal_time_;
  size_t pending_revocation_count_ = 0;
  bool has_failed_revocation_ = false;
  std::vector<HeldWrite> held_writes_;
  std::unique_ptr<Timer> release_timer_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::graph
