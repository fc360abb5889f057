#pragma once

#include <algorithm>

#include "kv/replica/apply_batch.h"
#include "kv/replica/sender_table.h"
#include "kv/routing/protocol.h"
#include "kv/routing/router.h"
#include "kv/shard_admin.h"
#include "kv/store_options.h"
#include "kv/store_statistics.h"
#include "raft/raft.h"
#include "runtime/core_scheduler.h"
#include "runtime/task.h"
#include "storage/log.h"

namespace hivegraph::kv {

// What the reactors of a node share.
struct NodeResources {
  Runtime& runtime;
  slices::SliceDirectory& directory;
  storage::Log& log;
  const StoreOptions& options;
  Executor& scan_executor;  // Blocking jobs that a client or an operator waits for.
  VoteEpochs& vote_epochs;
  // The store is never started. It saves its committed entries' changes, and stops the runtime.
  bool is_offline = false;
};

// The lifecycle of one reactor's store, in order.
enum class StorePhase : uint8_t {
  Replaying,  // The replicas apply the committed entries of the log. Messages are dropped.
  Running,
};

// What the parts of one reactor's store share.
struct StoreContext : NodeResources {
  Reactor& reactor;
  rpc::Endpoint& endpoint;
  Router& router;
  // Only ReplicaSet and Replica add, remove, split and merge its shards.
  slices::SliceStore& slice_store;

  StoreStatistics statistics;
  SenderTable senders;
  bool has_disk_pressure = false;       // As LogRetainer last measured it.
  ValidateMembers validate_members;     // Optional.
  size_t unapplied_proposal_count = 0;  // The entries of all serving leaders.
  ApplyBatchLimits apply_batch_limits;  // ReplicaScheduler sets them.
  StorePhase phase = StorePhase::Replaying;
  // Checkpointer sets it while checkpoints or rewrites lag. Leaders then fill their queues and
  // followers withhold their acknowledgments, which stops the growth of the log and of the deltas.
  bool is_apply_paused = false;

  bool is_started() const { return phase == StorePhase::Running; }

  NodeId get_node() const { return endpoint.get_local_address().node; }
  size_t get_reactor_share(size_t node_total) const {
    return node_total / runtime.get_reactor_count();
  }
  // The bound of each queue of requests of one leader. The maximum holds one request from each of
  // tens of thousands of connections.
  size_t get_request_limit_bytes() const {
    return std::clamp(get_reactor_share(options.raft_log_size_bytes) / 8, 128 * kibibyte,
                      8 * mebibyte);
  }
  // The bound of each other queue of one replica. A follower withholds its acknowledgments while it
  // has received more than it has applied by this.
  size_t get_queue_limit_bytes() const { return std::min(get_request_limit_bytes(), 2 * mebibyte); }

  // Runs `job` on `executor`. If it fails, stops the node and never returns.
  Task<> run_storage_job(Executor& executor, absl::AnyInvocable<absl::Status()> job) const;
  // The same within the CPU share of `work_class`. Only a background executor pauses inside `job`.
  Task<> run_background_job(Executor& executor, WorkClass work_class,
                            absl::AnyInvocable<absl::Status()> job) const;

  std::optional<Route> find_route(std::string_view key) const;
  void send_redirect(const Responder& responder, std::string_view key) const;
};

}  // namespace hivegraph::kv
