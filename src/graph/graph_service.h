#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "graph/conditions.h"
#include "graph/loss.h"
#include "graph/types.h"
#include "kv/reply_credit.h"
#include "kv/write_options.h"

namespace hivegraph::graph {

inline constexpr size_t max_properties_size_bytes = 64 * kibibyte;
inline constexpr uint32_t max_page_limit = 10'000;
// A page with properties ends at the link with which they reach this size.
inline constexpr size_t max_page_properties_size_bytes = 4 * mebibyte;
inline constexpr size_t max_exists_neighbor_count = 1000;
inline constexpr uint32_t max_scan_range_count = 1024;
inline constexpr size_t max_merge_vertex_count = 10'000;
inline constexpr size_t max_bulk_edge_count = 16'384;

// The result, and any memory that it points to, is valid during the call.
template <typename T>
using ResultCallback = Callback<const absl::StatusOr<T>&>;

struct EdgeValue {
  uint64_t time_ms = 0;
  std::string_view properties;
};

struct BulkEdge {
  VertexId source{};
  VertexId target{};
  uint64_t time_ms = 0;
};

struct PageRequest {
  ListId list;
  LinkRange range;  // From LinkRange::from_times() or decode_cursor().
  uint32_t limit = 100;
  bool with_properties = false;
  const void* callback_object = nullptr;  // Prefetched before the callback runs.
  // Keeps every link of a neighbor, which a repair needs. Excludes `with_properties`.
  bool with_all_links = false;
  ScanOrder order = ScanOrder::Descending;
  size_t credit_bytes = kv::unlimited_credit;  // For the properties. See kv/reply_credit.h.
};

struct Page {
  LinkSpan reversed_links;  // The last link of the page comes first.
  // In the order of get_link(). Empty unless properties were requested.
  std::span<const std::string_view> properties;
  // The rest of the scan, for encode_cursor(), or nullopt at its end.
  std::optional<LinkRange> remaining_range;

  size_t size() const { return reversed_links.size(); }
  // Indexes follow the order of the scan.
  Link get_link(size_t index) const { return reversed_links[size() - 1 - index]; }
};

struct MergeRequest {
  EdgeType type{};
  Direction direction{};
  std::span<const VertexId> vertices;  // A repeated vertex counts once.
  LinkRange range;
  std::optional<VertexLink> last_link;  // Of the previous page.
  uint32_t limit = 100;
};

struct MergePage {
  std::vector<VertexLink> links;  // In descending order. Full if `has_more`.
  bool has_more = false;
};

struct IntersectionPosition {
  size_t scanned_list_index = 0;
  LinkRange remaining_range;
};

struct IntersectionRequest {
  std::array<ListId, 2> lists;
  std::optional<IntersectionPosition> position;  // Nullopt starts a scan.
  uint32_t limit = 100;
};

struct IntersectionPage {
  std::vector<VertexId> neighbors;                    // Can be short or empty before the end.
  std::optional<IntersectionPosition> next_position;  // Nullopt at the end.
};

struct SubPartition {
  ShardId shard{};
  uint64_t link_count = 0;
  NodeId leader{};
  std::vector<NodeId> replicas;
};

struct VertexPageRequest {
  EdgeType type{};
  Direction direction{};
  uint64_t cursor = 0;  // Zero starts an enumeration.
  uint32_t limit = 1000;
  // Restricts the enumeration to one of `partition_count` equal intervals of the hash space.
  uint32_t partition_index = 0;
  uint32_t partition_count = 1;
  // Enumerates a vertex once for each type of list. `type` is then the second part of the cursor.
  bool includes_all_types = false;
  // Also enumerates a split list without links, whose index can still have entries after a loss.
  bool includes_empty_lists = false;
};

struct VertexPage {
  std::vector<VertexId> vertices;  // Can be short or empty before the end.
  uint64_t next_cursor = 0;        // Zero at the end.
  // For all types: the type of each element, and the second part of the cursor. Both parts are zero
  // at the end.
  std::vector<EdgeType> types;
  EdgeType next_type{};
  // Only in a shard's reply: the lists of the page that it cannot prove to have a link.
  std::vector<ListId> unconfirmed_lists;
};

struct DigestRequest;
struct DigestPage;

struct HotList {
  ListId list;
  double reads_per_second = 0;
  uint32_t relay_count = 0;
  double writes_per_second = 0;
};

// Totals of one reactor since the node started.
struct GraphStatistics {
  uint64_t coalesced_read_count = 0;  // Reads answered by the fetch of another read.
  uint64_t relayed_fetch_count = 0;   // Fetches sent through a relay.
  uint64_t relay_timeout_count = 0;
  uint64_t intent_wait_count = 0;     // Times that a read waited for the outcome of an intent.
  uint64_t aborted_intent_count = 0;  // Intents finalized as not committed.
  uint64_t delayed_write_count = 0;   // Writes queued behind an intent or a stalled shard.
};

class BulkService;
class ChangeService;

// One reactor's interface to the graph. Not thread-safe.
//
// Every operation copies its arguments. Its callback runs exactly once, never inside the call, and
// at most 20 ms after the deadline. Arguments beyond the limits above give InvalidArgument; see
// base/status.h for the other errors. Reads are linearizable unless stated otherwise.
class GraphService {
 public:
  virtual ~GraphService() = default;

