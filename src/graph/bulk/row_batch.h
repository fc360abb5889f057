// The rows of a bulk load, in the one format that clients send and that shards log.
//
// A batch is a sequence of groups. A group is the hash of a vertex (8, little-endian), a RowKind
// (1), a row count of 1 to 255 (1), and those rows. A row is the suffix of its link (14; see
// link_rows.h), and for properties also their size (4) and their bytes. Any order is valid, but key
// order is the cheapest: ascending hashes, OUT before IN, and descending links.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/types.h"
#include "graph/layout/link_rows.h"

namespace hivegraph::graph {

inline constexpr size_t max_row_batch_size_bytes = mebibyte;

// Clients send only the first three.
enum class RowKind : uint8_t {
  Forward,
  Reverse,
  Properties,
  // Properties under the key of their forward link, until the oldest duplicate is known.
  StagedProperties,
  Index,
};

inline bool has_row_value(RowKind kind) {
  return kind == RowKind::Properties || kind == RowKind::StagedProperties;
}

inline SectionKind get_section_kind(RowKind kind) {
  if (kind == RowKind::Reverse) return SectionKind::Reverse;
  const bool is_forward = kind == RowKind::Forward || kind == RowKind::StagedProperties;
  return is_forward ? SectionKind::Forward : SectionKind::Index;
}

class RowBatchBuilder {
 public:
  static constexpr size_t group_header_size_bytes = 10;

  // `vertex_hash` is hash_vertex() of the list's vertex.
  void add_link(Direction direction, uint64_t vertex_hash, Link link) {
    add_row(direction == Direction::Out ? RowKind::Forward : RowKind::Reverse, vertex_hash, link);
  }
  // The same process must also send the forward link. `properties` must not be empty.
  void add_properties(uint64_t source_hash, Link forward_link, std::string_view properties) {
    add_row(RowKind::Properties, source_hash, forward_link, properties);
  }

  void add_row(RowKind kind, uint64_t vertex_hash, Link link, std::string_view value = {}) {
    if (row_count_ == 0 || row_count_ == UINT8_MAX || kind != kind_ || vertex_hash != hash_) {
      store_value(store_value(bytes_.extend(group_header_size_bytes), vertex_hash), kind);
      count_offset_ = bytes_.size() - 1;
      row_count_ = 0;
      kind_ = kind;
      hash_ = vertex_hash;
    }
    store_value(bytes_.data() + count_offset_, ++row_count_);
    store_suffix(bytes_.extend(link_size_bytes), link);
    if (has_row_value(kind)) bytes_.append_string(value);
  }

  // `groups` is a batch.
  void append_groups(std::string_view groups) {
    bytes_.append(groups);
    row_count_ = 0;
  }

  std::string_view get_bytes() const { return bytes_.view(); }
  bool empty() const { return bytes_.empty(); }
  void clear() {
    bytes_.clear();
    row_count_ = 0;
  }

 private:
  ByteBuffer bytes_;
  // These describe the last group.
  uint64_t hash_ = 0;
  size_t count_offset_ = 0;
  RowKind kind_{};
  uint8_t row_count_ = 0;
};

// A view of one group.
struct RowGroup {
  // Fails `input` unless it starts with a whole group.
  static RowGroup read_group(ByteReader& input);

  Section get_section(EdgeType type) const { return {vertex_hash, type, get_section_kind(kind)}; }
  // Calls `visit` with the link and the value of each row.
  void visit_rows(auto visit) const {
    for (ByteReader rows(bytes.substr(RowBatchBuilder::group_header_size_bytes)); !rows.empty();) {
      const Link link = load_suffix(rows.read_bytes(link_size_bytes).data());
      visit(link, has_row_value(kind) ? rows.read_string() : std::string_view());
    }
  }

  uint64_t vertex_hash = 0;
  RowKind kind{};
  std::string_view bytes;  // With the header.
};

void visit_groups(std::string_view batch, auto visit) {
  for (ByteReader input(batch); !input.empty();) visit(RowGroup::read_group(input));
}

// Returns InvalidArgument unless a client may send `batch`.
absl::Status validate_row_batch(std::string_view batch);

// Returns `batch` with StagedProperties in place of Properties.
std::string stage_properties(std::string_view batch);

// Returns the key of the row of `link` in `section`, for one of the two kinds of properties.
Key get_properties_key(const Section& section, Link link);

}  // namespace hivegraph::graph
