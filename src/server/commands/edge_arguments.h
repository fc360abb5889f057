// Reads the edge or list that a command names, orders the command, and resolves its type.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "graph/types.h"
#include "server/frontend/request.h"

namespace hivegraph::server {

struct EdgeName {
  std::string_view type;
  graph::VertexId source{};
  graph::VertexId target{};

  bool operator==(const EdgeName&) const = default;
};

struct ListName {
  std::string_view type;
  graph::Direction direction{};
  graph::VertexId vertex{};
};

// Accepts `42`, or `{tag}42`, whose tag only makes a cluster client select a node.
graph::VertexId read_vertex(ArgumentReader& arguments, std::string_view name);
graph::Direction read_direction(ArgumentReader& arguments);
EdgeName read_edge_name(ArgumentReader& arguments);
ListName read_list_name(ArgumentReader& arguments);

// Refreshes the node's view of the cluster. `on_done` receives Unavailable at `deadline`.
void refresh_edge_types(Services& services, MonotonicTime deadline, Callback<absl::Status> on_done);

// Call one of these after reading every argument. On nullopt the handler must return: `arguments`
// has an error, the request has failed, or the handler will run again. A handler that passes
// `is_reorderable` must use overtaking_pages.h.
std::optional<graph::EdgeType> resolve_type(Request& request, const ArgumentReader& arguments,
                                            std::string_view name);
std::optional<graph::EdgeId> claim_edge_for_write(Request& request, const ArgumentReader& arguments,
                                                  const EdgeName& edge,
                                                  bool is_reorderable = false);
// `guards` must differ from `edge` and from each other.
std::optional<graph::EdgeId> claim_edge_for_conditional_write(Request& request,
                                                              const ArgumentReader& arguments,
                                                              const EdgeName& edge,
                                                              std::span<const EdgeName> guards,
                                                              bool reads_degree);
std::optional<graph::EdgeId> claim_edge_for_read(Request& request, const ArgumentReader& arguments,
                                                 const EdgeName& edge);
std::optional<graph::ListId> claim_list_for_read(Request& request, const ArgumentReader& arguments,
                                                 const ListName& list, bool is_reorderable = false);
std::optional<std::array<graph::ListId, 2>> claim_lists_for_read(Request& request,
                                                                 const ArgumentReader& arguments,
                                                                 const ListName& first,
                                                                 const ListName& second);

}  // namespace hivegraph::server
