#pragma once

#include <vector>

#include "slices/key_prefetcher.h"

namespace hivegraph::kv {

// The keys that state machines name for prefetching, each with its length.
class RowKeyBuffer {
 public:
  ByteBuffer& get_keys() { return keys_; }
  // Names the shard of the keys that were appended since the previous call.
  void assign_keys(const slices::ShardRows& rows, bool is_read) {
    groups_.push_back({&rows, keys_.size(), is_read});
  }

  // Adds the keys to `prefetcher`. They stay valid until the next one is appended.
  void move_keys_to(slices::KeyPrefetcher& prefetcher) {
    ByteReader input(keys_.view());
    for (const auto& [rows, end_offset, is_read] : groups_) {
      while (keys_.size() - input.get_remaining().size() < end_offset) {
        prefetcher.add_key(*rows, input.read_string(), is_read);
      }
    }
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
