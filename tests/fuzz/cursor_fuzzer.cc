// Page cursors. A mutated cursor rarely has a valid checksum, so the input also yields valid ones.
#include <algorithm>

#include "base/bytes.h"
#include "graph/cursor.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size_bytes) {
  using namespace hivegraph::graph;
  const std::string_view input(data, size_bytes);
  decode_cursor(CursorScope{}, input).IgnoreError();

  hivegraph::ByteReader reader(input);
  const auto read_link = [&] {
    return Link{reader.read_value<uint64_t>() & max_time_ms, reader.read_value<VertexId>()};
  };
  const auto [oldest, newest] = std::minmax({read_link(), read_link()});
  const auto scope = reader.read_value<CursorScope>();
  Cursor cursor{reader.read_value<CursorKind>(), {newest, oldest}};
  if (cursor.kind != CursorKind::Descending) cursor.vertex = reader.read_value<VertexId>();
  CursorBuffer buffer;
  const std::string_view text = encode_cursor(scope, cursor, buffer);
  const absl::StatusOr<Cursor> decoded = decode_cursor(scope, text);
  HIVEGRAPH_CHECK(decoded.ok() && *decoded == cursor, "cursor {} changed in a round trip", text);
  return 0;
}
