// Pipelined scans of many lists, in bounded memory. Export, verify and backup share them.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bulk/client_pool.h"
#include "bulk/edge_record.h"
#include "bulk/partition.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {

struct ScanRequest {
  std::string edge_type;
  client::Direction direction = client::Direction::Out;
  bool with_properties = false;
  // An edge that is removed and added with an older time during the scan can be read twice. This
  // keeps the first version, and takes memory for the neighbors of the lists in progress.
  bool skips_repeated_edges = false;
  bool with_all_links = false;  // See client::PageOptions.
  // If present, scan_all_lists() needs no enumeration. They ascend by hash.
  std::optional<std::span<const uint64_t>> vertices;
  Partition partition;  // The lists that scan_all_lists() enumerates.
};

struct ScannedPage {
  uint64_t vertex = 0;
  client::Direction direction = client::Direction::Out;
  std::vector<client::Link> links;
  // With properties, a long list is read as several ranges, and these two describe one range.
  uint64_t scanned_link_count = 0;  // In this and the list's earlier pages.
  bool is_last = false;

  TimedEdge get_edge(const client::Link& link) const {
    if (direction == client::Direction::Out) return {vertex, link.neighbor, link.time_ms};
    return {link.neighbor, vertex, link.time_ms};
  }
};

// The pages of one round trip. A visitor may use `client` during the call.
struct ScanBatch {
  client::Client& client;
  size_t worker_index = 0;
  std::vector<ScannedPage> pages;
  uint64_t link_count = 0;
};

// An error ends the scan.
using BatchVisitor = std::function<absl::Status(ScanBatch& batch)>;

// Calls `visit` from all workers of `pool` for partitions that together cover `whole`.
absl::Status visit_partitions(
    ClientPool& pool,
    const std::function<absl::Status(client::Client&, size_t worker_index, Partition)>& visit,
    Partition whole = {});

struct VertexPage {
  std::vector<uint64_t> vertices;
  uint64_t next_cursor = 0;  // Zero at the end.
};

// Reads a page of the vertices that have a list of `request`. A `cursor` of zero starts a scan.
VertexPage read_vertex_page(client::Client& client, const ScanRequest& request, uint64_t cursor,
                            Partition partition = {});

struct ListPage {
  std::vector<std::pair<size_t /*type index*/, uint64_t /*vertex*/>> lists;
  std::string next_cursor;  // "0" at the end.
};

// Reads a page of the lists of all types. A `cursor` of "0" starts a scan. `with_hidden` adds
// the lists of types that a restore has lost.
ListPage read_list_page(client::Client& client, client::Direction direction,
                        const std::string& cursor, Partition partition = {},
                        bool with_hidden = false);

// Scans the lists of `vertices` on the calling thread.
absl::Status scan_lists(client::Client& client, const ScanRequest& request,
                        std::span<const uint64_t> vertices, const BatchVisitor& visit_batch);

// Scans every list, calling `visit_batch` from all workers of `pool` concurrently. Each edge that
// exists throughout the scan is visited exactly once.
absl::Status scan_all_lists(ClientPool& pool, const ScanRequest& request,
                            const BatchVisitor& visit_batch);

// For each of the equal intervals of a scan, the hash of its next vertex and whether it has ended.
// It is empty before the scan, and stays valid in another process and with another pool.
using ScanPosition = std::vector<std::pair<uint64_t, bool>>;

// Like scan_all_lists(), from `position`. After `pause_time`, it finishes the lists that it has
// enumerated and advances `position` past them. Returns whether the scan has ended.
absl::StatusOr<bool> continue_scan(ClientPool& pool, const ScanRequest& request,
                                   const BatchVisitor& visit_batch, ScanPosition& position,
                                   std::chrono::steady_clock::time_point pause_time);

}  // namespace hivegraph::bulk
