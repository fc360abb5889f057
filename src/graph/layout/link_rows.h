// The packed rows of the graph key space. Each has the start of its section as its prefix, and the
// last 14 bytes of its position as its suffix; see keys.h.
//
//   link         no value
//   index entry  the little-endian time of the edge (6)
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "graph/layout/keys.h"
#include "storage/rows.h"

namespace hivegraph::graph {

inline constexpr size_t index_value_size_bytes = 6;

using LinkSuffix = std::array<char, link_size_bytes>;

// Returns the address that follows the suffix.
inline char* store_suffix(char* destination, Link link) {
  store_value(destination, __builtin_bswap64(~link.time_ms << 16));
  return store_value(destination + 6, __builtin_bswap64(~static_cast<uint64_t>(link.neighbor)));
}

inline Link load_suffix(const char* source) {
  return {~__builtin_bswap64(load_value<uint64_t>(source)) >> 16,
          VertexId{~__builtin_bswap64(load_value<uint64_t>(source + 6))}};
}

// Converts stored links to their suffixes in the opposite order, or suffixes to stored links. A
// suffix has the complemented bytes of its stored link in reverse, so both are the same operation.
// `destination` must not overlap `source`. Returns the address that follows the output.
char* store_reversed_complement(char* destination, std::string_view source);

// Returns the link of the index entry whose suffix and value start at `source`.
inline Link load_index_entry(const char* source) {
  return {load_value<uint64_t>(source + link_size_bytes - 2) >> 16, load_suffix(source).neighbor};
}

// Unlike a position key, it has its full size even for `max_link`.
Key get_row_key(const Section& section, Link link);

// Puts or deletes the link, or the index entry if that is the kind of `section`.
void write_link_row(storage::MutationBatch& batch, const Section& section, Link link,
                    bool is_present);

// Reads one shard's part of a section. A call that returns false or nullopt has started a load.
// Ranges in an index section have time zero.
class SectionRows {
 public:
  struct Sample {
    Link bound;
    uint64_t newer_link_count = 0;  // An estimate of the range's links above `bound`.
  };

  SectionRows(storage::RowReader& reader, const Section& section)
      : reader_(reader), section_(section) {}

  const Section& get_section() const { return section_; }

  // Appends the suffixes and values of the first `limit` rows of `range`, and returns their number.
  std::optional<size_t> read_rows(const LinkRange& range, ScanOrder order, size_t limit,
                                  ByteBuffer& output) const;
  // Appends the same rows as links.
  [[nodiscard]] bool read_links(const LinkRange& range, ScanOrder order, size_t limit,
                                std::vector<Link>& links) const;
  std::optional<bool> has_links(const LinkRange& range = {}) const;
  std::optional<uint64_t> count_links(const LinkRange& range,
                                      storage::CountCursor* cursor = nullptr) const;

  // See storage::RowReader. The samples are newest first.
  std::optional<uint64_t> estimate_link_count() const;
  std::optional<std::vector<Sample>> sample_links(const LinkRange& range, size_t max_count) const;

 private:
  storage::RowReader& reader_;
  Section section_;
};

// Whether a shard boundary at `key` divides the rows of a forward list and its index.
inline bool divides_forward_list(std::string_view key) {
  const SectionKind kind = Section::from_key(key).get_kind();
  return kind == SectionKind::Forward ||
         (kind == SectionKind::Index && key.size() == position_key_size_bytes);
}

// Whether `range` holds both sections of the forward list of `section` entirely.
inline bool is_list_undivided(const KeyRange& range, const Section& section) {
  return section.is_vertex_inside(range) ||
         (range.start <= section.get_sibling(SectionKind::Index).get_start_key() &&
          section.get_sibling(SectionKind::Reverse).get_start_key() <= range.end);
}

// Returns a range that encloses `range`, and whose bounds divide no list and separate none from its
// index.
KeyRange extend_to_whole_lists(const KeyRange& range);

}  // namespace hivegraph::graph
