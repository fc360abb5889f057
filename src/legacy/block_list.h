#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string_view>

#include "graph/layout/keys.h"
#include "kv/shard_data.h"

namespace hivegraph::graph::legacy {

// The keys of one shard.
struct ListStorage {
  kv::ShardData& data;
  const KeyRange& range;
  size_t max_block_link_count;
};

// The part of a section that lies in one shard: a sorted set of links, stored in blocks.
//
// The header is stored under the greater of the section's start and the shard's start. It holds the
// link count, a directory with the upper bound and link count of each older block, and the newest
// block. An older block is stored under the position of its bound. Directory and blocks are ordered
// oldest first, so that adding a recent link appends. Every access is a point lookup.
//
// An object is a temporary view: use one at a time for a section, and not across reactor callbacks.
// A call that returns false or nullopt has changed nothing and has started the loads that it needs.
class BlockList {
 public:
  // Newest first. The links within a span are oldest first.
  using Spans = absl::InlinedVector<LinkSpan, 4>;

  // Where a link is or would be inserted. Valid until the list changes.
  struct Position {
    size_t block_index = 0;
    LinkSpan block;
    size_t link_index = 0;
    bool is_found = false;

    // Returns the index of the first greater link.
    size_t get_end_index() const { return link_index + (is_found ? 1 : 0); }
  };

  // The start of a header.
  struct Summary {
    uint32_t link_count = 0;
    uint32_t directory_size : 24 = 0;
    uint32_t flags : 8 = 0;
  };

  BlockList(const ListStorage& storage, const Section& section);

  // The list is empty until this has succeeded, and must not be changed. The section must overlap
  // the shard.
  [[nodiscard]] bool load_header();

  const Section& get_section() const { return section_; }
  size_t get_link_count() const { return summary_.link_count; }
  // The newest block, which is in the header, has this index.
  size_t get_directory_size() const { return summary_.directory_size; }
  Link get_block_bound(size_t block_index) const;
  size_t get_block_link_count(size_t block_index) const;
  LinkSpan get_newest_block() const;
  // Whether the sizes in `value` are those of a header.
  static bool is_header(std::string_view value);
  // Returns the packed links of the newest block in a stored header.
  static std::string_view get_header_links(std::string_view header);

  // Flags are the caller's. Removing the last link clears them.
  uint8_t get_flags() const { return summary_.flags; }
  void set_flags(uint8_t flags);

  std::optional<Position> find_link(Link link) const;
  // Like find_link(), and also loads everything that set_presence() will need.
  std::optional<Position> prepare_change(Link link, bool is_present) const;
  // Inserts or removes `link`, unless it is already in that state.
  void set_presence(const Position& position, Link link, bool is_present);
  [[nodiscard]] bool set_presence(Link link, bool is_present);

  std::optional<size_t> count_links_up_to(Link newest) const;
  // Returns a part of `range` that holds its oldest `limit` links, and under two blocks of others.
  LinkRange narrow_to_oldest(LinkRange range, size_t limit) const;
  // Appends the newest `limit` links of `range` to `spans` and returns their number.
  std::optional<size_t> read_links(const LinkRange& range, size_t limit, Spans& spans) const;

  // Moves the links up to `bound` to a new list whose header is at the position of `bound`.
  [[nodiscard]] bool split_at(Link bound);
  // Absorbs `older`, the part in the following shard.
  void merge_with(const BlockList& older);

 private:
  static size_t get_entry_offset(size_t block_index);
  static std::string encode_header(uint8_t flags, std::string_view directory, LinkSpan block);

  std::string_view get_directory(size_t begin, size_t end) const;
  Key get_block_key(size_t block_index) const;
  size_t find_block(Link link) const;
  std::optional<LinkSpan> load_block(size_t block_index) const;
  LinkSpan get_loaded_block(size_t block_index) const;
  Position search_block(size_t block_index, LinkSpan block, Link link) const;
  std::optional<size_t> choose_blocks_to_merge(size_t block_index) const;

  void overwrite_header(size_t offset, std::string_view bytes);
  void splice_header(size_t offset, size_t erased_size_bytes, std::string_view inserted);
  void splice_block(const Position& position, size_t erased_count, LinkSpan inserted);
  void split_block(size_t block_index);
  void merge_blocks(size_t older_index);
  void replace_header(std::string_view header);
  void store_summary();

  ListStorage storage_;
  Section section_;
  Key header_key_;
  std::string_view header_;
  Summary summary_;
};

}  // namespace hivegraph::graph::legacy
