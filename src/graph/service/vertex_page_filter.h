#pragma once

#include "graph/service/page_reader.h"

namespace hivegraph::graph {

// Reads one link of each unconfirmed list of `page`, and passes on the page without the empty ones.
// `on_done` can run inside this call.
void remove_empty_lists(PageReader& pages, VertexPage page, MonotonicTime deadline,
                        ResultCallback<VertexPage> on_done);

}  // namespace hivegraph::graph
