// The keys of the graph key space. Numbers are big-endian.
//
//   section start   'g', hash of the vertex (8), type (2), section kind (1)
//   position        section start, complement of the time (6), complement of the neighbor (8)
//   properties      position in the edge index, 'p'
//   tombstone       position in the edge index, 't'. Only store versions 5 and 6 write it.
//   add record      position in a reverse list, 'a'. Only store version 6 writes it.
//
// Keys ascend from the newest link to the oldest. The edge index is ordered by neighbor alone, so
// its positions have time zero. A shard boundary is a position, or no longer than a section start.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/key_range.h"
#include "base/mix_bits.h"
#include "graph/types.h"

namespace hivegraph::graph {

inline constexpr size_t section_key_size_bytes = 12;
inline constexpr size_t position_key_size_bytes = section_key_size_bytes + link_size_bytes;
inline constexpr size_t properties_key_size_bytes = position_key_size_bytes + 1;

constexpr uint64_t hash_vertex(VertexId vertex) { return mix_bits(static_cast<uint64_t>(vertex)); }
VertexId invert_vertex_hash(uint64_t hash);

// Returns the first hash of interval `index` of `count` equal intervals, modulo 2^64.
uint64_t get_partition_start(uint64_t index, uint64_t count);

// Holds any graph key without allocating.
class Key {
 public:
  Key() = default;
  explicit Key(std::string_view bytes) { append(bytes); }

  void append(std::string_view bytes) {
    std::memcpy(&bytes_[size_], bytes.data(), bytes.size());
    size_ += bytes.size();
  }
  std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  std::array<char, properties_key_size_bytes> bytes_{};
  size_t size_ = 0;
};

enum class SectionKind : uint8_t { Index, Forward, Reverse };

// The contiguous keys of one list, or of the edge index and properties of one forward list.
class Section {
 public:
  Section(uint64_t vertex_hash, EdgeType type, SectionKind kind) {
    char* output = store_value(prefix_.data(), key_space_prefix);
    output = store_value(output, __builtin_bswap64(vertex_hash));
    store_value(store_value(output, __builtin_bswap16(static_cast<uint16_t>(type))), kind);
  }
  explicit Section(const ListId& list)
      : Section(hash_vertex(list.vertex), list.type, get_list_kind(list.direction)) {}

  // Returns the section of `key`, which is padded with zeros if it is short.
  static Section from_key(std::string_view key);
  static SectionKind get_list_kind(Direction direction) {
    return direction == Direction::Out ? SectionKind::Forward : SectionKind::Reverse;
  }

  uint64_t get_vertex_hash() const { return __builtin_bswap64(load_value<uint64_t>(&prefix_[1])); }
  EdgeType get_type() const {
    return EdgeType{__builtin_bswap16(load_value<uint16_t>(&prefix_[9]))};
  }
  SectionKind get_kind() const { return static_cast<SectionKind>(prefix_.back()); }
  // Returns the section of `kind` with the same vertex and type.
  Section get_sibling(SectionKind kind) const {
    Section sibling = *this;
    sibling.prefix_.back() = static_cast<char>(kind);
    return sibling;
  }

  // Returns what determines the order of `link` in this section.
  Link get_sort_key(Link link) const {
    return get_kind() == SectionKind::Index ? Link{0, link.neighbor} : link;
  }

  std::string_view get_start_key() const { return {prefix_.data(), prefix_.size()}; }

  // The position of `max_link` is the start of the section.
  Key get_position_key(Link link) const {
    link = get_sort_key(link);
    Key key(get_start_key());
    if (link == max_link) return key;
    key.append(view_bytes(__builtin_bswap64(~link.time_ms)).substr(2));
    key.append(view_bytes(__builtin_bswap64(~static_cast<uint64_t>(link.neighbor))));
    return key;
  }

  // Returns nullopt unless `key` is a position that follows the start of this section.
  std::optional<Link> parse_position_key(std::string_view key) const {
    if (key.size() != position_key_size_bytes || !key.starts_with(get_start_key())) return {};
    const auto load_complement = [&](size_t offset) {
      return ~__builtin_bswap64(load_value<uint64_t>(&key[offset]));
    };
    return Link{load_complement(section_key_size_bytes - 2) & max_time_ms,
                VertexId{load_complement(section_key_size_bytes + 6)}};
  }

  // A quick sufficient test that `range` contains every key of the vertex.
  bool is_vertex_inside(const KeyRange& range) const {
    const auto load_hash = [](const std::string& key) {
      return __builtin_bswap64(load_value<uint64_t>(&key[1]));
    };
    return std::min(range.start.size(), range.end.size()) > sizeof(uint64_t) &&
           load_hash(range.start) < get_vertex_hash() && get_vertex_hash() < load_hash(range.end);
  }

  bool is_position_inside(Link link, const KeyRange& range) const {
    return is_vertex_inside(range) || range.contains(get_position_key(link).view());
  }

  bool overlaps(const KeyRange& range) const {
    return std::string_view(range.start).substr(0, section_key_size_bytes) <= get_start_key() &&
           get_start_key() < range.end;
  }

  auto operator<=>(const Section&) const = default;

 private:
  Section() = default;

  std::array<char, section_key_size_bytes> prefix_{};
};

// Returns the position of the index entry, the forward link or the reverse link of `edge`.
inline Key get_edge_key(const EdgeId& edge, uint64_t time_ms, SectionKind kind) {
  const bool is_reverse = kind == SectionKind::Reverse;
  return Section(hash_vertex(is_reverse ? edge.target : edge.source), edge.type, kind)
      .get_position_key({time_ms, is_reverse ? edge.source : edge.target});
}

Key get_properties_key(const EdgeId& edge);

// See graph/shard/legacy_losses.h for these two kinds of keys.
Key get_tombstone_key(const EdgeId& edge);
bool is_tombstone_key(std::string_view key);
Key get_add_record_key(std::string_view position_key);
bool is_add_record_key(std::string_view key);

}  // namespace hivegraph::graph