  // Returns whether the edge was created. If it exists, `properties` (when given) replace its
  // properties and `time_ms` is ignored. A write never takes effect after its deadline.
  virtual void add_edge(const EdgeId& edge, uint64_t time_ms,
                        std::optional<std::string_view> properties, const kv::WriteOptions& options,
                        ResultCallback<bool> on_done) = 0;

  // Returns whether the edge existed.
  virtual void remove_edge(const EdgeId& edge, const kv::WriteOptions& options,
                           ResultCallback<bool> on_done) = 0;

  // Like the two above, but a false condition gives create_rejection_error(). No guard may name
  // `edge`, and `conditions.edge` must not be SameTime.
  virtual void add_edge_if(const EdgeId& edge, uint64_t time_ms,
                           std::optional<std::string_view> properties,
                           const WriteConditions& conditions, const kv::WriteOptions& options,
                           ResultCallback<bool> on_done) = 0;
  virtual void remove_edge_if(const EdgeId& edge, uint64_t expected_time_ms,
                              const kv::WriteOptions& options, ResultCallback<bool> on_done) = 0;

  // Adds edges at bulk priority and returns how many were created. Of duplicates the first wins.
  // After Unknown any subset may have been added, each edge in both directions or neither.
  virtual void add_edges(EdgeType type, std::span<const BulkEdge> edges,
                         const kv::WriteOptions& options, ResultCallback<uint64_t> on_done) = 0;

  // `credit_bytes`, which must be positive, is for the properties. See kv/reply_credit.h.
  virtual void get_edge(const EdgeId& edge, size_t credit_bytes, MonotonicTime deadline,
                        ResultCallback<std::optional<EdgeValue>> on_done) = 0;

  // Returns nullopt if the edge is absent.
  virtual void get_edge_time(const EdgeId& edge, MonotonicTime deadline,
                             ResultCallback<std::optional<uint64_t>> on_done) = 0;

  // Returns 0 or 1 for each neighbor. Each element is linearizable by itself.
  virtual void check_edges(const ListId& list, std::span<const VertexId> neighbors,
                           MonotonicTime deadline,
                           ResultCallback<std::span<const uint8_t>> on_done) = 0;

  virtual void read_page(const PageRequest& request, MonotonicTime deadline,
                         ResultCallback<Page> on_done) = 0;

  // The degree of a split list can be GraphOptions::degree_reuse_duration old.
  virtual void get_degree(const ListId& list, MonotonicTime deadline,
                          ResultCallback<uint64_t> on_done) = 0;

