#include "storage/engine/key_filter.h"

#include <absl/numeric/int128.h>
#include <xxhash.h>

#include <utility>

#include "runtime/thread_scheduling.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

// Any key makes a page resident, so the size follows the data instead of the memory limit.
constexpr size_t bytes_per_existing_key = 2;
constexpr size_t layer_growth_factor = 4;
// At this density about half of the absent keys pass, which does not repay a scan.
constexpr size_t max_keys_per_byte = 3;

uint64_t estimate_key_count(rocksdb::DB& database) {
  uint64_t key_count = 0;
  database.GetIntProperty(rocksdb::DB::Properties::kEstimateNumKeys, &key_count);
  return key_count;
}

uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

uint64_t get_bit_mask(uint64_t hash) {
  uint64_t mask = 0;
  for (int count = 0; count < 4; ++count, hash /= 64) mask |= uint64_t{1} << (hash % 64);
  return mask;
}

std::atomic<uint64_t>& get_word(const MemoryRegion& layer, uint64_t hash) {
  const size_t index = absl::Uint128High64(absl::uint128(hash) * (layer.size() / sizeof(hash)));
  return reinterpret_cast<std::atomic<uint64_t>*>(layer.data())[index];
}

}  // namespace

void KeyFilter::Inserter::add_key(std::string_view key) {
  hashes_[hash_count_++] = hash_key(key);
  if (hash_count_ == hashes_.size()) flush_keys();
}

void KeyFilter::Inserter::flush_keys() {
  const std::span hashes(hashes_.data(), std::exchange(hash_count_, 0));
  const auto layers = std::span(filter_.layers_).first(filter_.layer_count_);
  for (const auto& layer : layers) {
    for (const uint64_t hash : hashes) __builtin_prefetch(&get_word(*layer, hash));
  }
  size_t new_key_count = 0;
  for (const uint64_t hash : hashes) {
    if (filter_.contains_hash(hash)) continue;
    get_word(*layers.back(), hash) |= get_bit_mask(hash);
    ++new_key_count;
  }
  if (new_key_count > 0) filter_.count_new_keys(new_key_count);
}

void KeyFilter::count_new_keys(size_t key_count) {
  const std::lock_guard lock(growth_mutex_);
  newest_layer_key_count_ += key_count;
  const size_t size_bytes = layers_[layer_count_ - 1]->size();
  if (newest_layer_key_count_ * bytes_per_existing_key < size_bytes ||
      remaining_size_bytes_ < size_bytes || layer_count_ == layers_.size()) {
    return;
  }
  // Faulting in a huge page would take the core from a reactor for milliseconds.
  remaining_size_bytes_ -=
      layers_[layer_count_]
          .emplace(std::min(size_bytes * layer_growth_factor, remaining_size_bytes_),
                   /*uses_huge_pages=*/false)
          .size();
  newest_layer_key_count_ = 0;
  ++layer_count_;
}

KeyFilter::KeyFilter(rocksdb::DB& database, size_t max_size_bytes, size_t base_size_bytes)
    : remaining_size_bytes_(max_size_bytes) {
  const size_t size_bytes = std::min(
      max_size_bytes, base_size_bytes + (estimate_key_count(database) * bytes_per_existing_key));
  layers_[0].emplace(size_bytes, /*uses_huge_pages=*/true);
  remaining_size_bytes_ -= size_bytes;
  if (estimate_key_count(database) > size_bytes * max_keys_per_byte) return;
  is_scanning_ = true;
  scan_thread_ = std::jthread([this, &database](const std::stop_token& stop_token) {
    set_up_executor_thread("key-filter");
    set_background_priority();
    add_existing_keys(database, stop_token);
    is_scanning_ = false;
  });
}

bool KeyFilter::may_contain(std::string_view key) const {
  return !is_complete_ || contains_hash(hash_key(key));
}

bool KeyFilter::contains_hash(uint64_t hash) const {
  const uint64_t mask = get_bit_mask(hash);
  return std::ranges::any_of(std::span(layers_).first(layer_count_), [&](const auto& layer) {
    return (get_word(*layer, hash) & mask) == mask;
  });
}

void KeyFilter::add_existing_keys(rocksdb::DB& database, const std::stop_token& stop_token) {
  const std::unique_ptr<rocksdb::Iterator> row(database.NewIterator(make_read_options()));
  Inserter inserter(*this);
  for (row->SeekToFirst(); row->Valid(); row->Next()) {
    if (stop_token.stop_requested()) return;
    inserter.add_key(row->key().ToStringView());
    yield_to_reactors(estimate_row_work_ns(row->value().size()));
  }
  inserter.flush_keys();
  // After an error all reads go to the database, which reports it to their callers.
  is_complete_ = row->status().ok();
}

}  // namespace hivegraph::storage
