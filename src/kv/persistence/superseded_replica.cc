#include "kv/persistence/superseded_replica.h"

#include "base/codec.h"
#include "base/logging.h"
#include "slices/image_reader.h"

namespace hivegraph::kv {
namespace {

std::string encode_replica_file(const StoredReplica& stored, uint64_t row_file_count) {
  const ReplicaRecord& record = stored.record;
  SupersededReplica replica{{record.name, record.log_sequence, record.raft},
                            stored.machine_state,
                            /*has_logical_rows=*/true};
  if (record.state) replica.record.state = {record.state->descriptor};
  return encode(replica) + encode(row_file_count);
}

class RowFileWriter final : public slices::RowSink {
 public:
  RowFileWriter(const StoreOptions& options, std::string_view replica_name)
      : options_(options), replica_name_(replica_name) {}

  absl::Status write_rows(slices::SliceDirectory& directory, const slices::ShardImage& rows) {
    for (const storage::RowFamily family : slices::row_families) {
      family_ = family;
      RETURN_IF_ERROR(slices::scan_intact_rows(directory, rows.slices[family], rows.range, *this,
                                               slices::DamagedChunks::SkipChunk)
                          .status());
      RETURN_IF_ERROR(status_);
    }
    if (!batch_.empty()) write_file();
    return status_;
  }
  uint64_t get_file_count() const { return file_count_; }

 private:
  static constexpr size_t file_size_bytes = mebibyte;

  bool add_row(std::string_view key, std::string_view value) override {
    batch_.put_row(family_, key, value);
    if (batch_.get_bytes().size() >= file_size_bytes) write_file();
    return status_.ok();
  }
  void write_file() {
    status_ = options_.write_superseded_file(replica_name_, fmt::format("rows-{}", file_count_++),
                                             batch_.get_bytes());
    batch_.clear();
  }

  const StoreOptions& options_;
  const std::string_view replica_name_;
  storage::RowFamily family_{};
  storage::MutationBatch batch_;
  uint64_t file_count_ = 0;
  absl::Status status_;
};

}  // namespace

absl::Status save_superseded_replica(const StoredReplica& replica,
                                     slices::SliceDirectory& directory,
                                     const StoreOptions& options) {
  const ReplicaRecord& record = replica.record;
  const std::string name = fmt::format("shard-{}-{}-{}", record.name.shard, record.raft.base.term,
                                       record.raft.base.index);
  log_error("shard {}: keeping a replica whose writes the shard may lack as superseded/{}",
            record.name.shard, name);
  RowFileWriter writer(options, name);
  RETURN_IF_ERROR(writer.write_rows(directory, replica.rows));
  return options.write_superseded_file(name, "replica",
                                       encode_replica_file(replica, writer.get_file_count()));
}

Task<> save_unconfirmed_entries(const StoreContext& context, ReplicaRecord record) {
  const raft::Position last_position = record.raft.entries.back().position;
  const std::string name = fmt::format("{}{}-{}-{}", unconfirmed_entries_prefix, record.name.shard,
                                       last_position.term, last_position.index);
  log_warning(
      "shard {}: keeping entries that an election without this node has replaced as superseded/{}",
      record.name.shard, name);
  const std::string payload = encode_replica_file({std::move(record)}, /*row_file_count=*/0);
  co_await context.run_storage_job(context.scan_executor, [&] {
    return context.options.write_superseded_file(name, "replica", payload);
  });
}

}  // namespace hivegraph::kv
