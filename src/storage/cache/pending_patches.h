#pragma once

#include <string>
#include <vector>

#include "storage/patch.h"

namespace hivegraph::storage {

// Changes of values that are not cached, indexed by the hash of their keys.
class PendingPatches {
 public:
  // Allocates nothing until the first change.
  explicit PendingPatches(size_t bucket_count = 1) : bucket_count_(bucket_count) {}

  // Returns an empty set with room for twice as many changes, because growth would copy megabytes.
  PendingPatches create_successor() const;

  void prefetch_bucket(uint32_t hash) const {
    if (!buckets_.empty()) __builtin_prefetch(&buckets_[hash % bucket_count_]);
  }
  void add_change(std::string_view key, uint32_t hash, const Splice& splice);

  // Reads no key, so it can return true for another key's changes.
  bool may_contain(uint32_t hash) const { return find_newest_node(hash) != nullptr; }
  void append_patch(std::string_view key, uint32_t hash, ByteBuffer& patch) const;

  // The keys are in the order of their changes, and can repeat.
  size_t get_key_count() const { return nodes_.size(); }
  std::string_view get_key(size_t index) const {
    ByteReader change(changes_.view().substr(nodes_[index].offset));
    return read_change_key(change);
  }

  std::string_view get_change_list() const { return changes_.view(); }
  // Reserved memory does not count, because it is not resident until it is written.
  size_t get_used_bytes() const {
    return changes_.size() + (nodes_.size() * sizeof(Node)) + (buckets_.size() * sizeof(Bucket));
  }

 private:
  // A change that has a key, and the following ones that have none. Numbered from one.
  struct Node {
    uint32_t hash;
    uint32_t previous_number;  // In the same bucket.
    uint64_t offset;
  };

  struct Bucket {
    uint32_t newest_number = 0;
    uint32_t filter_bits = 0;  // A Bloom filter of its hashes, because each node is a cache miss.
  };

  static uint32_t get_filter_bits(uint32_t hash) {
    return (1U << (hash >> 27)) | (1U << ((hash >> 22) % 32));
  }
  const Node* find_newest_node(uint32_t hash) const;
  const Node* find_node(uint32_t first_number, uint32_t hash) const;

  size_t bucket_count_;
  ChangeListWriter changes_;
  std::vector<Node> nodes_;
  std::vector<Bucket> buckets_;
};

}  // namespace hivegraph::storage
