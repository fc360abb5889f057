// Page cursors. A mutated cursor rarely has a valid checksum, so the input also yields valid ones.
#include <algorithm>

#include "base/bytes.h"
#include "graph/cursor.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size_bytes) {
  using namespace hivegraph::graph;
  const std::string_view input(data, size_bytes);
  decode_cursor(ListId{}, input).IgnoreError();

  hivegraph::ByteReader reader(input);
  const auto read_link = [&] {
    return Link{reader.read_value<uint64_t>() & max_time_ms, reader.read_value<VertexId>()};
  };
  const auto [oldest, newest] = std::minmax({read_link(), read_link()});
  const ListId list{reader.read_value<EdgeType>(), Direction::In, reader.read_value<VertexId>()};
  CursorBuffer buffer;
  const std::string_view cursor = encode_cursor(list, {newest, oldest}, buffer);
  const absl::StatusOr<LinkRange> range = decode_cursor(list, cursor);
  HIVEGRAPH_CHECK(range.ok() && range->newest == newest && range->oldest == oldest,
                  "cursor {} changed in a round trip", cursor);
  return 0;
}
