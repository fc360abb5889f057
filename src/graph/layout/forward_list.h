#pragma once

#include <optional>

#include "graph/layout/block_list.h"

namespace hivegraph::graph {

// The two records of an edge that are stored under its source.
struct ForwardRecords {
  bool index_entry = false;
  bool link = false;
};

// One shard's part of a forward list and of its edge index.
//
// A list of one block that lies in one shard with its index section stores no index: its links are
// searched directly and double as index entries. It gets an index when it fills the block or a
// shard boundary divides it, and keeps that until it is empty. The rules of BlockList apply.
class ForwardList {
 public:
  // `section` is either section of the list.
  ForwardList(const ListStorage& storage, const Section& section);

  // Must succeed before any other call.
  [[nodiscard]] bool load_headers();

  // A part that lies outside the shard, and an index that is not stored, appear empty.
  const BlockList& get_links() const { return links_; }
  const BlockList& get_index() const { return index_; }

  bool is_undivided() const { return is_undivided_; }

  // Returns which records of the edge with `link` lie in the shard.
  ForwardRecords get_local_records(Link link) const;

  // Sets `time_ms` to the time in the index entry of `target`, which must be local, or to nullopt.
  [[nodiscard]] bool find_time(VertexId target, std::optional<uint64_t>& time_ms) const;

  // Overlaps the memory accesses that find_time() makes for the local ones of `packed_targets`.
  void prefetch_index_entries(std::string_view packed_targets) const;

  // Returns up to `limit` local index entries from `max_target` down, or nullopt while they load.
  std::optional<std::vector<Link>> read_index_entries(VertexId max_target, size_t limit) const;

  // Inserts or removes `records`, which must be local.
  [[nodiscard]] bool set_presence(Link link, ForwardRecords records, bool is_present);

  // False if no local index entry has properties, which saves a lookup or a deletion of their key.
  bool may_have_properties() const;
  void mark_properties();

  // Stores the index, before a shard boundary divides the list. Needs no further load.
  void build_index();
  // Records that the index is stored, after a merge has removed a boundary. The header of the
  // index must be cached.
  void mark_indexed();

 private:
  kv::ShardData& data_;
  const KeyRange& range_;
  size_t max_block_link_count_;
  BlockList index_;
  BlockList links_;
  bool is_undivided_;  // Both sections lie entirely in the shard.
  bool is_indexed_ = false;
};

}  // namespace hivegraph::graph
