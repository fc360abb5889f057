#pragma once

#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "graph/changes/change_messages.h"
#include "graph/reactor_context.h"

namespace hivegraph::graph {

class ShardChanges;

// Sends a shard's outbox to its partitions. It exists while the replica serves and records one
// generation, so the queues of the outbox stay the same once its first command has applied.
//
// Each cycle logs an Advance command, which raises the clock and trims what has been acknowledged,
// and then ships the applied state. A cycle of an idle shard ships only its resolved time.
class ChangeShipper {
 public:
  ChangeShipper(ShardChanges& changes, ReactorContext& context);

  // Call it when an Advance command has applied.
  void ship_queues();
  // Starts the next cycle now if the last one left the outbox empty or has been acknowledged.
  // Otherwise its reply does.
  void expedite_cycle();

 private:
  enum class Phase : uint8_t {
    Idle,
    Shipping,
    Acknowledged,  // The next Advance command trims the queue.
  };

  struct QueueState {
    Phase phase = Phase::Idle;
    uint64_t shipped_sequence = 0;
    MonotonicTime next_idle_shipment_time;
  };

  void run_cycle();
  void ship_queue(size_t index, uint64_t resolved_time_ms);
  void handle_reply(size_t index, bool has_backlog, const absl::StatusOr<std::string_view>& reply);

  ShardChanges& changes_;
  ReactorContext& context_;
  const uint64_t generation_;
  std::vector<QueueState> queues_;  // With the indexes of Outbox::queues.
  std::optional<kv::ProposalNumber> last_advance_;
  bool can_expedite_ = false;
  MonotonicTime next_idle_cycle_time_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::graph
