#include "kv/offline_replay.h"

#include "base/logging.h"
#include "kv/reactor_store.h"
#include "kv/replica/log_record_format.h"
#include "rpc/offline_endpoint.h"
#include "storage/log/recovery.h"

namespace hivegraph::kv {
namespace {

// A store that has not started logs nothing.
class ReadOnlyLog final : public storage::Log {
 public:
  explicit ReadOnlyLog(std::string directory) : directory_(std::move(directory)) {}

  void append(Reactor& /*reactor*/, std::string_view /*record*/,
              Callback<> /*on_durable*/) override {
    HIVEGRAPH_CHECK(false, "an offline store logged a Raft write");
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

// The store of one step, with everything that it refers to.
struct OfflineStore {
  ReadOnlyLog log;
  std::unique_ptr<slices::SliceDirectory> directory;
  rpc::OfflineEndpoint endpoint;
  VoteEpochs vote_epochs = VoteEpochs(1);
  std::unique_ptr<ReactorStore> store;
};

class OfflineReplay {
 public:
  OfflineReplay(slices::SliceDirectoryOptions directory_options,
                const storage::SegmentDirectory& segments, const StoreOptions& options)
      : directory_options_(std::move(directory_options)), segments_(segments), options_(options) {}

  absl::Status replay_log() {
    RETURN_IF_ERROR(run_step(std::bind_front(&OfflineReplay::read_early_writes, this)));
    RETURN_IF_ERROR(visit_writes([this](LogRecord write) {
      for (const raft::Entry& entry : write.entries) {
        pending_size_bytes_ += sizeof(entry) + (entry.payload ? entry.payload->size() : 0);
      }
      pending_size_bytes_ += sizeof(write);
      pending_writes_.push_back(std::move(write));
      return pending_size_bytes_ < options_.max_recovered_log_bytes / 3 ? absl::OkStatus()
                                                                        : apply_pending_writes();
    }));
    return apply_pending_writes();
  }

 private:
  absl::Status visit_writes(absl::FunctionRef<absl::Status(LogRecord)> visit) const {
    const auto visit_record = [&](std::string_view record) {
      return visit_log_records(record, visit);
    };
    return storage::recover_log(segments_, visit_record).status();
  }

  // A replica can vote, or get a later ID, between the commit of the split that creates it and the
  // time at which this node applies that split. The step that applies it must know these writes.
  absl::Status read_early_writes(RecoveredState& state) const {
    return visit_writes([&](LogRecord write) {
      const auto stored = state.replicas.find(write.name.shard);
      const bool is_known = stored != state.replicas.end();
      const uint64_t log_sequence = is_known ? stored->second.record.log_sequence : 0;
      if ((is_known && stored->second.record.state) || !write.entries.empty() ||
          write.log_sequence != log_sequence + 1) {
        return absl::OkStatus();
      }
      return replay_write(std::move(write), state);
    });
  }

  absl::Status apply_pending_writes() {
    pending_size_bytes_ = 0;
    return run_step([this](RecoveredState& state) {
      for (LogRecord& write : std::exchange(pending_writes_, {})) {
        RETURN_IF_ERROR(replay_write(std::move(write), state));
      }
      return absl::OkStatus();
    });
  }

  // Lets `add_writes` change the saved replicas, applies their committed entries and saves them.
  absl::Status run_step(absl::FunctionRef<absl::Status(RecoveredState&)> add_writes) {
    return options_.run_temporary_runtime([&](Runtime& runtime) {
      const auto offline = std::make_shared<OfflineStore>(ReadOnlyLog(segments_.get_path()));
      if (absl::Status status = create_store(runtime, add_writes, *offline); !status.ok()) {
        runtime.get_reactor(0).post([&runtime, status] { runtime.request_stop(status); });
      }
      return offline;
    });
  }

  absl::Status create_store(Runtime& runtime,
                            absl::FunctionRef<absl::Status(RecoveredState&)> add_writes,
                            OfflineStore& offline) const {
    ASSIGN_OR_RETURN(offline.directory, slices::SliceDirectory::open(runtime, directory_options_));
    ASSIGN_OR_RETURN(RecoveredState state,
                     read_checkpoints(*offline.directory, /*reactor_count=*/1));
    RETURN_IF_ERROR(add_writes(state));
    Executor& executor = offline.directory->get_background_executor();
    offline.store = std::make_unique<ReactorStore>(
        NodeResources{runtime, *offline.directory, offline.log, options_, executor,
                      offline.vote_epochs, /*is_offline=*/true},
        runtime.get_reactor(0), offline.endpoint, std::move(state));
    return absl::OkStatus();
  }

  const slices::SliceDirectoryOptions directory_options_;
  const storage::SegmentDirectory& segments_;
  const StoreOptions& options_;
  std::vector<LogRecord> pending_writes_;
  size_t pending_size_bytes_ = 0;
};

}  // namespace

absl::Status replay_log_offline(FileSystem& file_system, const std::string& slice_directory,
                                const storage::LogOptions& log_options, StoreOptions options) {
  log_info("the log exceeds the cache; replaying it in steps before the node starts");
  options.on_store_created = nullptr;
  ASSIGN_OR_RETURN(const auto segments,
                   storage::SegmentDirectory::open_directory(file_system, log_options));
  slices::SliceDirectoryOptions directory_options =
      create_directory_options(slice_directory, options);
  directory_options.file_system = &file_system;
  absl::Status status = OfflineReplay(directory_options, segments, options).replay_log();
  if (!absl::IsCancelled(status) && !absl::IsResourceExhausted(status)) return status;
  log_warning("reading the rest of the log at once: {}", std::string(status.message()));
  return absl::OkStatus();
}

}  // namespace hivegraph::kv