  // Sums one linearizable count for each sub-partition that overlaps `range`.
  virtual void count_links(const ListId& list, const LinkRange& range, MonotonicTime deadline,
                           ResultCallback<uint64_t> on_done) = 0;

  // Returns up to `range_count` disjoint ranges of similar size that cover `range`, newest first.
  virtual void get_scan_ranges(const ListId& list, const LinkRange& range, uint32_t range_count,
                               MonotonicTime deadline,
                               ResultCallback<std::vector<LinkRange>> on_done) = 0;

  // Returns the newest links of several lists. Each edge is linearizable by itself.
  virtual void merge_lists(const MergeRequest& request, MonotonicTime deadline,
                           ResultCallback<MergePage> on_done) = 0;

  // Scans a bounded part of the shorter list, and returns its neighbors that are in the other too.
  virtual void intersect_lists(const IntersectionRequest& request, MonotonicTime deadline,
                               ResultCallback<IntersectionPage> on_done) = 0;

  // Returns the sub-partitions, newest first.
  virtual void locate_list(const ListId& list, MonotonicTime deadline,
                           ResultCallback<std::vector<SubPartition>> on_done) = 0;

  // Returns exactly once each vertex with a link that is present throughout the enumeration, and
  // none whose list is empty and unchanged throughout.
  virtual void list_vertices(const VertexPageRequest& request, MonotonicTime deadline,
                             ResultCallback<VertexPage> on_done) = 0;

  // Returns up to `limit` entries of an edge index as links, by descending target from that of
  // `first_edge`. The page can be short, and `remaining_range->newest` has the next target.
  // Undecided writes are visible, so it serves only to find suspect edges.
  virtual void read_index(const EdgeId& first_edge, uint32_t limit, MonotonicTime deadline,
                          ResultCallback<Page> on_done) = 0;

  // Reads a page of at most one shard. `request` must be valid; see graph/digest.h.
  virtual void read_digest(const DigestRequest& request, MonotonicTime deadline,
                           ResultCallback<DigestPage> on_done) = 0;

  // Makes the index entry of `edge` and its two links with `time_ms` agree, even in a range that
  // refuses other writes. Restore and FollowIndex change no edge whose copies agree.
  virtual void repair_edge(const EdgeId& edge, uint64_t time_ms, RepairAction action,
                           const kv::WriteOptions& options,
                           Callback<const absl::Status&> on_done) = 0;
  virtual void read_integrity(const EdgeId& edge, uint64_t time_ms, MonotonicTime deadline,
                              ResultCallback<EdgeIntegrity> on_done) = 0;

  // These two address the shard of `key`, which must be in the graph's key space.
  virtual void read_losses(std::string_view key, MonotonicTime deadline,
                           ResultCallback<LossPage> on_done) = 0;
  // Declares that every edge has been repaired since the loss was read, so that its range accepts
  // writes again.
  virtual void end_repair(std::string_view key, uint64_t loss_id, MonotonicTime deadline,
                          Callback<const absl::Status&> on_done) = 0;

  // Records in every shard that `type` belongs to `name`. Returns false if a shard has another name
  // for it.
  virtual void claim_type(EdgeType type, std::string_view name, MonotonicTime deadline,
                          ResultCallback<bool> on_done) = 0;

  virtual ChangeService& get_changes() = 0;
  virtual BulkService& get_bulk_service() = 0;

  // Returns the lists that this reactor's callers read most, hottest first.
  virtual std::vector<HotList> get_hot_lists(size_t max_list_count) = 0;
  // Likewise for writes of single edges. Sets only `list` and `writes_per_second`.
  virtual std::vector<HotList> get_write_hot_lists(size_t max_list_count) = 0;
  virtual GraphStatistics get_statistics() const = 0;
};

}  // namespace hivegraph::graph
