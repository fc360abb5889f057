#include "storage/engine/compaction_runner.h"

#include <rocksdb/listener.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/sst_partitioner.h>

#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

constexpr uint64_t disk_poll_interval_bytes = 256 * kibibyte;

struct RunningCompaction {
  const OutputOptions& options;
  rocksdb::SstFileManager& file_manager;
  bool is_cancelled = false;
};

// RocksDB passes no argument of CompactFiles() to the partitioner's factory.
thread_local RunningCompaction* running_compaction = nullptr;

bool is_lack_of_space(const rocksdb::Status& status) {
  return status.IsNoSpace() || status.IsCompactionTooLarge() ||
         status.subcode() == rocksdb::Status::kSpaceLimit;
}

class BoundaryPartitioner final : public rocksdb::SstPartitioner {
 public:
  explicit BoundaryPartitioner(RunningCompaction& compaction) : compaction_(compaction) {}

  const char* Name() const override { return "hivegraph.boundaries"; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    const uint64_t poll_index = request.current_output_file_size / disk_poll_interval_bytes;
    if (std::exchange(poll_index_, poll_index) != poll_index &&
        compaction_.options.is_disk_nearly_full()) {
      // CompactFiles() cannot be cancelled, but it checks this limit at the end of each table.
      compaction_.file_manager.SetMaxAllowedSpaceUsage(1);
      compaction_.is_cancelled = true;
      return rocksdb::kRequired;
    }
    const Boundaries& boundaries = compaction_.options.boundaries;
    const std::string_view key = request.current_user_key->ToStringView();
    if (index_ == boundaries.size() || key < boundaries[index_]) return rocksdb::kNotRequired;
    index_ = find_partition_index(boundaries, key);
    return request.prev_user_key->ToStringView() < boundaries[index_ - 1] ? rocksdb::kRequired
                                                                          : rocksdb::kNotRequired;
  }

  bool CanDoTrivialMove(const rocksdb::Slice& /*smallest_key*/,
                        const rocksdb::Slice& /*largest_key*/) override {
    return false;
  }

 private:
  RunningCompaction& compaction_;
  size_t index_ = 0;  // Of the last key's partition.
  uint64_t poll_index_ = 0;
};

class PartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  const char* Name() const override { return "hivegraph.boundaries"; }

  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    return std::make_unique<BoundaryPartitioner>(*running_compaction);
  }
};

// A stored error would fail every later commit, although space may be back by then.
class SpaceErrorFilter final : public rocksdb::EventListener {
 public:
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && is_lack_of_space(*error)) {
      *error = rocksdb::Status::OK();
    }
  }
};

}  // namespace

void configure_compactions(rocksdb::Options& options) {
  options.compaction_style = rocksdb::kCompactionStyleNone;
  options.disable_auto_compactions = true;
  options.num_levels = level_count;
  options.sst_partitioner_factory = std::make_shared<PartitionerFactory>();
  options.listeners.push_back(std::make_shared<SpaceErrorFilter>());
}

absl::StatusOr<uint64_t> run_compaction(rocksdb::DB& database, const CompactionJob& job,
                                        const OutputOptions& options) {
  RunningCompaction compaction{options, *database.GetDBOptions().sst_file_manager};
  rocksdb::CompactionOptions compaction_options;
  compaction_options.compression = rocksdb::kNoCompression;
  compaction_options.output_file_size_limit = options.table_size_bytes;
  rocksdb::CompactionJobInfo result;
  running_compaction = &compaction;
  const rocksdb::Status status =
      database.CompactFiles(compaction_options, job.table_names, job.output_level,
                            /*output_path_id=*/-1, /*output_file_names=*/nullptr, &result);
  running_compaction = nullptr;
  if (compaction.is_cancelled) compaction.file_manager.SetMaxAllowedSpaceUsage(0);
  if (is_lack_of_space(status)) return absl::ResourceExhaustedError("the disk is nearly full");
  if (status.IsAborted()) return absl::AbortedError(status.ToString());
  // Such a job can also have consumed some of the inputs already.
  if (status.IsInvalidArgument() && status.ToString().find("does not exist") != std::string::npos) {
    return absl::AbortedError(status.ToString());
  }
  RETURN_IF_ERROR(convert_status(status));
  return result.stats.total_output_bytes;
}

}  // namespace hivegraph::storage
