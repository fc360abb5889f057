#pragma once

#include <absl/synchronization/mutex.h>

#include <algorithm>

#include "kv/node_store.h"
#include "kv/replica/effect_log.h"
#include "kv/replica/load_waiters.h"
#include "kv/replica/sender_table.h"
#include "kv/routing/protocol.h"
#include "raft/raft.h"
#include "runtime/core_scheduler.h"
#include "runtime/task.h"

namespace hivegraph::kv {

// What the reactors of a node share.
struct NodeResources {
  Runtime& runtime;
  storage::Engine& engine;
  storage::Log& log;
  const std::string& change_directory;
  const StoreOptions& options;
  Executor& load_executor;  // Cache misses.
  Executor& scan_executor;  // Scans that a client waits for.
  Executor& bulk_executor;  // Checksums and size measurements.
  VoteEpochs& vote_epochs;
  // The store is never started. It saves its committed entries' changes, and stops the runtime.
  bool is_offline = false;
  // Shared by the jobs of all commit executors. A rewrite of the record copies locks it
  // exclusively.
  std::shared_ptr<absl::Mutex> commit_mutex = std::make_shared<absl::Mutex>();
};

// The lifecycle of one reactor's store, in order.
enum class StorePhase : uint8_t {
  ReplayingControlEntries,  // Logged splits, merges and configurations. Messages are dropped.
  ReplayingCommands,        // Replicas take part in Raft while the ReplayScheduler finishes.
  Running,
};

// What the parts of one reactor's store share.
struct StoreContext : NodeResources {
  Reactor& reactor;
  rpc::Endpoint& endpoint;
  Router& router;
  storage::Cache& cache;
  LoadWaiters& load_waiters;
  // Has one thread, so that this reactor's engine batches commit in the order of submission.
  Executor& commit_executor;

  StoreStatistics statistics;
  SenderTable senders;
  EffectLog effect_log;
  bool has_disk_pressure = false;  // As LogRetainer last measured it.
  Callback<> on_damaged_read;
  ValidateMembers validate_members;     // Optional.
  size_t unapplied_proposal_count = 0;  // The entries of all serving leaders.
  StorePhase phase = StorePhase::ReplayingControlEntries;
  size_t catch_up_limit_bytes = 0;  // Raises get_unapplied_limit_bytes() during the replay.
  bool is_log_too_long = false;     // Checkpointer sets it.
  bool is_replay_paused = false;    // While a checkpoint that began during the replay runs.
  // A batch may rely on all earlier ones, so none commits after a failure. Only the thread of
  // `commit_executor` uses this.
  mutable absl::Status commit_status;

  bool is_started() const { return phase != StorePhase::ReplayingControlEntries; }
  bool is_replaying() const { return phase != StorePhase::Running; }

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
  // The bound of each other queue of one replica.
  size_t get_queue_limit_bytes() const { return std::min(get_request_limit_bytes(), 2 * mebibyte); }
  // A follower withholds its acknowledgments while it has received more than it has applied by
  // this.
  size_t get_unapplied_limit_bytes() const {
    return std::max(get_queue_limit_bytes(), catch_up_limit_bytes);
  }
  // Dirty values cannot be evicted, so applying waits for a checkpoint before they fill the cache.
  bool is_cache_too_dirty() const;
  // Applying pauses meanwhile. Leaders then fill their queues and followers withhold their
  // acknowledgments, which stops the log's growth too.
  bool must_await_checkpoint() const { return is_log_too_long || is_cache_too_dirty(); }

  // Runs `job` on `executor`. If it fails, stops the node and never returns.
  Task<> run_storage_job(Executor& executor, absl::AnyInvocable<absl::Status()> job) const;
  // The same within the CPU share of `work_class`. Only a background executor pauses inside `job`.
  Task<> run_background_job(Executor& executor, WorkClass work_class,
                            absl::AnyInvocable<absl::Status()> job) const;
  // The same for a job that reads a replica's keys, but DataLoss does not stop the node. It is
  // returned after the damaged replicas have been marked. A job without a `work_class` never waits.
  Task<absl::Status> run_read_job(Executor& executor, std::optional<WorkClass> work_class,
                                  absl::AnyInvocable<absl::Status()> job);

  std::optional<Route> find_route(std::string_view key) const;
  void send_redirect(const Responder& responder, std::string_view key) const;
};

}  // namespace hivegraph::kv
