// The sub-partitions of a list, and its division for parallel scans.
#pragma once

#include <vector>

#include "graph/service/fetcher.h"

namespace hivegraph::graph {

using ListDescription = std::vector<PartDescription>;  // Newest first.

// The sizes of scan ranges differ by about the inverse of this.
inline constexpr size_t samples_per_scan_range = 16;
// The samples of one range, as received and as decoded.
inline constexpr size_t scan_range_memory_bytes =
    2 * samples_per_scan_range * sizeof(PartDescription::Sample);

// Describes the links in `range`, which must not be empty. Each sub-partition returns its start and
// up to `sample_count` block bounds as samples.
void describe_list(Fetcher& fetcher, const kv::RouteTable& routes, const ListId& list,
                   const LinkRange& range, size_t sample_count, MonotonicTime deadline,
                   ResultCallback<ListDescription> on_done);

// Returns 1 to `range_count` ranges of similar size that tile the described `range`, newest first.
std::vector<LinkRange> divide_list(const ListDescription& description, const LinkRange& range,
                                   size_t range_count);

}  // namespace hivegraph::graph
