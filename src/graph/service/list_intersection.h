// The common neighbors of two lists. See journal/list-queries.md.
#pragma once

#include "graph/service/page_reader.h"

namespace hivegraph::graph {

struct IntersectionReaders {
  Fetcher& fetcher;
  PageReader& pages;
  kv::Router& router;
};

// See GraphService::intersect_lists. The first page chooses the list to scan, and the position
// keeps that choice however the lengths change.
void read_intersection_page(IntersectionReaders readers, const IntersectionRequest& request,
                            MonotonicTime deadline, ResultCallback<IntersectionPage> on_done);

}  // namespace hivegraph::graph
