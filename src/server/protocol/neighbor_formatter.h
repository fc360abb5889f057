// Formats the links of a page as a RESP array. See journal/reply-formatting.md.
#pragma once

#include <charconv>

#include "graph/types.h"
#include "server/protocol/decimal.h"

namespace hivegraph::server {

// Includes the header, and the bytes that a vector store may overwrite after the last string.
constexpr size_t get_max_neighbor_array_size(size_t link_count) {
  return ((link_count + 1) * max_bulk_decimal_size_bytes) + 64;
}

constexpr size_t get_max_link_array_size(size_t link_count) {
  return get_max_neighbor_array_size(2 * link_count);
}

// Stores the neighbors from the last link to the first, and returns the end of the output.
char* store_neighbor_array(char* output, graph::LinkSpan links);

// The same with an array of the neighbor and the time for each link.
char* store_link_array(char* output, graph::LinkSpan links);

// Omits the line end.
inline char* store_array_length(char* output, size_t element_count) {
  *output = '*';
  return std::to_chars(output + 1, output + max_bulk_decimal_size_bytes, element_count).ptr;
}

// The implementations for processors without AVX-512 VBMI2.
char* store_neighbor_array_portably(char* output, graph::LinkSpan links);
char* store_link_array_portably(char* output, graph::LinkSpan links);

}  // namespace hivegraph::server
