#include "server/commands/scan_arguments.h"

#include "server/services.h"

#include <algorithm>

namespace hivegraph::server {

bool ScanOptions::consume_paging_option(ArgumentReader& arguments) {
  if (arguments.consume_keyword("LIMIT")) {
    limit = arguments.read_integer("LIMIT", 1, graph::max_page_limit);
    return true;
  }
  if (!arguments.consume_keyword("CURSOR")) return false;
  cursor_text = arguments.read_string("CURSOR");
  return true;
}

bool ScanOptions::consume_time_option(ArgumentReader& arguments) {
  if (arguments.consume_keyword("SINCE")) {
    range = graph::LinkRange::from_times(arguments.read_integer("SINCE"), range.newest.time_ms);
    return true;
  }
  if (!arguments.consume_keyword("UNTIL")) return false;
  range = graph::LinkRange::from_times(range.oldest.time_ms, arguments.read_integer("UNTIL"));
  return true;
}

bool ScanOptions::apply_cursor(
    Request& request, std::array<graph::ListId, 2> lists,
    graph::CursorScope (*get_scope)(const std::array<graph::ListId, 2>&)) {
  absl::StatusOr<graph::Cursor> decoded = graph::decode_cursor(get_scope(lists), cursor_text);
  // Below cluster version 4 a type's ID was its index, which a restore replaces with a hash. Each
  // bit of `list_mask` selects the index for one list.
  for (unsigned list_mask = 1; !decoded.ok() && list_mask < 1U << lists.size(); ++list_mask) {
    const cluster::ClusterView& view = request.get_services().get_view();
    std::array original_lists = lists;
    for (size_t index = 0; index < lists.size(); ++index) {
      if ((list_mask >> index & 1) == 0) continue;
      const auto id = static_cast<cluster::NameId>(lists[index].type);
      original_lists[index].type = graph::EdgeType{view.find_name_index(id).value_or(id)};
    }
    decoded = graph::decode_cursor(get_scope(original_lists), cursor_text);
  }
  if (!decoded.ok()) {
    request.complete_with_status(decoded.status());
    return false;
  }
  cursor = *decoded;
  range = {std::min(range.newest, decoded->range.newest),
           std::max(range.oldest, decoded->range.oldest)};
  return true;
}

graph::LinkRange read_time_window(ArgumentReader& arguments) {
  ScanOptions options;
  while (!arguments.empty()) {
    if (!options.consume_time_option(arguments)) arguments.reject_option();
  }
  return options.range;
}

void write_cursor(ReplyWriter& writer, graph::CursorScope scope, const graph::Cursor& cursor) {
  graph::CursorBuffer buffer;
  writer.write_bulk_string(graph::encode_cursor(scope, cursor, buffer));
}

}  // namespace hivegraph::server
