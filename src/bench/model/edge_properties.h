// The properties of generated and added edges, in a graph that has properties.
#pragma once

#include <string>

#include "bench/model/edge_set.h"

namespace hivegraph::bench {

// Returns 50 to 500 random hexadecimal digits for a third of the edges, and otherwise nothing.
// The result depends only on the source and the target.
std::string create_properties(const Edge& edge);

}  // namespace hivegraph::bench
