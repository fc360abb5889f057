// The read requests that a service sends to a shard, and their replies.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "graph/graph_service.h"
#include "graph/layout/keys.h"

namespace hivegraph::graph {

// The first byte of a request. The comments give the body of the reply.
enum class ReadKind : uint8_t {
  Page,       // Links, oldest first.
  Count,      // The 64-bit count of the sub-partition's links in the range.
  Describe,   // An encoded PartDescription.
  CheckEdge,  // Nothing if the edge is absent, or else its 64-bit time.
  // Like CheckEdge, followed by the properties. If their size exceeds a nonzero `limit`, nothing,
  // and `next` is set.
  GetEdge,
  Index,     // Index entries as links, from the edge's target down, least target first.
  Probe,     // Nothing.
  Vertices,  // The request is a VertexScanRequest and the whole reply is an encoded VertexPage.
  // The links of a forward list as one string, then a string of properties for each link, newest
  // first, unless all are empty. Nothing if the caller must use Page and GetEdges instead. The
  // request can be followed by a 64-bit limit for the size of the properties.
  PropertyPage,
  CheckEdges,  // The request is followed by neighbor IDs. An EdgePresence for each.
  // Like CheckEdges, with a 64-bit limit for the size of the properties before the IDs. The time
  // and a string of properties follow each Present. The first edge is never Undetermined.
  GetEdges,
  // The request is followed by the holder's key. Nothing; `next` is set if the seal is granted.
  Seal,
  AscendingSeal,  // The same for the gap of ascending pages.
  RevokeSeal,     // Sent to a holder by the sub-partition with the positions `range`. Nothing.
  AscendingPage,  // Reads from `range.oldest` up. Links, newest first.
  // The request is followed by a VertexLink for each list, with the link from which to read it down
  // to `range.oldest`. One string with the greatest `limit` VertexLinks that were read, in any
  // order, then a VertexLink for each list that must be read further.
  MergePage,
  // The request is this byte. The whole reply is an encoded LossPage.
  Losses,
  // See shard/condition_messages.h for these two.
  CheckGuard,
  CountIndex,
  // This byte and an encoded DigestRequest. The whole reply is an encoded DigestPage.
  Digest,
};

enum class EdgePresence : uint8_t {
  Absent,
  Present,
  Undetermined,  // The edge is in another shard, or its read must wait: read it again.
  Oversized,     // The properties exceed the rest of the limit. Their 32-bit size follows.
};

// A MergePage request reads at most this many links, which bounds its duration and its reply.
inline constexpr size_t max_merge_read_link_count = 1024;

// Reads the sub-partition that holds get_start(), or the edge to `range.newest.neighbor`.
struct ReadRequest {
  ReadKind kind{};
  Direction direction{};
  EdgeType type{};
  uint16_t limit = 0;  // Of links or of samples.
  // How many fetches the leader would have received in place of this one without relays. Zero
  // unless the list is hot.
  uint16_t fetch_count = 0;
  VertexId vertex{};
  LinkRange range;

  static ReadRequest for_list(ReadKind kind, const ListId& list, const LinkRange& range = {},
                              size_t limit = 0) {
    return {kind, list.direction, list.type, static_cast<uint16_t>(limit), 0, list.vertex, range};
  }
  static ReadRequest for_page(const PageRequest& page) {
    return for_list(page.order == ScanOrder::Ascending ? ReadKind::AscendingPage : ReadKind::Page,
                    page.list, page.range, page.limit);
  }
  static ReadRequest for_edge(ReadKind kind, const EdgeId& edge) {
    return for_list(kind, edge.get_forward_list(), {.newest = {.neighbor = edge.target}});
  }

  ListId get_list() const { return {type, direction, vertex}; }
  ScanOrder get_order() const {
    return kind == ReadKind::AscendingPage || kind == ReadKind::AscendingSeal
               ? ScanOrder::Ascending
               : ScanOrder::Descending;
  }
  Link get_start() const { return range.get_start(get_order()); }
  bool starts_at_list_end() const {
    return kind == ReadKind::AscendingPage ? range.oldest == min_link : range.newest == max_link;
  }
  EdgeId get_edge() const { return {type, vertex, range.newest.neighbor}; }
  Key get_key() const {
    if (kind == ReadKind::CheckEdge || kind == ReadKind::GetEdge || kind == ReadKind::Index) {
      return get_edge_key(get_edge(), /*time_ms=*/0, SectionKind::Index);
    }
    return Section(get_list()).get_position_key(get_start());
  }
};

struct ReadReplyHeader {
  uint8_t relay_count = 0;  // Set if the request had a fetch count.
  uint8_t has_next = 0;
  // The reply covered the range from its start to this link, which it excludes.
  std::array<char, link_size_bytes> next{};
};

struct ReadReply {
  explicit ReadReply(std::string_view bytes) : body(bytes.substr(sizeof(ReadReplyHeader))) {
    const auto header = load_value<ReadReplyHeader>(bytes.data());
    relay_count = header.relay_count;
    if (header.has_next != 0) next = load_link(header.next.data());
  }

  std::string_view body;
  uint32_t relay_count = 0;
  std::optional<Link> next;  // Nullopt if the reply covered the whole range.
};

struct PartDescription {
  struct Sample {
    Link bound;
    uint64_t newer_link_count = 0;  // The counted links above `bound`.
  };

  SubPartition sub_partition;
  std::vector<Sample> samples;  // Newest first.
};

struct VertexScanRequest {
  ReadKind kind = ReadKind::Vertices;
  Direction direction{};
  EdgeType type{};
  uint32_t limit : 31 = 0;
  uint32_t includes_all_types : 1 = 0;  // Except for those before `type` at `first_hash`.
  uint64_t first_hash = 0;
  uint64_t last_hash = 0;

  Section get_first_section() const {
    return {first_hash, type, Section::get_list_kind(direction)};
  }
};

}  // namespace hivegraph::graph
