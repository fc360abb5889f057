#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "kv/replica/request_queue.h"
#include "kv/replica/store_context.h"
#include "slices/shard_rows.h"

namespace hivegraph::kv {

class Leader;
class Replica;

// Confirms a leader's reads without a read round of its group. See journal/read-protocol.md.
//
// A follower that confirms a leader's term in a read round also reports its vote epoch, and becomes
// a witness if the two are a quorum. If anybody observes that epoch after a read began, the witness
// had not left the term by then, so no later leader had committed anything.
//
// The observer is usually the read's router, which names the epoch in the request and accepts the
// reply only once it has observed it. For other reads, this object probes a witness first.
class ReadConfirmer {
 public:
  // `on_unconfirmed` receives the accepted reads that need a read round or a redirect after all.
  ReadConfirmer(StoreContext& context, Callback<const ReceivedRequest&> on_unconfirmed);

  uint64_t get_vote_epoch() const { return vote_epoch_; }
  void advance_vote_epoch() { ++vote_epoch_; }

  // The follower on reactor `source` was in the term of `replica.get_leader()` at `vote_epoch`.
  void add_witness(Replica& replica, rpc::Address source, uint64_t vote_epoch);
  // Call it before the shard's Leader is destroyed, and before a new configuration is sent.
  void remove_witnesses(ShardId shard) { groups_.erase(shard); }

  // Returns false if the read needs a read round of its group, which also renews the witnesses.
  bool add_read(const ReceivedRequest& received);

 private:
  struct Group {
    Replica* replica = nullptr;
    Leader* leader = nullptr;
    const StateMachine* machine = nullptr;
    const slices::ShardRows* rows = nullptr;
    NodeId first_witness{};
    std::array<uint64_t, 2> witness_epochs{};
  };

  const Group* find_group(ShardId shard) const;
  bool has_witness(ShardId shard, uint64_t vote_epoch) const;
  bool hold_read(const ReceivedRequest& received);
  void release_read(std::string_view record, uint64_t vote_epoch);
  // Returns false unless `vote_epoch` is that of a witness.
  bool confirm_read(const ReceivedRequest& received, uint64_t vote_epoch);
  void execute_reads();

  StoreContext& context_;
  std::atomic<uint64_t>& vote_epoch_;
  const size_t max_held_size_bytes_;
  Callback<const ReceivedRequest&> on_unconfirmed_;
  EpochProber::ReleaseHandler on_released_;
  absl::flat_hash_map<ShardId, Group> groups_;
  RequestQueue confirmed_reads_;  // Of this iteration, so that their cache misses overlap.
};

}  // namespace hivegraph::kv
