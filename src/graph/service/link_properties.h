// Reads the properties of a page's links within a memory budget. See journal/bulk-scans.md.
#pragma once

#include <string>
#include <vector>

#include "graph/graph_service.h"
#include "graph/service/slice_pacer.h"
#include "kv/routing/router.h"

namespace hivegraph::graph {

struct LinkProperties {
  Link link;
  std::string properties;
};

struct LinkPropertiesRead {
  ListId list;
  std::vector<Link> links;
  // The result ends with the link at which the properties reach this positive size.
  size_t target_bytes = 0;
  // Bounds the properties that are held or requested at any time.
  size_t budget_bytes = 0;
  MonotonicTime deadline;
  SlicePacer pacer;  // Used only for many links.
};

struct LinkPropertiesResult {
  size_t read_link_count = 0;  // The length of the prefix of `links` that the result covers.
  std::vector<LinkProperties> elements;  // The links of that prefix whose edges have their time.
};

// Fails with kv::create_credit_error() if the result would exceed `read.budget_bytes`. Completes at
// once if there are no links.
void read_link_properties(kv::Router& router, LinkPropertiesRead read,
                          Callback<absl::StatusOr<LinkPropertiesResult>> on_done);

}  // namespace hivegraph::graph
