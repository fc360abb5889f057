#include "graph/layout/keys.h"

#include <absl/numeric/int128.h>

namespace hivegraph::graph {
namespace {

constexpr std::string_view tombstone_suffix = "t";
constexpr std::string_view add_record_suffix = "a";

Key extend_index_key(const EdgeId& edge, std::string_view suffix) {
  Key key = get_edge_key(edge, /*time_ms=*/0, SectionKind::Index);
  key.append(suffix);
  return key;
}

}  // namespace

VertexId invert_vertex_hash(uint64_t hash) {
  // The factors are the inverses, modulo 2^64, of those in mix_bits().
  hash = (hash ^ hash >> 31 ^ hash >> 62) * 0x319642b2d24d8ec3;
  hash = (hash ^ hash >> 27 ^ hash >> 54) * 0x96de1b173f119089;
  return VertexId{hash ^ hash >> 30 ^ hash >> 60};
}

uint64_t get_partition_start(uint64_t index, uint64_t count) {
  return absl::Uint128Low64(absl::MakeUint128(index, 0) / count);
}

Section Section::from_key(std::string_view key) {
  Section section;
  store_bytes(section.prefix_.data(), key.substr(0, section_key_size_bytes));
  return section;
}

Key get_properties_key(const EdgeId& edge) { return extend_index_key(edge, "p"); }

Key get_tombstone_key(const EdgeId& edge) { return extend_index_key(edge, tombstone_suffix); }

bool is_tombstone_key(std::string_view key) {
  return key.size() > position_key_size_bytes && key.ends_with(tombstone_suffix);
}

Key get_add_record_key(std::string_view position_key) {
  // The position of `max_link` omits its zero bytes.
  std::array<char, position_key_size_bytes> position{};
  store_bytes(position.data(), position_key);
  Key key(view_bytes(position));
  key.append(add_record_suffix);
  return key;
}

bool is_add_record_key(std::string_view key) {
  return key.size() > position_key_size_bytes && key.ends_with(add_record_suffix);
}

}  // namespace hivegraph::graph
