#pragma once

#include <memory>

#include "graph/graph_service.h"
#include "graph/reactor_context.h"

namespace hivegraph::graph {

// `context` must outlive the result.
std::unique_ptr<GraphService> create_reactor_service(ReactorContext& context);

}  // namespace hivegraph::graph
