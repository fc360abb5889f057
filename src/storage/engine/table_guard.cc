#include "storage/engine/table_guard.h"

#include "base/containers.h"
#include "base/logging.h"
#include "runtime/pinned_directory.h"
#include "storage/engine/table_file.h"
#include "storage/repeated_read.h"

namespace hivegraph::storage {
namespace {

std::string get_table_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

TableGuard::TableGuard(DamageRegistry& registry, ErrorLatch& error_latch,
                       TableRanges initial_tables, size_t readahead_bytes)
    : registry_(registry),
      error_latch_(error_latch),
      inspector_(error_latch),
      readahead_bytes_(readahead_bytes),
      tables_(std::move(initial_tables)) {}

void TableGuard::set_tables(TableRanges tables) {
  const std::lock_guard lock(mutex_);
  tables_ = std::move(tables);
}

std::unique_ptr<rocksdb::FSRandomAccessFile> TableGuard::open_table(const std::string& path) {
  auto file = open_verified_table(path);
  if (file.ok()) return *std::move(file);
  // A table that vanished just after its verification is not proven to be missing.
  error_latch_.set_error(absl::InternalError(file.status().message()));
  return nullptr;
}

absl::StatusOr<std::unique_ptr<rocksdb::FSRandomAccessFile>> TableGuard::open_verified_table(
    const std::string& path) {
  if (registry_.is_table_lost(get_table_name(path))) return create_empty_table_file();
  const auto data_size_bytes =
      repeat_on_data_loss([&] { return inspector_.verify_metadata(path); });
  if (absl::IsDataLoss(data_size_bytes.status())) {
    const std::lock_guard lock(mutex_);
    RETURN_IF_ERROR(record_lost_table(path, data_size_bytes.status()));
    return create_empty_table_file();
  }
  RETURN_IF_ERROR(data_size_bytes.status());
  const auto on_damage = [this, path, data_end_offset = *data_size_bytes](uint64_t offset) {
    const absl::Status status = handle_damaged_block(path, offset, offset < data_end_offset);
    if (!status.ok()) error_latch_.set_error(status);
    return status.ok();
  };
  return open_table_file({.path = path,
                          .on_damage = on_damage,
                          .data_size_bytes = *data_size_bytes,
                          .readahead_bytes = readahead_bytes_},
                         error_latch_);
}

absl::Status TableGuard::handle_damaged_block(const std::string& path, uint64_t offset,
                                              bool is_data_block) {
  const std::string name = get_table_name(path);
  const std::lock_guard lock(mutex_);
  if (!registry_.is_block_lost(name, offset) && !registry_.is_table_lost(name)) {
    RETURN_IF_ERROR(record_damaged_blocks(path, offset));
  }
  if (is_data_block || registry_.is_block_lost(name, offset)) return absl::OkStatus();
  return absl::InternalError(
      fmt::format("a restart must close the damaged table {}", restore_pinned_paths(path)));
}

absl::Status TableGuard::record_damaged_blocks(const std::string& path, uint64_t offset) {
  log_error("{} has a damaged block at offset {}", restore_pinned_paths(path), offset);
  const std::string name = get_table_name(path);
  ASSIGN_OR_RETURN(const KeyRange table_range, find_table_range(path));
  const auto is_known = [&](uint64_t other) { return registry_.is_block_lost(name, other); };
  absl::StatusOr<TableDamage> damage = repeat_on_data_loss(
      [&] { return inspector_.find_damaged_blocks(path, table_range, offset, is_known); });
  if (absl::IsDataLoss(damage.status())) return record_lost_table(path, damage.status());
  RETURN_IF_ERROR(damage.status());
  damage->table_name = name;
  return registry_.add_finding(*std::move(damage));
}

absl::Status TableGuard::record_lost_table(const std::string& path, const absl::Status& reason) {
  const std::string name = get_table_name(path);
  if (registry_.is_table_lost(name)) return absl::OkStatus();
  log_error("a table is lost: {}", std::string(reason.message()));
  ASSIGN_OR_RETURN(const KeyRange range, find_table_range(path));
  return registry_.add_finding({.table_name = name, .is_unreadable = true, .ranges = {range}});
}

absl::StatusOr<KeyRange> TableGuard::find_table_range(const std::string& path) const {
  if (const auto table = tables_.find(get_table_name(path)); table != tables_.end()) {
    return table->second;
  }
  // It is being written or has been compacted, so a restart finds its rows elsewhere.
  return absl::InternalError(
      fmt::format("the temporary table {} is damaged", restore_pinned_paths(path)));
}

}  // namespace hivegraph::storage
