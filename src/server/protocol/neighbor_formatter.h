// Formats the neighbors of a page as RESP bulk strings. See journal/reply-formatting.md.
#pragma once

#include "graph/types.h"
#include "server/protocol/decimal.h"

namespace hivegraph::server {

// Includes the bytes that a wide store may overwrite after the last string.
constexpr size_t get_max_neighbors_size(size_t link_count) {
  return (link_count * max_bulk_decimal_size_bytes) + 64;
}

// Stores the neighbors from the last link to the first, and returns the end of the output.
char* store_neighbors(char* output, graph::LinkSpan links);

// The implementation for processors without AVX-512 VBMI2 and IFMA.
char* store_neighbors_portably(char* output, graph::LinkSpan links);

}  // namespace hivegraph::server
