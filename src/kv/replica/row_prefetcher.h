#pragma once

#include <boost/container/static_vector.hpp>

#include <vector>

#include "slices/shard_rows.h"

namespace hivegraph::kv {

// Collects the keys that a batch of operations is about to access, and overlaps the CPU cache
// misses of their lookups. The keys must stay valid until the next flush_keys().
class RowPrefetcher {
 public:
  void add_key(const slices::ShardRows& rows, std::string_view key, bool is_read = true) {
    if (hints_.size() == max_hint_count) flush_keys();
    hints_.push_back(rows.create_hint(key, is_read));
  }

  void flush_keys() {
    if (hints_.size() > 1) slices::ShardRows::prefetch_keys({hints_.data(), hints_.size()});
    hints_.clear();
  }

 private:
  static constexpr size_t max_hint_count = 32;

  boost::container::static_vector<slices::ShardRows::KeyHint, max_hint_count> hints_;
};

// The same for keys that state machines append to a buffer, each with its length.
class BufferedRowPrefetcher {
 public:
  ByteBuffer& get_keys() { return keys_; }
  // Names the shard of the keys that were appended since the previous call.
  void assign_keys(const slices::ShardRows& rows, bool is_read) {
    groups_.push_back({&rows, keys_.size(), is_read});
  }

  void flush_keys() {
    RowPrefetcher prefetcher;
    ByteReader input(keys_.view());
    for (const auto& [rows, end_offset, is_read] : groups_) {
      while (keys_.size() - input.get_remaining().size() < end_offset) {
        prefetcher.add_key(*rows, input.read_string(), is_read);
      }
    }
    prefetcher.flush_keys();
    keys_.clear();
    groups_.clear();
  }

 private:
  struct Group {
    const slices::ShardRows* rows;
    size_t end_offset;
    bool is_read;
  };

  ByteBuffer keys_;
  std::vector<Group> groups_;
};

}  // namespace hivegraph::kv
