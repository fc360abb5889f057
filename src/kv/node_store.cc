#include "kv/node_store.h"

#include <absl/container/btree_set.h>

#include "kv/offline_replay.h"
#include "kv/persistence/record_copies.h"
#include "kv/reactor_store.h"
#include "kv/replica/forced_recovery.h"

namespace hivegraph::kv {
namespace {

// Loads wait for the disk, so their threads outnumber the cores.
constexpr size_t load_threads_per_reactor = 4;

class RecoveredNodeStore final : public NodeStore {
 public:
  RecoveredNodeStore(Runtime& runtime, storage::Engine& engine, std::unique_ptr<storage::Log> log,
                     std::string change_directory, StoreOptions options, RecoveredState recovered)
      : runtime_(runtime),
        engine_(engine),
        log_(std::move(log)),
        change_directory_(std::move(change_directory)),
        options_(std::move(options)),
        recovered_(std::move(recovered)) {
    for (const auto& [shard, stored] : recovered_.replicas) summarize_record(stored.record);
  }

  storage::Log& get_log() override { return *log_; }
  ClusterTime get_recovered_time() const override { return recovered_time_; }
  std::vector<NodeId> get_recovered_peers() const override {
    return {recovered_peers_.begin(), recovered_peers_.end()};
  }
  const StoredReplica* find_recovered_replica(std::string_view key) const override {
    for (const auto& [shard, stored] : recovered_.replicas) {
      const std::optional<ShardState>& state = stored.record.state;
      if (state && state->descriptor.range.contains(key)) return &stored;
    }
    return nullptr;
  }
  Store& get_store(size_t reactor_index) override { return *stores_.at(reactor_index); }

  absl::Status create_stores(const std::vector<rpc::Endpoint*>& endpoints, bool is_copy) override {
    if (is_copy) RETURN_IF_ERROR(quarantine_replicas());
    using enum Runtime::JobPriority;
    const size_t reactor_count = runtime_.get_reactor_count();
    const NodeResources resources{
        runtime_,
        engine_,
        *log_,
        change_directory_,
        options_,
        runtime_.create_executor("load", load_threads_per_reactor * reactor_count, Foreground),
        runtime_.create_executor("scan", reactor_count, Foreground),
        runtime_.create_executor("bulk", reactor_count + 1, Background),
        vote_epochs_};

    RETURN_IF_ERROR(mark_presumed_losses());
    std::vector<RecoveredState> shares(reactor_count, {.tombstones = recovered_.tombstones,
                                                       .has_copy_flag = recovered_.has_copy_flag,
                                                       .ancestors = recovered_.ancestors});
    for (auto& [shard, stored] : recovered_.replicas) {
      RecoveredState& share = shares[get_reactor_index(stored.record.name.lane, reactor_count)];
      share.replicas.emplace(shard, std::move(stored));
      share.effect_items.insert(recovered_.effect_items.extract(shard));
    }
    for (size_t index = 0; index < reactor_count; ++index) {
      stores_.push_back(std::make_unique<ReactorStore>(
          resources, runtime_.get_reactor(index), *endpoints[index], std::move(shares[index])));
    }
    recovered_ = {};
    return absl::OkStatus();
  }

 private:
  absl::Status mark_presumed_losses() {
    if (!options_.presumes_losses_of_copy || !recovered_.has_copy_flag) return absl::OkStatus();
    LocalWrites writes;
    for (auto& [shard, stored] : recovered_.replicas) {
      if (!stored.record.state) continue;
      stored.record.state->has_presumed_loss = true;
      writes.put_replica(stored.record, absl::Cord(stored.machine_state));
    }
    return writes.commit(*engine_.create_batch());
  }

  void summarize_record(const ReplicaRecord& record) {
    recovered_time_ = std::max(recovered_time_, get_max_cluster_time(record));
    for (const raft::Member& member : record.raft.configuration.members) {
      if (member.peer.replica != record.name.replica) recovered_peers_.insert(member.peer.node);
    }
  }

  absl::Status quarantine_replicas() {
    LocalWrites writes;
    recovered_.has_copy_flag = true;
    writes.set_copy_flag();
    // These descriptors were current after an earlier restore only.
    for (const auto& entry : std::exchange(recovered_.ancestors, {})) {
      writes.remove_ancestor(entry.first);
    }
    for (auto& [shard, stored] : recovered_.replicas) {
      stored.record.raft.hard_state.is_quarantined = true;
      writes.put_replica(stored.record, absl::Cord(stored.machine_state));
    }
    return writes.commit(*engine_.create_batch());
  }

  Runtime& runtime_;
  storage::Engine& engine_;
  std::unique_ptr<storage::Log> log_;
  const std::string change_directory_;
  const StoreOptions options_;
  RecoveredState recovered_;  // Until the stores are created.
  VoteEpochs vote_epochs_ = VoteEpochs(runtime_.get_reactor_count());
  ClusterTime recovered_time_;
  absl::btree_set<NodeId> recovered_peers_;
  std::vector<std::unique_ptr<ReactorStore>> stores_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<NodeStore>> open_node_store(Runtime& runtime,
                                                           storage::Engine& engine,
                                                           const storage::LogOptions& log_options,
                                                           const std::string& change_directory,
                                                           StoreOptions options) {
  RETURN_IF_ERROR(
      ingest_change_files(runtime, engine, change_directory, options.cache_size_bytes / 2));
  ASSIGN_OR_RETURN(RecoveredState recovered, read_checkpoints(engine));
  if (!recovered.replicas.empty()) {
    const auto files = runtime.get_file_system().list_directory(log_options.directory);
    const auto is_segment = [](const std::string& name) { return name.ends_with(".segment"); };
    if (files.ok() ? std::ranges::none_of(*files, is_segment) : absl::IsNotFound(files.status())) {
      return absl::DataLossError(fmt::format("the log in {} is missing", log_options.directory));
    }
  }
  size_t max_log_size_bytes = options.max_recovered_log_bytes;
  const auto replay = [&](std::string_view record) {
    if (recovered.log_size_bytes > max_log_size_bytes) {
      return absl::OutOfRangeError("the log exceeds max_log_size_bytes");
    }
    return replay_log_record(record, recovered);
  };
  auto log = storage::open_log(runtime, log_options, replay);
  if (absl::IsOutOfRange(log.status())) {
    recovered = {};
    RETURN_IF_ERROR(replay_log_offline(runtime.get_file_system(), engine, log_options, options));
    ASSIGN_OR_RETURN(recovered, read_checkpoints(engine));
    max_log_size_bytes = SIZE_MAX;
    log = storage::open_log(runtime, log_options, replay);
  }
  RETURN_IF_ERROR(log.status());
  RETURN_IF_ERROR(restore_record_copies(engine));
  return std::make_unique<RecoveredNodeStore>(runtime, engine, *std::move(log), change_directory,
                                              std::move(options), std::move(recovered));
}

}  // namespace hivegraph::kv
