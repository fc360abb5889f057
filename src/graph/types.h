// Vertices, edges, lists and links.
#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace hivegraph::graph {

inline constexpr char key_space_prefix = 'g';

enum class VertexId : uint64_t {};
enum class EdgeType : uint16_t {};
enum class Direction : uint8_t {
  Out,  // The targets of a source.
  In,   // The sources of a target.
};

constexpr uint64_t format_as(VertexId id) { return static_cast<uint64_t>(id); }

inline constexpr VertexId max_vertex_id{std::numeric_limits<uint64_t>::max()};
inline constexpr uint64_t max_time_ms = (uint64_t{1} << 48) - 1;

struct ListId {
  EdgeType type{};
  Direction direction{};
  VertexId vertex{};

  auto operator<=>(const ListId&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const ListId& list) {  // NOLINT(*-identifier-naming)
    return State::combine(std::move(state), list.vertex, list.type, list.direction);
  }
};

struct EdgeId {
  EdgeType type{};
  VertexId source{};
  VertexId target{};

  ListId get_forward_list() const { return {type, Direction::Out, source}; }
  ListId get_reverse_list() const { return {type, Direction::In, target}; }
  auto operator<=>(const EdgeId&) const = default;
};

inline EdgeId get_list_edge(const ListId& list, VertexId neighbor) {
  return list.direction == Direction::Out ? EdgeId{list.type, list.vertex, neighbor}
                                          : EdgeId{list.type, neighbor, list.vertex};
}

// One element of a list. A greater link is newer, and a list is read from its greatest link down.
struct Link {
  uint64_t time_ms = 0;
  VertexId neighbor{};

  auto operator<=>(const Link&) const = default;
};

inline constexpr Link min_link{};
inline constexpr Link max_link{max_time_ms, max_vertex_id};

// Returns the greatest link below `link`, which must not be `min_link`.
inline Link get_predecessor(Link link) {
  if (link.neighbor == VertexId{}) return {link.time_ms - 1, max_vertex_id};
  return {link.time_ms, VertexId{static_cast<uint64_t>(link.neighbor) - 1}};
}

// Returns the least link above `link`, which must not be `max_link`.
inline Link get_successor(Link link) {
  if (link.neighbor == max_vertex_id) return {link.time_ms + 1, VertexId{}};
  return {link.time_ms, VertexId{static_cast<uint64_t>(link.neighbor) + 1}};
}

enum class ScanOrder : uint8_t { Descending, Ascending };

inline bool is_before(Link left, Link right, ScanOrder order) {
  return order == ScanOrder::Ascending ? left < right : left > right;
}

// Returns the link that follows `link` in `order`. `link` must not be the last possible one.
inline Link get_next_link(Link link, ScanOrder order) {
  return order == ScanOrder::Ascending ? get_successor(link) : get_predecessor(link);
}

// A link with the vertex of its list. A merge of lists is read from its greatest element down.
struct VertexLink {
  Link link;
  VertexId vertex{};

  auto operator<=>(const VertexLink&) const = default;
};

// A stored or transmitted link is its little-endian neighbor followed by 48 bits of time.
inline constexpr size_t link_size_bytes = 14;

inline Link load_link(const char* source) {
  return {load_value<uint64_t>(source + 6) >> 16, load_value<VertexId>(source)};
}

// Returns the address that follows the stored link.
inline char* store_link(char* destination, Link link) {
  store_value(destination + 6, link.time_ms << 16);
  store_value(destination, link.neighbor);
  return destination + link_size_bytes;
}

// A view of consecutive stored links.
class LinkSpan {
 public:
  LinkSpan() = default;
  explicit LinkSpan(std::string_view bytes) : bytes_(bytes) {}

  std::string_view get_bytes() const { return bytes_; }
  size_t size() const { return bytes_.size() / link_size_bytes; }
  bool empty() const { return bytes_.empty(); }
  Link operator[](size_t index) const { return load_link(&bytes_[index * link_size_bytes]); }

  void append_reversed(std::vector<Link>& output) const {
    for (size_t index = size(); index > 0; --index) output.push_back((*this)[index - 1]);
  }

  // Returns the links with indexes in [begin, end).
  LinkSpan slice(size_t begin, size_t end) const {
    return LinkSpan(bytes_.substr(begin * link_size_bytes, (end - begin) * link_size_bytes));
  }

 private:
  std::string_view bytes_;
};

// The links from `newest` down to `oldest`, both included. Empty if `newest` < `oldest`.
struct LinkRange {
  Link newest = max_link;
  Link oldest = min_link;

  // Times above `max_time_ms` are allowed.
  static LinkRange from_times(uint64_t since_ms, uint64_t until_ms) {
    return {{std::min(until_ms, max_time_ms), max_vertex_id}, {since_ms, VertexId{}}};
  }

  bool empty() const { return newest < oldest; }
  bool contains(Link link) const { return oldest <= link && link <= newest; }
  Link get_start(ScanOrder order) const { return order == ScanOrder::Ascending ? oldest : newest; }
  // Returns the range from `start` to the bound at which a scan in `order` ends.
  LinkRange get_remainder(Link start, ScanOrder order) const {
    return order == ScanOrder::Ascending ? LinkRange{newest, start} : LinkRange{start, oldest};
  }
  auto operator<=>(const LinkRange&) const = default;
};

}  // namespace hivegraph::graph
