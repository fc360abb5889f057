#include "storage/engine/table_catalog.h"

#include <absl/container/flat_hash_map.h>
#include <rocksdb/env.h>

#include "base/logging.h"
#include "base/types.h"
#include "runtime/pinned_directory.h"

namespace hivegraph::storage {
namespace {

// No more than what RocksDB holds for each open table anyway.
constexpr size_t negligible_metadata_bytes = 4 * kibibyte;

absl::Status open_file(Table& table) {
  if (table.file) return absl::OkStatus();
  ASSIGN_OR_RETURN(auto file, DirectFile::open_path(table.path));
  if (const absl::Status status = file->enable_async_reads(); !status.ok()) {
    static std::once_flag once;
    std::call_once(once, [&] {
      log_warning("cache misses are read by threads: {}", std::string(status.message()));
    });
  }
  table.file = std::move(file);
  return absl::OkStatus();
}

absl::Status load_metadata(Table& table) {
  RETURN_IF_ERROR(open_file(table));
  ASSIGN_OR_RETURN(TableMetadata metadata, read_table_metadata(*table.file, table.size_bytes));
  table.metadata_bytes = metadata.index.get_used_bytes() + metadata.filter.get_used_bytes();
  table.metadata = std::make_shared<TableMetadata>(std::move(metadata));
  return absl::OkStatus();
}

// Returns no block unless all partitions are valid.
ResidentBlocks read_partitions(Table& table, const PartitionList& partitions) {
  FileWindow window;
  const BlockHandle extent = partitions.get_extent();
  const auto is_valid = [&](BlockHandle handle) {
    return is_valid_block(window.find_range(handle.offset, handle.size_bytes));
  };
  if (!open_file(table).ok() ||
      !table.file->read_range(extent.offset, extent.size_bytes, window).ok() ||
      !std::ranges::all_of(partitions.get_handles(), is_valid)) {
    return {};
  }
  return {extent.offset, window.find_range(extent.offset, extent.size_bytes)};
}

// RocksDB's thread pool discards its queue at exit, so the destructor does the remaining deletions.
class DeletionQueue {
 public:
  ~DeletionQueue() { environment_->UnSchedule(this, rocksdb::Env::HIGH); }

  void schedule_deletion(TableSet* tables) {
    const auto delete_tables = [](void* object) { delete static_cast<TableSet*>(object); };
    environment_->Schedule(delete_tables, tables, rocksdb::Env::HIGH, /*tag=*/this,
                           /*unschedFunction=*/delete_tables);
  }

 private:
  rocksdb::Env* const environment_ = rocksdb::Env::Default();
};

// The last owner can be a reactor, and closing a deleted file waits for the disk.
void delete_in_background(TableSet* tables) {
  static DeletionQueue queue;
  queue.schedule_deletion(tables);
}

}  // namespace

std::shared_ptr<const TableSet> TableCatalog::get_tables() const {
  const std::lock_guard lock(mutex_);
  return tables_;
}

void TableCatalog::update_tables(rocksdb::DB& database) {
  const std::lock_guard lock(update_mutex_);
  std::vector<Table> tables = list_tables(database);
  if (!load_and_publish(tables)) load_and_publish(tables);
}

std::vector<Table> TableCatalog::list_tables(rocksdb::DB& database) const {
  const std::shared_ptr<const TableSet> published = get_tables();
  absl::flat_hash_map<std::string_view, const Table*> known_tables;
  for (const Table& table : published->get_tables()) known_tables[table.path] = &table;

  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  std::vector<Table> tables;
  // Lower levels are newer, and level 0 lists its newest table first.
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      const std::string path = file.directory + "/" + file.relative_filename;
      const auto known = known_tables.find(path);
      tables.push_back(known != known_tables.end()
                           ? *known->second
                           : Table{path, file.size, file.smallestkey, file.largestkey});
    }
  }
  return tables;
}

size_t TableCatalog::update_metadata(std::vector<Table>& tables) const {
  size_t total_bytes = 0;
  for (Table& table : tables) {
    const auto is_within_limit = [&] {
      return table.metadata_bytes <= negligible_metadata_bytes ||
             total_bytes + table.metadata_bytes <= max_memory_bytes_;
    };
    if (!table.metadata && is_within_limit()) load_metadata(table).IgnoreError();
    if (table.metadata && is_within_limit()) {
      total_bytes += table.metadata_bytes;
      continue;
    }
    table.metadata.reset();
    table.filter_blocks.reset();
    table.index_blocks.reset();
  }
  return total_bytes;
}

bool TableCatalog::load_and_publish(std::vector<Table>& tables) {
  size_t planned_bytes = update_metadata(tables);
  size_t peak_bytes = used_bytes_;
  bool is_complete = true;
  const auto update_blocks = [&](Table& table, const PartitionList& partitions,
                                 std::shared_ptr<const ResidentBlocks>& blocks) {
    const size_t size_bytes = partitions.get_extent().size_bytes;
    if (size_bytes == 0 || planned_bytes + size_bytes > max_memory_bytes_) {
      blocks.reset();
    } else if (!blocks && peak_bytes + size_bytes > max_memory_bytes_) {
      is_complete = false;
    } else if (!blocks) {
      blocks = std::make_shared<ResidentBlocks>(read_partitions(table, partitions));
      peak_bytes += blocks->get_size_bytes();
    }
    if (blocks) planned_bytes += blocks->get_size_bytes();
  };
  for (size_t index = 0; index < tables.size(); ++index) {
    Table& table = tables[index];
    if (table.metadata) {
      update_blocks(table, table.metadata->filter, table.filter_blocks);
      update_blocks(table, table.metadata->index, table.index_blocks);
    }
    if (index >= max_open_file_count_ || !table.metadata || !open_file(table).ok()) {
      table.file.reset();
    }
  }
  std::shared_ptr<const TableSet> table_set(new TableSet(tables), delete_in_background);
  used_bytes_ = planned_bytes;
  const std::lock_guard lock(mutex_);
  tables_.swap(table_set);
  return is_complete;
}

}  // namespace hivegraph::storage
