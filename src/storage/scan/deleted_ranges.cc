#include "storage/scan/deleted_ranges.h"

#include <algorithm>

namespace hivegraph::storage {
namespace {

constexpr size_t max_entry_count = 256;

}  // namespace

DeletedRanges::ScanHandle DeletedRanges::begin_scan(const KeyRange& range,
                                                    CacheGeneration generation) {
  return scans_.insert(scans_.end(), {range, generation});
}

const DeletedRange* DeletedRanges::find_first_range(const KeyRange& range,
                                                    CacheGeneration generation) {
  for (auto entry = entries_.upper_bound(range.start);
       entry != entries_.end() && entry->second.deleted.range.start < range.end;
       entry = entries_.erase(entry)) {
    if (entry->second.generation == generation) return &entry->second.deleted;
  }
  return nullptr;
}

void DeletedRanges::finish_scan(ScanHandle scan, std::span<const DeletedRange> found_ranges) {
  for (const DeletedRange& deleted : found_ranges) add_range(deleted, scan->generation);
  for (const std::string& key : scan->written_keys) remove_key(key);
  scans_.erase(scan);
}

void DeletedRanges::record_write(std::string_view key) {
  for (Scan& scan : scans_) {
    if (scan.range.contains(key)) scan.written_keys.emplace_back(key);
  }
  remove_key(key);
}

void DeletedRanges::add_range(const DeletedRange& deleted, CacheGeneration generation) {
  const KeyRange& range = deleted.range;
  if (deleted.skipped_key_count < min_skipped_key_count || range.start >= range.end) return;
  auto entry = entries_.upper_bound(range.start);
  Entry merged{deleted, generation};
  for (; entry != entries_.end() && entry->second.deleted.range.start < range.end;
       entry = entries_.erase(entry)) {
    if (entry->second.generation != generation) continue;
    const KeyRange& other = entry->second.deleted.range;
    KeyRange& bounds = merged.deleted.range;
    bounds = {std::min(bounds.start, other.start), std::max(bounds.end, other.end)};
  }
  entries_.emplace(merged.deleted.range.end, merged);
  if (entries_.size() <= max_entry_count) return;
  entries_.erase(std::ranges::min_element(
      entries_, {}, [](const auto& item) { return item.second.deleted.skipped_key_count; }));
}

void DeletedRanges::remove_key(std::string_view key) {
  const auto entry = entries_.upper_bound(key);
  if (entry == entries_.end() || !entry->second.deleted.range.contains(key)) return;
  const auto [deleted, generation] = std::move(entries_.extract(entry).mapped());
  // Halving the count drops a range that new keys keep dividing.
  const uint64_t count = deleted.skipped_key_count / 2;
  add_range({{deleted.range.start, std::string(key)}, count}, generation);
  add_range({{std::string(key) + '\0', deleted.range.end}, count}, generation);
}

}  // namespace hivegraph::storage
