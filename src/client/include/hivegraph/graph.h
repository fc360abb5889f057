// Typed calls for the EDGE.* commands.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "hivegraph/client.h"

namespace hivegraph::client {

enum class Direction : uint8_t {
  Out,  // The targets of a source.
  In,   // The sources of a target.
};

// Returns "OUT" or "IN".
std::string get_direction_name(Direction direction);

// The cursor that starts a scan, and that a page returns when it is the last.
inline constexpr std::string_view initial_cursor = "0";

struct EdgeName {
  std::string edge_type;
  uint64_t source = 0;
  uint64_t target = 0;
};

enum class AddMode : uint8_t {
  Always,
  IfAbsent,   // NX: leaves an existing edge unchanged.
  IfPresent,  // XX: only replaces properties, and is rejected if the edge is absent.
};

// A false condition throws ErrorCode::Rejected.
struct AddOptions {
  std::optional<uint64_t> time_ms = std::nullopt;  // Defaults to now; ignored if the edge exists.
  std::optional<std::string> properties = std::nullopt;  // Replaces those of an existing edge.
  AddMode mode = AddMode::Always;
  // These three apply only to creating the edge.
  std::optional<uint32_t> max_degree = std::nullopt;  // Of the source's OUT list.
  std::vector<EdgeName> if_edges = {};
  std::vector<EdgeName> unless_edges = {};
};

struct RemoveOptions {
  // Throws ErrorCode::Rejected unless the edge is present with this time.
  std::optional<uint64_t> if_time_ms = std::nullopt;
};

struct Link {
  uint64_t neighbor = 0;
  uint64_t time_ms = 0;
  std::string properties;

  bool operator==(const Link&) const = default;
};

struct PageOptions {
  uint32_t limit = 100;
  std::string cursor{initial_cursor};
  // Inclusive bounds, which a cursor keeps for the rest of its scan.
  std::optional<uint64_t> since_ms = std::nullopt;
  std::optional<uint64_t> until_ms = std::nullopt;
  bool with_properties = false;
  // Returns every link of a neighbor instead of its newest. Excludes `with_properties`.
  bool with_all_links = false;
  bool is_ascending = false;  // Oldest first. A cursor keeps the order of its scan.
};

struct Page {
  std::vector<Link> links;  // In the order of the scan.
  std::string next_cursor;

  bool is_last() const { return next_cursor == initial_cursor; }
};

// Inclusive bounds.
struct TimeWindow {
  std::optional<uint64_t> since_ms = std::nullopt;
  std::optional<uint64_t> until_ms = std::nullopt;
};

struct MergeOptions {
  uint32_t limit = 100;
  std::string cursor{initial_cursor};
  TimeWindow window = {};  // A cursor keeps it for the rest of its scan.
};

struct MergedLink {
  uint64_t vertex = 0;
  uint64_t neighbor = 0;
  uint64_t time_ms = 0;

  bool operator==(const MergedLink&) const = default;
};

struct MergePage {
  std::vector<MergedLink> links;  // By time, neighbor and vertex, all descending.
  std::string next_cursor;

  bool is_last() const { return next_cursor == initial_cursor; }
};

struct ListName {
  std::string edge_type;
  Direction direction = Direction::Out;
  uint64_t vertex = 0;
};

struct IntersectionOptions {
  uint32_t limit = 100;
  std::string cursor{initial_cursor};
};

struct IntersectionPage {
  std::vector<uint64_t> neighbors;  // Can be short or empty before the last page.
  std::string next_cursor;

  bool is_last() const { return next_cursor == initial_cursor; }
};

// The edges of one type. `client` must outlive it. Functions throw Error. Reads are retried after
// any transient failure, and writes only if they were certainly not applied.
class Graph {
 public:
  Graph(Client& client, std::string edge_type)
      : client_(&client), edge_type_(std::move(edge_type)) {}

  // Returns whether the edge was created.
  bool add_edge(uint64_t source, uint64_t target, const AddOptions& options = {});
  // Returns whether the edge existed.
  bool remove_edge(uint64_t source, uint64_t target, const RemoveOptions& options = {});
  std::optional<Link> get_edge(uint64_t source, uint64_t target);
  // Returns whether the list holds each of up to 1,000 neighbors.
  std::vector<bool> check_neighbors(Direction direction, uint64_t vertex,
                                    std::span<const uint64_t> neighbors);
  Page read_page(Direction direction, uint64_t vertex, const PageOptions& options = {});
  uint64_t get_degree(Direction direction, uint64_t vertex, const TimeWindow& window = {});
  // Returns up to `cursor_count` cursors whose scans are disjoint and cover `window`.
  std::vector<std::string> get_scan_cursors(Direction direction, uint64_t vertex,
                                            uint32_t cursor_count, const TimeWindow& window = {});
  // Returns the newest links of the lists of up to 10,000 vertices.
  MergePage merge_lists(Direction direction, std::span<const uint64_t> vertices,
                        const MergeOptions& options = {});
  // Returns neighbors of the list of `vertex` that are in `other` too.
  IntersectionPage intersect_lists(Direction direction, uint64_t vertex, const ListName& other,
                                   const IntersectionOptions& options = {});

  // The same requests as commands, for Client::execute_pipeline().
  Command build_add_command(uint64_t source, uint64_t target, const AddOptions& options = {}) const;
  Command build_remove_command(uint64_t source, uint64_t target,
                               const RemoveOptions& options = {}) const;
  Command build_get_command(uint64_t source, uint64_t target) const;
  Command build_exists_command(Direction direction, uint64_t vertex,
                               std::span<const uint64_t> neighbors) const;
  // EDGE.HASLINK, which reads the list itself and not the edge index.
  Command build_has_link_command(Direction direction, uint64_t vertex, uint64_t neighbor,
                                 uint64_t time_ms) const;
  Command build_page_command(Direction direction, uint64_t vertex,
                             const PageOptions& options = {}) const;
  Command build_degree_command(Direction direction, uint64_t vertex,
                               const TimeWindow& window = {}) const;
  Command build_merge_command(Direction direction, std::span<const uint64_t> vertices,
                              const MergeOptions& options = {}) const;
  Command build_intersect_command(Direction direction, uint64_t vertex, const ListName& other,
                                  const IntersectionOptions& options = {}) const;

 private:
  Command build_edge_command(const char* name, uint64_t source, uint64_t target) const;
  Command build_list_command(const char* name, Direction direction, uint64_t vertex) const;

  Client* client_;
  std::string edge_type_;
};

// Decodes the reply to Graph::build_page_command().
Page decode_page(const Reply& reply);
// Decodes the reply to Graph::build_merge_command().
MergePage decode_merge_page(const Reply& reply);
// Decodes the reply to Graph::build_intersect_command().
IntersectionPage decode_intersection_page(const Reply& reply);

// Returns the names of the cluster's edge types.
std::vector<std::string> get_edge_types(Client& client);

}  // namespace hivegraph::client
