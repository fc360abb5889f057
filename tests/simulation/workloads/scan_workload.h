// Paged scans. A page is recorded in the history of every edge of its list: as present with its
// time, or as not being in the interval that the page covers. The intervals of a scan tile the
// list, so linearizable histories imply that it returned each stable edge exactly once.
#pragma once

#include <functional>
#include <optional>

#include "simulation/simulated_cluster.h"
#include "simulation/workloads/graph_model.h"

namespace hivegraph::simulation {

struct PageCopy {
  std::vector<graph::Link> links;
  std::vector<uint64_t> properties;
  std::optional<graph::LinkRange> remaining_range;
};

PageCopy copy_page(const graph::Page& page);

// Records that the links of `outcome` are all that `list` has in `range`.
void record_links(const TrackedList& list, std::string_view name, const graph::LinkRange& range,
                  const Outcome<PageCopy>& outcome);

struct ScanOptions {
  graph::LinkRange range;
  uint32_t page_limit = 100;
  bool with_properties = false;
  graph::ScanOrder order = graph::ScanOrder::Descending;
  size_t max_request_count = 40;  // A failed page is requested again with the same cursor.
  Duration max_page_delay{};
  // Optional. Called only `with_properties`.
  std::function<void(graph::Link, uint64_t /*properties*/)> visit_link;
};

// Each page goes to a random node. Returns the number of links if the scan reached its end.
Task<std::optional<uint64_t>> scan_list(SimulatedCluster& cluster, const TrackedList& list,
                                        ScanOptions options);

// Returns a random sub-partition of `list`, or nullopt if it cannot be located.
Task<std::optional<graph::SubPartition>> draw_sub_partition(SimulatedCluster& cluster,
                                                            const TrackedList& list);

// Checks that the ranges for a parallel scan tile `window`, and scans one of them.
Task<> scan_parallel_range(SimulatedCluster& cluster, const TrackedList& list,
                           graph::LinkRange window);

}  // namespace hivegraph::simulation
