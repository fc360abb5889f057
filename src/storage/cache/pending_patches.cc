#include "storage/cache/pending_patches.h"

namespace hivegraph::storage {

PendingPatches PendingPatches::create_successor() const {
  PendingPatches successor(bucket_count_);
  successor.changes_ = ChangeListWriter(2 * changes_.size());
  successor.nodes_.reserve(2 * nodes_.size());
  return successor;
}

void PendingPatches::add_change(std::string_view key, uint32_t hash, const Splice& splice) {
  const size_t offset = changes_.size();
  changes_.add_change(key, splice);
  if (ByteReader change(changes_.view().substr(offset)); read_change_key(change).empty()) return;
  buckets_.resize(bucket_count_);
  Bucket& bucket = buckets_[hash % bucket_count_];
  nodes_.push_back({hash, bucket.newest_number, offset});
  bucket.newest_number = nodes_.size();
  bucket.filter_bits |= get_filter_bits(hash);
}

const PendingPatches::Node* PendingPatches::find_newest_node(uint32_t hash) const {
  if (buckets_.empty()) return nullptr;
  const Bucket& bucket = buckets_[hash % bucket_count_];
  if ((get_filter_bits(hash) & ~bucket.filter_bits) != 0) return nullptr;
  return find_node(bucket.newest_number, hash);
}

const PendingPatches::Node* PendingPatches::find_node(uint32_t first_number, uint32_t hash) const {
  for (uint32_t number = first_number; number != 0; number = nodes_[number - 1].previous_number) {
    if (nodes_[number - 1].hash == hash) return &nodes_[number - 1];
  }
  return nullptr;
}

void PendingPatches::append_patch(std::string_view key, uint32_t hash, ByteBuffer& patch) const {
  std::vector<uint64_t> offsets;
  for (const Node* node = find_newest_node(hash); node != nullptr;
       node = find_node(node->previous_number, hash)) {
    offsets.push_back(node->offset);
  }
  for (; !offsets.empty(); offsets.pop_back()) {
    ByteReader changes(changes_.view().substr(offsets.back()));
    if (read_change_key(changes) == key) append_key_splices(changes, patch);
  }
}

}  // namespace hivegraph::storage
