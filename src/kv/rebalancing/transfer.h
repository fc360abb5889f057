#pragma once

#include "kv/replica/replica_set.h"
#include "kv/replica/transfer_protocol.h"

namespace hivegraph::kv {

// A leader's attempt, within one term, to update one follower. See transfer_protocol.h.
struct Transfer {
  StoreContext& context;
  const ReplicaSet& replicas;
  Executor& read_executor;
  MonotonicTime& next_send_time;  // Shared by the transfers of a reactor.
  ReplicaName sender;
  raft::Term term;
  raft::Peer receiver;
  std::shared_ptr<RetainedLog> log;

  // Returns Cancelled if the transfer has become unnecessary.
  absl::StatusOr<Replica*> find_sender() const;
  // Waits for the reactor's rate limit, toward which `unpaced_bytes` do not count, and calls the
  // receiver unless find_sender() fails.
  Task<absl::StatusOr<std::string>> call_receiver(rpc::MessageType type, std::string_view request,
                                                  size_t unpaced_bytes = 0) const;
};

// The backlog of WorkClass::Snapshot on a reactor that leads shards. A move gets what requests
// leave. A repair is guaranteed about 7% of the core, because the survivors stay busier until it
// has ended, and so have the least to spare.
constexpr double get_snapshot_backlog(bool is_repair) { return is_repair ? 0.3 : 0; }

// What a snapshot of `replica` would send, apart from its state.
uint64_t estimate_snapshot_bytes(Replica& replica);

}  // namespace hivegraph::kv
