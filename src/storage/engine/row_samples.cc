#include "storage/engine/row_samples.h"

#include "base/codec.h"
#include "runtime/thread_scheduling.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

// Tables of release 0.1 lack these properties.
constexpr const char* samples_property = "hivegraph.row_samples";
constexpr const char* first_key_property = "hivegraph.first_key";

constexpr size_t max_samples_per_table = 32;
// Each open table keeps its samples in memory.
constexpr size_t max_sampled_key_bytes = 4 * kibibyte;
constexpr size_t lookups_per_run = 64;

struct RowSample {
  std::string key;
  uint32_t value_size_bytes = 0;  // Zero for a deletion or a patch.
};

// Samples the row at each multiple of a stride, which doubles as the table grows.
class RowSampler final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t /*file_size*/) override {
    // Every checkpoint and compaction passes through here.
    yield_to_reactors(estimate_row_work_ns(key.size() + value.size()));
    if (!first_key_) first_key_ = key.ToString();
    size_bytes_ += key.size() + value.size();
    while ((samples_.size() + 1) * stride_bytes_ <= size_bytes_) {
      samples_.emplace_back(key.ToString(), type == rocksdb::kEntryPut ? value.size() : 0);
      while (exceeds_limits()) double_stride();
    }
    return rocksdb::Status::OK();
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    properties->emplace(samples_property, encode(samples_));
    properties->emplace(first_key_property, first_key_.value_or(""));
    return rocksdb::Status::OK();
  }

  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  const char* Name() const override { return samples_property; }

 private:
  bool exceeds_limits() const {
    size_t key_bytes = 0;
    for (const RowSample& sample : samples_) key_bytes += sample.key.size();
    return samples_.size() == max_samples_per_table ||
           (samples_.size() > 1 && key_bytes > max_sampled_key_bytes);
  }

  void double_stride() {
    for (size_t index = 0; index < samples_.size() / 2; ++index) {
      samples_[index] = std::move(samples_[(2 * index) + 1]);
    }
    samples_.resize(samples_.size() / 2);
    stride_bytes_ *= 2;
  }

  std::optional<std::string> first_key_;
  std::vector<RowSample> samples_;
  uint64_t size_bytes_ = 0;
  uint64_t stride_bytes_ = 16 * kibibyte;
};

class RowSamplerFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new RowSampler;
  }
  const char* Name() const override { return samples_property; }
};

std::string_view find_property(const rocksdb::TableProperties& table, const char* name) {
  const auto property = table.user_collected_properties.find(name);
  return property == table.user_collected_properties.end() ? std::string_view() : property->second;
}

// A row that cannot be read counts as live.
double measure_dead_share(const RowSample& sample, Engine& engine) {
  double share = 0;
  const auto compare_size = [&](std::string_view /*key*/, std::string_view value) {
    if (value.size() < sample.value_size_bytes) {
      share = 1 - (static_cast<double>(value.size()) / sample.value_size_bytes);
    }
    return true;
  };
  engine.get_values(std::array{std::string_view(sample.key)}, compare_size).IgnoreError();
  yield_to_reactors(/*work_ns=*/50'000);
  return share;
}

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_row_sampler_factory() {
  return std::make_shared<RowSamplerFactory>();
}

bool may_affect_keys_below(const rocksdb::TableProperties& table, std::string_view end_key) {
  return table.num_range_deletions > 0 || find_property(table, first_key_property) < end_key;
}

double estimate_dead_share(const SortedRun& run, const PropertiesByName& properties,
                           Engine& engine) {
  const uint64_t stride_bytes = (run.size_bytes / lookups_per_run) + 1;
  uint64_t offset = stride_bytes / 2;  // In the current table.
  double share_sum = 0;
  for (const TableInfo& table : run.tables) {
    const auto entry = properties.find(table.name);
    const std::string_view encoded =
        entry == properties.end() ? "" : find_property(*entry->second, samples_property);
    const auto samples = encoded.empty() ? std::vector<RowSample>()
                                         : decode_trusted<std::vector<RowSample>>(encoded);
    for (; offset < table.size_bytes; offset += stride_bytes) {
      if (samples.empty()) continue;
      share_sum += measure_dead_share(samples[offset * samples.size() / table.size_bytes], engine);
    }
    offset -= table.size_bytes;
  }
  return share_sum / lookups_per_run;
}

}  // namespace hivegraph::storage
