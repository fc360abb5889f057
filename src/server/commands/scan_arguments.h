// The options and cursors that the commands for lists share.
#pragma once

#include <optional>
#include <string_view>

#include "graph/cursor.h"
#include "graph/graph_service.h"
#include "server/frontend/request.h"

namespace hivegraph::server {

// Starts a scan in a request, and ends it in a reply.
inline constexpr std::string_view terminal_cursor = "0";

struct ScanOptions {
  uint32_t limit = graph::PageRequest().limit;
  std::string_view cursor_text = terminal_cursor;
  graph::LinkRange range;
  std::optional<graph::Cursor> cursor;  // Set by apply_cursor(), unless the scan starts.

  // Consumes a LIMIT or CURSOR option, or returns false.
  bool consume_paging_option(ArgumentReader& arguments);
  // Consumes a SINCE or UNTIL option, or returns false.
  bool consume_time_option(ArgumentReader& arguments);
  // Decodes `cursor_text` and narrows `range` to it. Fails `request` and returns false if the
  // cursor is not valid in the scope of `lists`, which are one or two.
  bool apply_cursor(Request& request, std::array<graph::ListId, 2> lists,
                    graph::CursorScope (*get_scope)(const std::array<graph::ListId, 2>&));
  bool has_cursor() const { return cursor_text != terminal_cursor; }
};

// Reads the remaining arguments, which must be SINCE or UNTIL options.
graph::LinkRange read_time_window(ArgumentReader& arguments);

void write_cursor(ReplyWriter& writer, graph::CursorScope scope, const graph::Cursor& cursor);

}  // namespace hivegraph::server
