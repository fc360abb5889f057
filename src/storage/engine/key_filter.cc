#include "storage/engine/key_filter.h"

#include <absl/numeric/int128.h>
#include <xxhash.h>

#include <utility>

#include "runtime/thread_scheduling.h"
#include "storage/engine/rocksdb_adapter.h"

namespace hivegraph::storage {
namespace {

// Any key makes a page resident, so the size follows the data instead of the memory limit.
constexpr size_t base_size_bytes = 32 * mebibyte;
constexpr size_t bytes_per_existing_key = 2;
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

}  // namespace

void KeyFilter::Inserter::add_key(std::string_view key) {
  hashes_[hash_count_++] = hash_key(key);
  if (hash_count_ == hashes_.size()) flush_keys();
}

void KeyFilter::Inserter::flush_keys() {
  const std::span hashes(hashes_.data(), std::exchange(hash_count_, 0));
  for (const uint64_t hash : hashes) __builtin_prefetch(&filter_.get_word(hash));
  for (const uint64_t hash : hashes) {
    std::atomic<uint64_t>& word = filter_.get_word(hash);
    const uint64_t mask = get_bit_mask(hash);
    if ((word & mask) != mask) word |= mask;
  }
}

KeyFilter::KeyFilter(rocksdb::DB& database, size_t max_size_bytes)
    : words_(std::min(max_size_bytes,
                      base_size_bytes + (estimate_key_count(database) * bytes_per_existing_key)),
             /*uses_huge_pages=*/true) {
  if (estimate_key_count(database) > words_.size() * max_keys_per_byte) return;
  is_scanning_ = true;
  scan_thread_ = std::jthread([this, &database](const std::stop_token& stop_token) {
    set_up_executor_thread("key-filter");
    set_background_priority();
    add_existing_keys(database, stop_token);
    is_scanning_ = false;
  });
}

bool KeyFilter::may_contain(std::string_view key) const {
  if (!is_complete_) return true;
  const uint64_t hash = hash_key(key);
  const uint64_t mask = get_bit_mask(hash);
  return (get_word(hash) & mask) == mask;
}

std::atomic<uint64_t>& KeyFilter::get_word(uint64_t hash) const {
  const size_t index = absl::Uint128High64(absl::uint128(hash) * (words_.size() / sizeof(hash)));
  return reinterpret_cast<std::atomic<uint64_t>*>(words_.data())[index];
}

void KeyFilter::add_existing_keys(rocksdb::DB& database, const std::stop_token& stop_token) {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> row(database.NewIterator(options));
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
