#pragma once

#include <list>
#include <map>
#include <span>
#include <vector>

#include "base/key_range.h"
#include "storage/cache.h"

namespace hivegraph::storage {

// A range that holds no key, and the number of deleted keys that a scan of it steps over.
struct DeletedRange {
  KeyRange range;
  uint64_t skipped_key_count = 0;
};

// Remembers the ranges in which scans found only deleted keys, so that later scans omit them.
class DeletedRanges {
 public:
  // Stepping over fewer keys is faster than seeking past them.
  static constexpr uint64_t min_skipped_key_count = 256;

  struct Scan {
    KeyRange range;
    CacheGeneration generation = 0;  // Of the replica that owns the range.
    std::vector<std::string> written_keys;
  };
  using ScanHandle = std::list<Scan>::iterator;

  // Call it before the scan takes its first snapshot.
  ScanHandle begin_scan(const KeyRange& range, CacheGeneration generation);
  // Returns the first known range that overlaps `range`, or null. Any other call invalidates it.
  const DeletedRange* find_first_range(const KeyRange& range, CacheGeneration generation);
  void finish_scan(ScanHandle scan, std::span<const DeletedRange> found_ranges);

  bool is_idle() const { return entries_.empty() && scans_.empty(); }
  void record_write(std::string_view key);

 private:
  struct Entry {
    DeletedRange deleted;
    CacheGeneration generation = 0;
  };

  void add_range(const DeletedRange& deleted, CacheGeneration generation);
  void remove_key(std::string_view key);

  std::map<std::string, Entry, std::less<>> entries_;  // Disjoint, by their ends.
  std::list<Scan> scans_;
};

}  // namespace hivegraph::storage
