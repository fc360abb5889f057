#include "kv/node_store.h"

#include <absl/container/btree_set.h>

#include "kv/offline_replay.h"
#include "kv/reactor_store.h"
#include "kv/replica/forced_recovery.h"

namespace hivegraph::kv {
namespace {

class RecoveredNodeStore final : public NodeStore {
 public:
  RecoveredNodeStore(Runtime& runtime, std::unique_ptr<slices::SliceDirectory> directory,
                     std::unique_ptr<storage::Log> log, StoreOptions options,
                     RecoveredState recovered)
      : runtime_(runtime),
        directory_(std::move(directory)),
        log_(std::move(log)),
        options_(std::move(options)),
        recovered_(std::move(recovered)) {
    for (const auto& [shard, stored] : recovered_.replicas) summarize_record(stored.record);
  }

  storage::Log& get_log() override { return *log_; }
  slices::SliceDirectory& get_slice_directory() override { return *directory_; }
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
    const NodeResources resources{runtime_,
                                  *directory_,
                                  *log_,
                                  options_,
                                  runtime_.create_executor("scan", reactor_count, Foreground),
                                  vote_epochs_};
    std::vector<RecoveredState> shares =
        distribute_replicas(std::exchange(recovered_, {}), reactor_count);
    for (size_t index = 0; index < reactor_count; ++index) {
      stores_.push_back(std::make_unique<ReactorStore>(
          resources, runtime_.get_reactor(index), *endpoints[index], std::move(shares[index])));
    }
    return absl::OkStatus();
  }

 private:
  void summarize_record(const ReplicaRecord& record) {
    recovered_time_ = std::max(recovered_time_, get_max_cluster_time(record));
    for (const raft::Member& member : record.raft.configuration.members) {
      if (member.peer.replica != record.name.replica) recovered_peers_.insert(member.peer.node);
    }
  }

  absl::Status quarantine_replicas() {
    recovered_.reactor_state.is_store_copy = true;
    // These descriptors were current after an earlier restore only.
    recovered_.reactor_state.ancestors.clear();
    for (auto& [shard, stored] : recovered_.replicas) {
      stored.record.raft.hard_state.is_quarantined = true;
    }
    return write_checkpoints(*directory_, recovered_, runtime_.get_reactor_count());
  }

  Runtime& runtime_;
  std::unique_ptr<slices::SliceDirectory> directory_;
  std::unique_ptr<storage::Log> log_;
  const StoreOptions options_;
  RecoveredState recovered_;  // Until the stores are created.
  VoteEpochs vote_epochs_ = VoteEpochs(runtime_.get_reactor_count());
  ClusterTime recovered_time_;
  absl::btree_set<NodeId> recovered_peers_;
  std::vector<std::unique_ptr<ReactorStore>> stores_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<NodeStore>> open_node_store(Runtime& runtime,
                                                           const std::string& slice_directory,
                                                           const storage::LogOptions& log_options,
                                                           StoreOptions options) {
  std::unique_ptr<slices::SliceDirectory> directory;
  RecoveredState recovered;
  const auto open_directory = [&] {
    slices::SliceDirectoryOptions directory_options =
        create_directory_options(slice_directory, options);
    directory_options.commit_record_path = log_options.directory + "/MANIFEST_VERSIONS";
    ASSIGN_OR_RETURN(directory, slices::SliceDirectory::open(runtime, directory_options));
    ASSIGN_OR_RETURN(recovered, read_checkpoints(*directory, runtime.get_reactor_count()));
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(open_directory());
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
    directory.reset();
    RETURN_IF_ERROR(
        replay_log_offline(runtime.get_file_system(), slice_directory, log_options, options));
    RETURN_IF_ERROR(open_directory());
    max_log_size_bytes = SIZE_MAX;
    log = storage::open_log(runtime, log_options, replay);
  }
  RETURN_IF_ERROR(log.status());
  return std::make_unique<RecoveredNodeStore>(runtime, std::move(directory), *std::move(log),
                                              std::move(options), std::move(recovered));
}

}  // namespace hivegraph::kv
