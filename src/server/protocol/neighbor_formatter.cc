#include "server/protocol/neighbor_formatter.h"
namespace hivegraph::server {
char* store_neighbors_portably(char* output, graph::LinkSpan links) {
  for (size_t index = links.size(); index-- > 0;)
    output = store_bulk_decimal(output, format_as(links[index].neighbor));
  return output;
}
char* store_neighbors(char* output, graph::LinkSpan links) {
  return store_neighbors_portably(output, links);
}
}  // namespace hivegraph::server
