#include "storage/engine/garbage_estimator.h"

#include <array>
#include <bit>
#include <set>

#include "base/bytes.h"
#include "runtime/thread_scheduling.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

constexpr const char* histogram_name = "hivegraph.entry_sizes";

struct SizeBucket {
  uint64_t entry_count = 0;
  uint64_t size_bytes = 0;
};
// By the leading zero bits of the 32-bit size, so the largest entries are first.
using SizeHistogram = std::array<SizeBucket, 33>;

class SizeCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value,
                             rocksdb::EntryType /*type*/, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t /*file_size*/) override {
    const uint32_t size_bytes = key.size() + value.size();
    // Every checkpoint and compaction passes through here.
    yield_to_reactors(estimate_row_work_ns(size_bytes));
    SizeBucket& bucket = histogram_[std::countl_zero(size_bytes)];
    ++bucket.entry_count;
    bucket.size_bytes += size_bytes;
    return rocksdb::Status::OK();
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    properties->emplace(histogram_name, view_bytes(histogram_));
    return rocksdb::Status::OK();
  }

  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return histogram_name; }

 private:
  SizeHistogram histogram_;
};

class SizeCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new SizeCollector;
  }
  const char* Name() const override { return histogram_name; }
};

uint64_t sum_largest_entries(const SizeHistogram& histogram, uint64_t entry_count) {
  uint64_t size_bytes = 0;
  for (const SizeBucket& bucket : histogram) {
    if (entry_count < bucket.entry_count) {
      return size_bytes + (bucket.size_bytes / bucket.entry_count * entry_count);
    }
    size_bytes += bucket.size_bytes;
    entry_count -= bucket.entry_count;
  }
  return size_bytes;
}

// A full compaction zeroes the sequence numbers, except of entries that a snapshot kept apart.
std::set<std::string> list_fully_compacted_files(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::set<std::string> paths;
  for (const rocksdb::LiveFileMetaData& file : files) {
    if (file.largest_seqno == 0) paths.insert(file.directory + "/" + file.relative_filename);
  }
  return paths;
}

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_size_histogram_factory() {
  return std::make_shared<SizeCollectorFactory>();
}

void GarbageEstimator::add_deleted_range(rocksdb::DB& database, const KeyRange& range) {
  const rocksdb::Range slices(range.start, range.end);
  uint64_t size_bytes = 0;
  if (database.GetApproximateSizes(&slices, 1, &size_bytes).ok())
    range_deleted_bytes_ += size_bytes;
}

absl::StatusOr<GarbageEstimate> GarbageEstimator::compute_estimate(rocksdb::DB& database) {
  const uint64_t range_deleted_bytes = range_deleted_bytes_;
  const std::set<std::string> compacted_paths = list_fully_compacted_files(database);
  rocksdb::TablePropertiesCollection tables;
  RETURN_IF_ERROR(convert_status(database.GetPropertiesOfAllTables(&tables)));

  SizeHistogram histogram;
  uint64_t recent_entry_count = 0;
  uint64_t range_deletion_count = 0;
  uint64_t deletion_count = 0;
  SizeBucket values;
  for (const auto& [path, table] : tables) {
    if (!compacted_paths.contains(path)) recent_entry_count += table->num_entries;
    range_deletion_count += table->num_range_deletions;
    deletion_count += table->num_deletions;
    values.entry_count += table->num_entries - table->num_deletions;
    values.size_bytes += table->data_size;
    const auto property = table->user_collected_properties.find(histogram_name);
    if (property == table->user_collected_properties.end()) continue;
    ByteReader buckets(property->second);
    for (SizeBucket& total : histogram) {
      const auto bucket = buckets.read_value<SizeBucket>();
      total.entry_count += bucket.entry_count;
      total.size_bytes += bucket.size_bytes;
    }
  }
  if (range_deletion_count == 0) range_deleted_bytes_ -= range_deleted_bytes;
  const uint64_t mean_entry_bytes = values.size_bytes / std::max<uint64_t>(values.entry_count, 1);
  return GarbageEstimate{
      .max_garbage_bytes =
          range_deleted_bytes_ + sum_largest_entries(histogram, recent_entry_count),
      .deleted_bytes = range_deleted_bytes_ + (deletion_count * mean_entry_bytes)};
}

}  // namespace hivegraph::storage
