#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory>
#include <memory_resource>
#include <mutex>
#include <vector>

#include "storage/cache.h"
#include "storage/key_sort.h"

namespace hivegraph::storage {

// Reduces a value to what a scan needs of it. Runs on any thread.
using ValueDigest = uint64_t (*)(std::string_view value);

inline uint64_t get_value_size(std::string_view value) { return value.size(); }

// An engine snapshot with copies of the changes that it lacks. One thread builds it, and any thread
// may scan it afterwards. The first scan sorts the changes, which keeps that work off the reactor.
class MergedSnapshot final : public EngineSnapshot {
 public:
  // With a `digest`, each row holds the digest's bytes instead of its value. `total_used_bytes`
  // includes the copies for as long as they exist.
  MergedSnapshot(ValueDigest digest, std::shared_ptr<std::atomic<size_t>> total_used_bytes)
      : digest_(digest), total_used_bytes_(std::move(total_used_bytes)) {}
  ~MergedSnapshot() override { *total_used_bytes_ -= used_bytes_; }

  void set_base(std::shared_ptr<const EngineSnapshot> base) { base_ = std::move(base); }
  bool has_change(std::string_view key) const {
    return unsorted_changes_.contains(HashedChange(Change{key}));
  }
  // `key` must have no change yet.
  void add_change(std::string_view key, const UnsavedChange& change);
  size_t get_used_bytes() const { return used_bytes_; }

  absl::Status scan(const KeyRange& range, ScanVisitor visit) const override;
  uint64_t get_skipped_key_count() const override {
    return skipped_key_count_ + base_->get_skipped_key_count();
  }

 private:
  struct Change {
    std::string_view key;
    std::string_view bytes;
    bool is_patch = false;  // Otherwise `bytes` is the row's content, or empty for a deleted key.
  };
  // Growing a set of these reads no key.
  struct HashedChange {
    explicit HashedChange(const Change& source) : hash(absl::HashOf(source.key)), change(&source) {}
    bool operator==(const HashedChange& other) const {
      return hash == other.hash && change->key == other.change->key;
    }

    size_t hash;
    const Change* change;
  };
  struct StoredHash {
    size_t operator()(const HashedChange& item) const { return item.hash; }
  };

  // The result is `value`, or points to `digest_buffer`.
  std::string_view apply_digest(std::string_view value, uint64_t& digest_buffer) const;
  std::string_view copy_bytes(std::string_view bytes);
  void sort_changes() const;

  ValueDigest digest_;
  std::shared_ptr<std::atomic<size_t>> total_used_bytes_;
  size_t used_bytes_ = 0;
  std::shared_ptr<const EngineSnapshot> base_;
  std::pmr::monotonic_buffer_resource arena_;
  mutable absl::flat_hash_set<HashedChange, StoredHash> unsorted_changes_;  // Until the first scan.
  mutable std::vector<SortItem<Change>> sorted_changes_;
  mutable std::once_flag sort_flag_;
  mutable std::atomic<uint64_t> skipped_key_count_ = 0;
};

}  // namespace hivegraph::storage
