// The digest of a range of the graph's keys, from which `verify` finds the edges whose three copies
// disagree without reading each list. See journal/verification-by-digests.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "graph/layout/keys.h"

namespace hivegraph::graph {

inline constexpr size_t digest_bucket_count = 1024;
inline constexpr uint32_t max_digest_row_count = 1 << 18;
// These bound the size of a page, and the time for which a leader counts its lists without a pause.
inline constexpr size_t max_digest_list_count = 2048;
inline constexpr size_t max_digest_copy_count = 16'384;

// An edge has three copies, one of each SectionKind. Their weights sum to zero, and those of one or
// two do not, so an incomplete edge leaves the sum of its bucket non-zero.
constexpr uint64_t get_copy_weight(SectionKind kind) {
  return std::array<int64_t, 3>{-1, 3, -2}[static_cast<size_t>(kind)];
}

// The low bits select a bucket.
constexpr uint64_t hash_edge(EdgeType type, uint64_t source_hash, uint64_t target_hash,
                             uint64_t time_ms) {
  return mix_bits(mix_bits(source_hash + mix_bits((time_ms << 16) | static_cast<uint16_t>(type))) ^
                  target_hash);
}

// Returns what a copy adds to the sum of its bucket.
constexpr uint64_t weigh_copy(uint64_t edge_hash, SectionKind kind) {
  return mix_bits(~edge_hash) * get_copy_weight(kind);
}

// The hashes from `first` to `last`, both included.
struct HashInterval {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;

  bool contains(uint64_t hash) const { return hash - first <= last - first; }
};

struct DigestCursor {
  std::string key;
  // The list of `key` has index rows before it. Otherwise its links double as index entries.
  bool follows_index = false;
};

struct DigestRequest {
  DigestCursor cursor;
  uint64_t last_hash = UINT64_MAX;  // Of the vertices whose rows are read.
  // Only edges with these sources are summed, and only lists of these vertices are counted.
  HashInterval owned_hashes;
  uint32_t row_limit = max_digest_row_count;
  // One bit for each bucket. Unless it is empty, the page has only the copies in those buckets.
  std::string suspect_buckets;
};

struct EdgeCopy {
  VertexId source{};
  VertexId target{};
  uint64_t time_ms = 0;
  EdgeType type{};
  SectionKind kind{};
};

// The links of one list in one page.
struct ListPart {
  ListId list;
  uint64_t link_count = 0;
};

// Of the lists of one type that lie inside a page, and whose degree the leader has confirmed.
struct ListTotals {
  EdgeType type{};
  uint64_t list_count = 0;
  uint64_t forward_link_count = 0;
  uint64_t reverse_link_count = 0;
};

// Returns the fields of an element of a DigestPage, as EDGE.DIGEST packs them.
template <typename T>
auto tie_digest_fields(T& element) {
  if constexpr (std::is_same_v<const T, const ListTotals>) {
    return std::tie(element.type, element.list_count, element.forward_link_count,
                    element.reverse_link_count);
  } else if constexpr (std::is_same_v<const T, const ListPart>) {
    return std::tie(element.list.type, element.list.direction, element.list.vertex,
                    element.link_count);
  } else if constexpr (std::is_same_v<const T, const EdgeType>) {
    return std::tie(element);
  } else {
    return std::tie(element.type, element.kind, element.source, element.target, element.time_ms);
  }
}

// Each row is read at some instant of the request, with the effects of undecided writes.
struct DigestPage {
  std::optional<DigestCursor> next_cursor;
  std::string sums;  // 64 bits for each bucket.
  std::vector<ListTotals> totals;
  // The other lists, in key order. The first and the last can continue in the adjacent pages.
  std::vector<ListPart> unconfirmed_parts;
  std::vector<EdgeCopy> copies;
  std::vector<EdgeType> closed_types;  // By a bulk load. Their rows were skipped.
};

}  // namespace hivegraph::graph
