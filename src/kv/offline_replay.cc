#include "kv/offline_replay.h"

#include "base/logging.h"
#include "kv/reactor_store.h"
#include "kv/replica/log_record_format.h"
#include "rpc/offline_endpoint.h"
#include "storage/log/recovery.h"

namespace hivegraph::kv {
namespace {

// A store that has not started logs only effects, which are optional.
class ReadOnlyLog final : public storage::Log {
 public:
  explicit ReadOnlyLog(std::string directory) : directory_(std::move(directory)) {}

  void append(Reactor& /*reactor*/, std::string_view record, Callback<> /*on_durable*/) override {
    HIVEGRAPH_CHECK(EffectLog::is_effect_record(record), "an offline store logged a Raft write");
  }
  storage::LogPosition get_end_position() const override { return 0; }
  storage::LogPosition get_durable_position() const override { return 0; }
  void release(Reactor& /*reactor*/, storage::LogPosition /*position*/) override {}
  const std::string& get_directory() const override { return directory_; }
  absl::Status salvage_records(storage::ReplayFunction /*replay*/) const override {
    return absl::FailedPreconditionError("an offline store is no source of a recovery");
  }

 private:
  const std::string directory_;
};

class OfflineReplay {
 public:
  OfflineReplay(storage::Engine& engine, const storage::SegmentDirectory& directory,
                const StoreOptions& options)
      : engine_(engine), directory_(directory), options_(options) {}

  absl::Status replay_log() {
    RETURN_IF_ERROR(read_early_writes());
    RETURN_IF_ERROR(begin_step());
    RETURN_IF_ERROR(storage::recover_log(directory_, [this](std::string_view record) {
                      return add_record(record);
                    }).status());
    return finish_step();
  }

 private:
  // A replica can vote, or get a later ID, between the commit of the split that creates it and the
  // time at which this node applies that split. The step that applies it must know these writes.
  absl::Status read_early_writes() {
    ASSIGN_OR_RETURN(RecoveredState state, read_checkpoints(engine_));
    const auto select_write = [&](const LogRecord& write) {
      const ReplicaRecord& record = state.replicas[write.name.shard].record;
      if (record.state || !write.entries.empty() || write.log_sequence != record.log_sequence + 1) {
        return absl::OkStatus();
      }
      early_writes_.push_back(write);
      return replay_write(write, state);
    };
    return storage::recover_log(directory_,
                                [&](std::string_view record) {
                                  return EffectLog::is_effect_record(record)
                                             ? absl::OkStatus()
                                             : visit_log_records(record, select_write);
                                })
        .status();
  }

  absl::Status begin_step() {
    ASSIGN_OR_RETURN(state_, read_checkpoints(engine_));
    for (auto& [shard, stored] : std::exchange(unclaimed_replicas_, {})) {
      const auto saved = state_.replicas.find(shard);
      const bool is_claimed = saved != state_.replicas.end() && saved->second.record.state;
      if (!is_claimed && !state_.tombstones.covers(stored.record.name)) {
        state_.replicas[shard] = std::move(stored);
      }
    }
    for (LogRecord& write : std::exchange(early_writes_, {})) {
      RETURN_IF_ERROR(replay_write(std::move(write), state_));
    }
    return absl::OkStatus();
  }

  absl::Status add_record(std::string_view record) {
    RETURN_IF_ERROR(replay_log_record(record, state_));
    if (state_.log_size_bytes < options_.max_recovered_log_bytes / 3) return absl::OkStatus();
    RETURN_IF_ERROR(finish_step());
    return begin_step();
  }

  absl::Status finish_step() {
    if (!engine_.get_damaged_ranges().empty()) return absl::CancelledError("a table is damaged");
    for (const auto& [shard, stored] : state_.replicas) {
      if (!stored.record.state) unclaimed_replicas_.emplace(shard, stored);
    }
    ReadOnlyLog log(directory_.get_path());
    rpc::OfflineEndpoint endpoint;
    VoteEpochs vote_epochs(1);
    const std::string change_directory;  // Full checkpoints write no change file.
    return options_.run_temporary_runtime([&](Runtime& runtime) {
      Executor& executor = runtime.create_executor("load", 4, Runtime::JobPriority::Foreground);
      return std::make_shared<ReactorStore>(
          NodeResources{runtime, engine_, log, change_directory, options_, executor, executor,
                        executor, vote_epochs, /*is_offline=*/true},
          runtime.get_reactor(0), endpoint, std::exchange(state_, {}));
    });
  }

  storage::Engine& engine_;
  const storage::SegmentDirectory& directory_;
  const StoreOptions& options_;
  std::vector<LogRecord> early_writes_;
  RecoveredState state_;
  // The records without a state. No checkpoint saves them until a split has claimed them.
  absl::btree_map<ShardId, StoredReplica> unclaimed_replicas_;
};

}  // namespace

absl::Status replay_log_offline(FileSystem& file_system, storage::Engine& engine,
                                const storage::LogOptions& log_options, StoreOptions options) {
  log_info("the log exceeds the cache; replaying it in steps before the node starts");
  options.on_cache_created = nullptr;
  ASSIGN_OR_RETURN(const auto directory,
                   storage::SegmentDirectory::open_directory(file_system, log_options));
  absl::Status status = OfflineReplay(engine, directory, options).replay_log();
  if (!absl::IsCancelled(status) && !absl::IsResourceExhausted(status)) return status;
  log_warning("reading the rest of the log at once: {}", std::string(status.message()));
  return absl::OkStatus();
}

}  // namespace hivegraph::kv
