#include "storage/engine/table_inspector.h"

#include <rocksdb/merge_operator.h>
#include <rocksdb/sst_file_reader.h>

#include <limits>

#include "base/containers.h"
#include "runtime/pinned_directory.h"
#include "storage/engine/rocksdb_adapter.h"
#include "storage/engine/table_factory.h"
#include "storage/engine/table_file.h"
#include "storage/engine/table_format.h"

namespace hivegraph::storage {
namespace {

using rocksdb::IOStatus;

// Gives a patched key an empty value, which no other key has.
class PatchMarker final : public rocksdb::MergeOperator {
 public:
  const char* Name() const override { return "hivegraph.patch_marker"; }

  bool FullMergeV2(const MergeOperationInput& /*input*/,
                   MergeOperationOutput* output) const override {
    output->new_value.clear();
    return true;
  }
};

// Hands one open file to a reader that takes only a path.
class SingleFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit SingleFileSystem(std::unique_ptr<rocksdb::FSRandomAccessFile> file)
      : FileSystemWrapper(FileSystem::Default()), file_(std::move(file)) {}

  const char* Name() const override { return "SingleFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& /*path*/, const rocksdb::FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               rocksdb::IODebugContext* /*context*/) override {
    *file = std::move(file_);
    return IOStatus::OK();
  }

  // RocksDB would refuse a shorter file without the read that proves its footer to be missing.
  IOStatus GetFileSize(const std::string& path, const rocksdb::IOOptions& options,
                       uint64_t* size_bytes, rocksdb::IODebugContext* context) override {
    IOStatus status = target()->GetFileSize(path, options, size_bytes, context);
    *size_bytes = std::max(*size_bytes, table_footer_size_bytes);
    return status;
  }

 private:
  std::unique_ptr<rocksdb::FSRandomAccessFile> file_;
};

// Once it is open, its damaged blocks read as empty.
struct InspectedTable {
  absl::Status open_table(rocksdb::Options options, TableFileOptions file_options,
                          ErrorLatch& error_latch) {
    file_options.on_damage = [this](uint64_t offset) {
      damaged_offsets.push_back(offset);
      return is_open;
    };
    ASSIGN_OR_RETURN(auto file, open_table_file(file_options, error_latch));
    environment = rocksdb::NewCompositeEnv(std::make_shared<SingleFileSystem>(std::move(file)));
    options.env = environment.get();
    reader = std::make_unique<rocksdb::SstFileReader>(options);
    rocksdb::Status status = reader->Open(file_options.path);
    RETURN_IF_ERROR(error_latch.get_status());
    // RocksDB continues without the properties, and then misreads the index and sequence numbers.
    if (status.ok() && !reader->GetTableProperties()) {
      status = rocksdb::Status::Corruption(file_options.path + " has no properties");
    }
    if (!damaged_offsets.empty()) {
      return absl::DataLossError(fmt::format("the metadata of {} is damaged at offset {}",
                                             restore_pinned_paths(file_options.path),
                                             damaged_offsets.front()));
    }
    is_open = status.ok();
    return convert_status(status);
  }

  const ReadScope scope{ReadMode::Default};
  bool is_open = false;
  std::vector<uint64_t> damaged_offsets;
  std::unique_ptr<rocksdb::Env> environment;
  std::unique_ptr<rocksdb::SstFileReader> reader;
};

}  // namespace

TableInspector::TableInspector(ErrorLatch& error_latch) : error_latch_(error_latch) {
  options_.table_factory = create_inspection_table_factory();
  options_.merge_operator = std::make_shared<PatchMarker>();
  // A seek past the versions of one key would skip their blocks.
  options_.max_sequential_skip_in_iterations = std::numeric_limits<uint64_t>::max();
}

absl::StatusOr<uint64_t> TableInspector::verify_metadata(const std::string& path) const {
  InspectedTable table;
  RETURN_IF_ERROR(table.open_table(options_, {.path = path}, error_latch_));
  return table.reader->GetTableProperties()->data_size;
}

absl::StatusOr<TableDamage> TableInspector::find_damaged_blocks(
    const std::string& path, const KeyRange& table_range, uint64_t damaged_offset,
    absl::FunctionRef<bool(uint64_t offset)> is_known) const {
  InspectedTable table;
  RETURN_IF_ERROR(
      table.open_table(options_, {.path = path, .damaged_offset = damaged_offset}, error_latch_));
  const std::unique_ptr<rocksdb::Iterator> row(table.reader->NewIterator(make_read_options()));
  TableDamage damage;
  std::string previous_key = table_range.start;
  bool is_range_open = false;
  for (row->SeekToFirst();; row->Next()) {
    std::erase_if(table.damaged_offsets, is_known);
    const bool has_new_damage = !table.damaged_offsets.empty();
    std::ranges::copy(table.damaged_offsets, std::back_inserter(damage.block_offsets));
    table.damaged_offsets.clear();
    if (has_new_damage && !std::exchange(is_range_open, true)) {
      damage.ranges.push_back({previous_key, table_range.end});
    }
    if (!row->Valid()) break;
    previous_key = row->key().ToStringView();
    // The iterator reads past a patched key, so the damage can follow that key. Both neighbors are
    // in the range, because a lost block can hold other versions of them.
    const bool may_precede_damage = has_new_damage && row->value().empty();
    if (!may_precede_damage && std::exchange(is_range_open, false)) {
      damage.ranges.back().end = previous_key + '\0';
    }
  }
  RETURN_IF_ERROR(error_latch_.get_status());
  RETURN_IF_ERROR(convert_status(row->status()));
  // No scan reads a data block whose index partition is lost. Its keys are in a range already.
  if (!contains(damage.block_offsets, damaged_offset)) {
    damage.block_offsets.push_back(damaged_offset);
  }
  return damage;
}

}  // namespace hivegraph::storage
