// Refuses a command whose leader is congested, before it has started any work. Each function
// returns false if it has failed the request. See journal/admission-by-destination.md.
#pragma once

#include <string_view>

#include "graph/graph_service.h"
#include "server/frontend/request.h"

namespace hivegraph::server {

// For a read of `list` that begins at `start`.
[[nodiscard]] bool admit_list_read(Request& request, const graph::ListId& list,
                                   graph::Link start = graph::max_link);
[[nodiscard]] bool admit_edge_read(Request& request, const graph::EdgeId& edge);
// A write that has begun cannot be refused, so the leaders of both directions count.
[[nodiscard]] bool admit_edge_write(Request& request, const graph::EdgeId& edge, uint64_t time_ms);
// For a command on the key `user_key` of the KV commands.
[[nodiscard]] bool admit_key_access(Request& request, std::string_view user_key);

}  // namespace hivegraph::server
