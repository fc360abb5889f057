#include "legacy/block_list.h"

#include <array>

#include "base/bytes.h"
#include "graph/types.h"

namespace hivegraph::graph::legacy {
namespace {

struct Summary {
  uint32_t link_count = 0;
  uint32_t directory_size : 24 = 0;
  uint32_t flags : 8 = 0;
};

struct DirectoryEntry {
  std::array<char, link_size_bytes> bound;
  uint16_t link_count;
};

}  // namespace

bool is_list_header(std::string_view value) {
  ByteReader input(value);
  const auto summary = input.read_value<Summary>();
  size_t link_count = 0;
  for (size_t index = 0; index < summary.directory_size && input.ok(); ++index) {
    link_count += input.read_value<DirectoryEntry>().link_count;
  }
  return input.ok() && link_count <= summary.link_count &&
         input.get_remaining().size() == (summary.link_count - link_count) * link_size_bytes;
}

uint32_t get_header_link_count(std::string_view header) {
  return load_value<Summary>(header.data()).link_count;
}

std::string_view get_header_links(std::string_view header) {
  const size_t directory_size = load_value<Summary>(header.data()).directory_size;
  return header.substr(sizeof(Summary) + (directory_size * sizeof(DirectoryEntry)));
}

}  // namespace hivegraph::graph::legacy
