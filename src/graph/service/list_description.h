// The sub-partitions of a list, and its division for parallel scans.
#pragma once

#include <vector>

#include "graph/service/fetcher.h"

namespace hivegraph::graph {

using ListDescription = std::vector<PartDescription>;  // Newest first.

// Describes the links in `range`, which must not be empty. Each sub-partition returns its start and
// up to `sample_count` block bounds as samples.
void describe_list(Fetcher& fetcher, const kv::RouteTable& routes, const ListId& list,
                   const LinkRange& range, size_t sample_count, MonotonicTime deadline,
                   ResultCallback<ListDescription> on_done);

// Returns 1 to `range_count` ranges of similar size that tile the described `range`, newest first.
std::vector<LinkRange> divide_list(const ListDescription& description, const LinkRange& range,
                                   size_t range_count);

}  // namespace hivegraph::graph
