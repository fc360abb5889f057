#include "storage/engine/staged_tables.h"

#include <unistd.h>

#include "runtime/disk_operation.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

// A damaged range is not empty.
bool is_range_empty(const EngineSnapshot& snapshot, const KeyRange& range) {
  bool has_row = false;
  const auto find_row = [&](std::string_view /*key*/, std::string_view /*value*/) {
    has_row = true;
    return false;
  };
  return snapshot.scan(range, find_row).ok() && !has_row;
}

// Returns a key that precedes `key`, which must not be empty, and follows nearly all others that
// do.
std::string make_close_predecessor(std::string key) {
  constexpr size_t padding_size_bytes = 32;
  if (key.back() == '\0') return key.substr(0, key.size() - 1);
  --key.back();
  return key.append(padding_size_bytes, '\xff');
}

}  // namespace

StagedTables::~StagedTables() {
  writers_.clear();
  const DiskOperation operation;
  // An ingestion has moved the files. If this fails otherwise, the next start removes them.
  for (const std::string& path : paths_) unlink(path.c_str());
}

std::string StagedTables::get_path(size_t partition_index) const {
  return fmt::format("{}-{}.sst", path_prefix_, partition_index);
}

absl::StatusOr<rocksdb::SstFileWriter*> StagedTables::open_writer(size_t partition_index) {
  const auto [entry, is_new] =
      writers_.try_emplace(partition_index, rocksdb::EnvOptions(options_), options_,
                           /*column_family=*/nullptr, /*invalidate_page_cache=*/false);
  if (is_new)
    RETURN_IF_ERROR(
        convert_status(entry->second.Open(paths_.emplace_back(get_path(partition_index)))));
  return &entry->second;
}

absl::Status StagedTables::select_writer(std::string_view key) {
  if (writer_ == nullptr ||
      (partition_index_ < boundaries_.size() && key >= boundaries_[partition_index_])) {
    partition_index_ = find_partition_index(boundaries_, key);
    ASSIGN_OR_RETURN(writer_, open_writer(partition_index_));
  }
  return absl::OkStatus();
}

absl::Status StagedTables::put(std::string_view key, std::string_view value) {
  RETURN_IF_ERROR(select_writer(key));
  return convert_status(value.empty() ? writer_->Delete(key) : writer_->Put(key, value));
}

absl::Status StagedTables::patch(std::string_view key, std::string_view patch) {
  RETURN_IF_ERROR(select_writer(key));
  return convert_status(writer_->Merge(key, patch));
}

absl::Status StagedTables::delete_range(const KeyRange& range, const EngineSnapshot& snapshot) {
  for (std::string start = range.start; start < range.end;) {
    const size_t index = find_partition_index(boundaries_, start);
    KeyRange part{start,
                  index < boundaries_.size() ? std::min(boundaries_[index], range.end) : range.end};
    start = part.end;
    if (is_range_empty(snapshot, part)) continue;
    // Compactions take the exclusive end for a key of the table, and would join it to the next one.
    const KeyRange tail{make_close_predecessor(part.end), part.end};
    if (tail.start > part.start && is_range_empty(snapshot, tail)) part.end = tail.start;
    ASSIGN_OR_RETURN(rocksdb::SstFileWriter* const writer, open_writer(index));
    // All entries of a table get one sequence number, and a tombstone covers only lower ones.
    RETURN_IF_ERROR(convert_status(writer->DeleteRange(part.start, part.end)));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<rocksdb::ExternalSstFileInfo>> StagedTables::finish_tables() {
  std::vector<rocksdb::ExternalSstFileInfo> tables;
  for (auto& [index, writer] : writers_) {
    RETURN_IF_ERROR(convert_status(writer.Finish(&tables.emplace_back())));
    yield_to_reactors(/*work_ns=*/100'000);
  }
  writer_ = nullptr;
  writers_.clear();
  return tables;
}

}  // namespace hivegraph::storage
