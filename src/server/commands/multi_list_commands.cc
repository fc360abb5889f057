#include <fmt/format.h>

#include <vector>

#include "server/commands/commands.h"
#include "server/commands/destination_admission.h"
#include "server/commands/edge_arguments.h"
#include "server/commands/scan_arguments.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

using graph::CursorKind;

// Estimates of the memory that a query uses on the reactor that received it.
constexpr size_t merge_bytes_per_vertex = 96;
constexpr size_t merge_bytes_per_link = 96;
constexpr size_t intersection_round_bytes = 32 * kibibyte;
constexpr size_t intersection_bytes_per_neighbor = 32;

void write_merge_page(ReplyWriter& writer, graph::CursorScope scope, graph::Link oldest,
                      const graph::MergePage& page) {
  writer.write_array_header(2);
  if (page.has_more) {
    const auto& [link, vertex] = page.links.back();
    write_cursor(writer, scope, {CursorKind::Merge, {link, oldest}, vertex});
  } else {
    writer.write_bulk_string(terminal_cursor);
  }
  writer.write_array_header(page.links.size());
  for (const auto& [link, vertex] : page.links) {
    writer.write_array_header(3);
    writer.write_bulk_decimal(format_as(vertex));
    writer.write_bulk_decimal(format_as(link.neighbor));
    writer.write_integer(link.time_ms);
  }
}

void write_intersection_page(ReplyWriter& writer, graph::CursorScope scope,
                             const graph::IntersectionPage& page) {
  writer.write_array_header(2);
  if (page.next_position) {
    const auto& [list_index, range] = *page.next_position;
    const auto kind = list_index == 0 ? CursorKind::IntersectFirst : CursorKind::IntersectSecond;
    write_cursor(writer, scope, {kind, range});
  } else {
    writer.write_bulk_string(terminal_cursor);
  }
  writer.write_array_header(page.neighbors.size());
  for (const graph::VertexId neighbor : page.neighbors) {
    writer.write_bulk_decimal(format_as(neighbor));
  }
}

}  // namespace

void merge_lists(Request& request, ArgumentReader& arguments) {
  const std::string_view type_name = arguments.read_string("type");
  const graph::Direction direction = read_direction(arguments);
  const size_t vertex_count = arguments.read_integer("count", 1, graph::max_merge_vertex_count);
  if (vertex_count > arguments.size()) {
    arguments.set_error(
        fmt::format("count is {}, but only {} arguments follow", vertex_count, arguments.size()));
  }
  if (!arguments.ok()) return;
  std::vector<graph::VertexId> vertices(vertex_count);
  for (auto& vertex : vertices) vertex = read_vertex(arguments, "vertex");
  ScanOptions options;
  while (!arguments.empty()) {
    if (!options.consume_paging_option(arguments) && !options.consume_time_option(arguments)) {
      arguments.reject_option();
    }
  }
  const auto type = resolve_type(request, arguments, type_name);
  if (!type) return;
  const graph::CursorScope scope = get_merge_scope(*type, direction);
  const auto get_scope = [](const auto& lists) {
    return get_merge_scope(lists[0].type, lists[0].direction);
  };
  if (options.has_cursor() &&
      !options.apply_cursor(request, {graph::ListId{*type, direction}}, get_scope)) {
    return;
  }
  graph::MergeRequest merge{*type, direction, vertices, options.range, std::nullopt, options.limit};
  if (options.cursor) merge.last_link = {options.cursor->range.newest, options.cursor->vertex};
  const size_t memory_bytes =
      vertex_count * merge_bytes_per_vertex + options.limit * merge_bytes_per_link;
  if (!request.reserve_memory(memory_bytes) ||
      !admit_list_read(request, {*type, direction, vertices.front()})) {
    return;
  }
  request.declare_lookups(vertex_count);
  request.get_services().graph.merge_lists(
      merge, request.get_deadline(),
      request.make_completion([scope, oldest = merge.range.oldest](auto& writer, const auto& page) {
        write_merge_page(writer, scope, oldest, page);
      }));
}

void intersect_lists(Request& request, ArgumentReader& arguments) {
  const ListName first = read_list_name(arguments);
  const ListName second = read_list_name(arguments);
  ScanOptions options;
  while (!arguments.empty()) {
    if (!options.consume_paging_option(arguments)) arguments.reject_option();
  }
  const size_t memory_bytes =
      intersection_round_bytes + options.limit * intersection_bytes_per_neighbor;
  if (!request.reserve_memory(memory_bytes)) return;
  const auto lists = claim_lists_for_read(request, arguments, first, second);
  if (!lists || !admit_list_read(request, (*lists)[0]) || !admit_list_read(request, (*lists)[1])) {
    return;
  }
  const graph::CursorScope scope = get_intersection_scope(*lists);
  if (options.has_cursor() &&
      !options.apply_cursor(request, *lists, graph::get_intersection_scope)) {
    return;
  }
  graph::IntersectionRequest intersection{.lists = *lists, .limit = options.limit};
  if (options.cursor) {
    intersection.position = {options.cursor->kind == CursorKind::IntersectFirst ? 0U : 1U,
                             options.range};
  }
  request.get_services().graph.intersect_lists(
      intersection, request.get_deadline(),
      request.make_completion([scope](auto& writer, const auto& page) {
        write_intersection_page(writer, scope, page);
      }));
}

}  // namespace hivegraph::server
