// Formats the neighbors of a page as a RESP array of bulk strings. See journal/reply-formatting.md.
#pragma once

#include "graph/types.h"
#include "server/protocol/decimal.h"

namespace hivegraph::server {

// Includes the header, and the bytes that a vector store may overwrite after the last string.
constexpr size_t get_max_neighbor_array_size(size_t link_count) {
  return ((link_count + 1) * max_bulk_decimal_size_bytes) + 64;
}

// Stores the neighbors from the last link to the first, and returns the end of the output.
char* store_neighbor_array(char* output, graph::LinkSpan links);

// The implementation for processors without AVX-512 VBMI2.
char* store_neighbor_array_portably(char* output, graph::LinkSpan links);

}  // namespace hivegraph::server
