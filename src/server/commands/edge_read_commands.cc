#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "graph/service/list_description.h"
#include "graph/vertex_routes.h"
#include "server/commands/commands.h"
#include "server/commands/destination_admission.h"
#include "server/commands/edge_arguments.h"
#include "server/commands/overtaking_pages.h"
#include "server/commands/scan_arguments.h"
#include "server/monitoring/cluster_json.h"
#include "server/protocol/page_writer.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

constexpr size_t estimated_link_reply_bytes = 40;
// The state of one lookup of EDGE.EXISTS, which can need a request of its own.
constexpr size_t edge_check_bytes = 256;

struct PageOptions : ScanOptions {
  PageFormat format;
  bool with_all_links = false;
  graph::ScanOrder order = graph::ScanOrder::Descending;
};

PageOptions read_page_options(ArgumentReader& arguments) {
  PageOptions options;
  while (!arguments.empty()) {
    if (options.consume_paging_option(arguments) || options.consume_time_option(arguments))
      continue;
    if (arguments.consume_keyword("WITHTIMES")) {
      options.format.with_times = true;
    } else if (arguments.consume_keyword("WITHPROPS")) {
      options.format.with_properties = true;
    } else if (arguments.consume_keyword("PACKED")) {
      options.format.is_packed = true;
    } else if (arguments.consume_keyword("ALLLINKS")) {
      options.with_all_links = true;
    } else if (arguments.consume_keyword("ASC")) {
      options.order = graph::ScanOrder::Ascending;
    } else {
      arguments.reject_option();
    }
  }
  if (options.format.is_packed && options.format.with_properties) {
    arguments.set_error("PACKED excludes WITHPROPS");
  }
  if (options.with_all_links && options.format.with_properties) {
    arguments.set_error("ALLLINKS excludes WITHPROPS");
  }
  return options;
}

// With a pointer to the request, which has the vertex, it fits in a callback without an allocation.
struct PageContext {
  graph::EdgeType type;
  graph::Direction direction;
  PageFormat format;
  graph::CursorKind cursor_kind : 6;
  bool has_credit : 1;
  bool has_reduced_limit : 1;  // The credit holds fewer links than the client asked for.
};

// The greatest size of a link in a reply, without its properties.
size_t get_link_reply_bytes(PageFormat format) {
  if (format.is_packed) return 16;
  return 27 + (format.with_times ? 22 : 0) + (format.with_properties ? 14 : 0);
}

// Most lists are far shorter than a large LIMIT, unless a cursor continues them.
size_t acquire_page_credit(Request& request, const PageOptions& options, size_t links_bytes) {
  constexpr size_t max_properties_bytes =
      graph::max_page_properties_size_bytes + graph::max_properties_size_bytes;
  return request.acquire_credit(
      options.has_cursor() ? links_bytes : std::min(links_bytes, max_small_size_bytes),
      links_bytes + (options.format.with_properties ? max_properties_bytes : 0));
}

[[gnu::noinline]] bool consume_page_credit(Request& request, PageContext context,
                                           const graph::Page& page) {
  if (context.has_reduced_limit && page.remaining_range) {
    request.complete_with_status(kv::create_credit_error());
    return false;
  }
  size_t size_bytes = page.size() * get_link_reply_bytes(context.format);
  for (const std::string_view properties : page.properties) size_bytes += properties.size();
  request.declare_lookups(page.properties.size());
  return request.consume_credit(size_bytes);
}

void complete_page(Request& request, PageContext context, const absl::StatusOr<graph::Page>& page) {
  if (!page.ok()) return request.complete_with_status(page.status());
  if (context.has_credit && !consume_page_credit(request, context, *page)) return;
  request.complete([&](ReplyWriter& writer) {
    const graph::ListId list{context.type, context.direction,
                             graph::VertexId{request.get_vertex()}};
    writer.write_array_header(2);
    if (const std::optional<graph::LinkRange>& range = page->remaining_range) {
      write_cursor(writer, get_page_scope(list), {context.cursor_kind, *range});
    } else {
      writer.write_bulk_string(terminal_cursor);
    }
    write_page_links(writer, *page, context.format);
  });
}

void write_sub_partition(ReplyWriter& writer, const cluster::ClusterView& view,
                         const graph::SubPartition& partition) {
  writer.write_array_header(4);
  writer.write_integer(format_as(partition.shard));
  writer.write_integer(partition.link_count);
  writer.write_bulk_string(get_client_address(view, partition.leader));
  writer.write_array_header(partition.replicas.size());
  for (const NodeId node : partition.replicas) {
    writer.write_bulk_string(get_client_address(view, node));
  }
}

void read_partition_option(ArgumentReader& arguments, graph::VertexPageRequest& page_request) {
  if (arguments.consume_keyword("PARTITION")) {
    page_request.partition_index = arguments.read_integer("PARTITION index", 0, UINT32_MAX - 1);
    page_request.partition_count =
        arguments.read_integer("PARTITION count", page_request.partition_index + 1, UINT32_MAX);
  }
  if (!arguments.empty()) arguments.reject_option();
}

// The cursor is "0" or "HASH:TYPE".
bool parse_lists_cursor(std::string_view text, graph::VertexPageRequest& page_request) {
  if (text == "0") return true;
  const size_t separator = text.find(':');
  uint64_t type = 0;
  if (separator == std::string_view::npos || !parse_decimal(text.substr(separator + 1), type))
    return false;
  page_request.type = static_cast<graph::EdgeType>(type);
  return type <= UINT16_MAX && parse_decimal(text.substr(0, separator), page_request.cursor);
}

void reply_with_routes(Request& request, std::vector<graph::VertexRoute> routes) {
  const cluster::ClusterView& view = request.get_services().get_view();
  // A route can name a node of which the view has not yet learned.
  std::erase_if(routes, [&](const auto& route) { return view.find_node(route.node) == nullptr; });
  if (routes.empty())
    return request.complete_with_status(absl::UnavailableError("no route is known"));
  routes.front().first_hash = 0;
  request.complete([&](ReplyWriter& writer) {
    writer.write_array_header(routes.size());
    for (const graph::VertexRoute& route : routes) {
      writer.write_array_header(2);
      writer.write_bulk_decimal(route.first_hash);
      writer.write_bulk_string(view.find_node(route.node)->client_address);
    }
  });
}

// Omits the lists of a type whose name a restore has lost, unless `with_hidden`. They return if it
// is created again.
void write_lists(ReplyWriter& writer, const cluster::ClusterView& view,
                 const graph::VertexPage& page, bool with_hidden) {
  const auto next_type = static_cast<uint16_t>(page.next_type);
  writer.write_array_header(2);
  writer.write_bulk_string(page.next_cursor == 0 && next_type == 0
                               ? "0"
                               : fmt::format("{}:{}", page.next_cursor, next_type));
  ByteBuffer lists;
  for (size_t index = 0; index < page.vertices.size(); ++index) {
    const auto type_index = view.find_name_index(static_cast<cluster::NameId>(page.types[index]));
    if (!type_index && !with_hidden) continue;
    lists.append_value(type_index.value_or(UINT16_MAX));
    lists.append_value(page.vertices[index]);
  }
  writer.write_bulk_string(lists.view());
}

// A type of `page` may have been created through another node, so the view is then refreshed.
void reply_with_lists(Request& request, const graph::VertexPage& page, bool with_hidden) {
  const auto complete = [&request, with_hidden](const graph::VertexPage& lists) {
    request.complete([&](ReplyWriter& writer) {
      write_lists(writer, request.get_services().get_view(), lists, with_hidden);
    });
  };
  const auto is_known = [&view = request.get_services().get_view()](graph::EdgeType type) {
    return view.find_name_index(static_cast<cluster::NameId>(type)).has_value();
  };
  if (std::ranges::all_of(page.types, is_known)) return complete(page);
  refresh_edge_types(request.get_services(), request.update_deadline(),
                     [&request, complete, page](const absl::Status& status) {
                       status.ok() ? complete(page) : request.complete_with_status(status);
                     });
}

}  // namespace

void read_page(Request& request, ArgumentReader& arguments) {
  const ListName name = read_list_name(arguments);
  PageOptions options = read_page_options(arguments);
  const size_t link_bytes = get_link_reply_bytes(options.format);
  const size_t links_bytes = options.limit * link_bytes;
  const bool has_credit = options.format.with_properties || links_bytes > max_small_size_bytes;
  const size_t credit_bytes =
      has_credit ? acquire_page_credit(request, options, links_bytes) : kv::unlimited_credit;
  if (has_credit ? credit_bytes == 0 : !request.reserve_memory(links_bytes)) return;
  const uint32_t limit = credit_bytes < links_bytes ? credit_bytes / link_bytes : options.limit;
  // An older page can need a sub-partition for which the writes would otherwise not wait.
  const bool is_reorderable = !has_credit && !options.with_all_links && !options.has_cursor() &&
                              options.order == graph::ScanOrder::Descending &&
                              options.range.newest == graph::max_link;
  const auto list = claim_list_for_read(request, arguments, name, is_reorderable);
  if (!list) return;
  const auto get_scope = [](const auto& lists) { return get_page_scope(lists[0]); };
  if (options.has_cursor() && !options.apply_cursor(request, {*list}, get_scope)) return;
  const auto kind = options.cursor ? options.cursor->kind : graph::CursorKind::Unordered;
  if (kind == graph::CursorKind::Ascending) options.order = graph::ScanOrder::Ascending;
  if (kind == graph::CursorKind::Descending && options.order == graph::ScanOrder::Ascending) {
    return request.fail(ErrorKind::Invalid,
                        fmt::format("cursor {} continues a newest-first scan, which excludes ASC",
                                    quote_argument(options.cursor_text)));
  }
  if (!admit_list_read(request, *list, options.range.get_start(options.order))) return;
  if (options.format.with_properties) request.declare_lookups(limit);
  const PageContext context{list->type,
                            list->direction,
                            options.format,
                            options.order == graph::ScanOrder::Ascending
                                ? graph::CursorKind::Ascending
                                : graph::CursorKind::Descending,
                            has_credit,
                            limit < options.limit};
  const graph::PageRequest page_request{
      *list,    options.range,          limit,         options.format.with_properties,
      &request, options.with_all_links, options.order, credit_bytes};
  const auto on_page = [&request, context](const absl::StatusOr<graph::Page>& page) {
    complete_page(request, context, page);
  };
  if (auto position = request.get_overtaken_writes().take_read(request)) [[unlikely]] {
    return read_overtaking_page(request, *std::move(position), page_request, on_page);
  }
  request.get_services().graph.read_page(page_request, request.get_deadline(), on_page);
}

void get_edge(Request& request, ArgumentReader& arguments) {
  const size_t credit_bytes = request.acquire_credit(0, graph::max_properties_size_bytes);
  if (credit_bytes == 0) return;
  const auto edge = claim_edge_for_read(request, arguments, read_edge_name(arguments));
  if (!edge || !admit_edge_read(request, *edge)) return;
  const auto write_edge = [](ReplyWriter& writer, const std::optional<graph::EdgeValue>& value) {
    if (!value) return writer.write_null();
    writer.write_array_header(2);
    writer.write_integer(value->time_ms);
    writer.write_bulk_string(value->properties);
  };
  const auto measure_credit = [](const std::optional<graph::EdgeValue>& value) {
    return value ? value->properties.size() : 0;
  };
  request.get_services().graph.get_edge(*edge, credit_bytes, request.get_deadline(),
                                        request.make_completion(write_edge, measure_credit));
}

void check_edges(Request& request, ArgumentReader& arguments) {
  const ListName name = read_list_name(arguments);
  if (arguments.size() > graph::max_exists_neighbor_count) {
    arguments.set_error(fmt::format("neighbor count must be at most {}, got {}",
                                    graph::max_exists_neighbor_count, arguments.size()));
  }
  if (!arguments.ok() || !request.reserve_memory(arguments.size() * edge_check_bytes)) return;
  request.reserve_window(arguments.size() * AdmissionController::min_window_bytes / 4);
  absl::InlinedVector<graph::VertexId, 32> neighbors;
  while (!arguments.empty()) {
    neighbors.push_back(read_vertex(arguments, "neighbor"));
  }
  const auto list = claim_list_for_read(request, arguments, name);
  if (!list || !admit_edge_read(request, get_list_edge(*list, neighbors.front()))) return;
  const auto write_flags = [](ReplyWriter& writer, std::span<const uint8_t> flags) {
    writer.write_array_header(flags.size());
    for (const uint8_t flag : flags) writer.write_integer(flag);
  };
  request.get_services().graph.check_edges(*list, neighbors, request.get_deadline(),
                                           request.make_completion(write_flags));
}

void check_link(Request& request, ArgumentReader& arguments) {
  const ListName name = read_list_name(arguments);
  const graph::VertexId neighbor = read_vertex(arguments, "neighbor");
  const graph::Link link{arguments.read_integer("time", 0, graph::max_time_ms), neighbor};
  const auto list = claim_list_for_read(request, arguments, name);
  if (!list || !admit_list_read(request, *list, link)) return;
  const auto write_count = [](ReplyWriter& writer, const graph::Page& page) {
    writer.write_integer(page.size());
  };
  request.get_services().graph.read_page({.list = *list, .range = {link, link}, .limit = 1},
                                         request.get_deadline(),
                                         request.make_completion(write_count));
}

void get_degree(Request& request, ArgumentReader& arguments) {
  const ListName name = read_list_name(arguments);
  const bool has_window = !arguments.empty();
  const graph::LinkRange window = read_time_window(arguments);
  const auto list = claim_list_for_read(request, arguments, name);
  if (!list || !admit_list_read(request, *list, window.newest)) return;
  graph::GraphService& service = request.get_services().graph;
  if (has_window) {
    service.count_links(*list, window, request.get_deadline(), request.make_integer_completion());
  } else {
    service.get_degree(*list, request.get_deadline(), request.make_integer_completion());
  }
}

void get_cursors(Request& request, ArgumentReader& arguments) {
  const ListName name = read_list_name(arguments);
  const uint32_t count = arguments.read_integer("count", 1, graph::max_scan_range_count);
  const graph::LinkRange window = read_time_window(arguments);
  if (!request.reserve_memory(count *
                              (sizeof(graph::CursorBuffer) + graph::scan_range_memory_bytes)))
    return;
  const auto list = claim_list_for_read(request, arguments, name);
  if (!list) return;
  const auto write_cursors = [list](ReplyWriter& writer, std::span<const graph::LinkRange> ranges) {
    writer.write_array_header(ranges.size());
    for (const graph::LinkRange& range : ranges) {
      write_cursor(writer, get_page_scope(*list), {graph::CursorKind::Unordered, range});
    }
  };
  request.get_services().graph.get_scan_ranges(*list, window, count, request.get_deadline(),
                                               request.make_completion(write_cursors));
}

void locate_list(Request& request, ArgumentReader& arguments) {
  const auto list = claim_list_for_read(request, arguments, read_list_name(arguments));
  if (!list) return;
  Services& services = request.get_services();
  const auto write_partitions = [&services](ReplyWriter& writer, const auto& partitions) {
    writer.write_array_header(partitions.size());
    for (const auto& partition : partitions) {
      write_sub_partition(writer, services.get_view(), partition);
    }
  };
  services.graph.locate_list(*list, request.get_deadline(),
                             request.make_completion(write_partitions));
}

void list_vertices(Request& request, ArgumentReader& arguments) {
  const std::string_view type_name = arguments.read_string("type");
  graph::VertexPageRequest page_request{.direction = read_direction(arguments),
                                        .cursor = arguments.read_integer("cursor")};
  page_request.includes_empty_lists = arguments.consume_keyword("WITHEMPTY");
  read_partition_option(arguments, page_request);
  const auto type = resolve_type(request, arguments, type_name);
  if (!type) return;
  page_request.type = *type;
  if (!request.reserve_memory(page_request.limit * estimated_link_reply_bytes)) return;
  const auto write_vertices = [](ReplyWriter& writer, const graph::VertexPage& page) {
    writer.write_array_header(2);
    writer.write_bulk_decimal(page.next_cursor);
    char* output = writer.allocate_bulk_string(page.vertices.size() * sizeof(graph::VertexId));
    for (const graph::VertexId vertex : page.vertices) output = store_value(output, vertex);
  };
  request.get_services().graph.list_vertices(page_request, request.get_deadline(),
                                             request.make_completion(write_vertices));
}

void enumerate_lists(Request& request, ArgumentReader& arguments) {
  graph::VertexPageRequest page_request{.direction = read_direction(arguments),
                                        .includes_all_types = true};
  const std::string_view cursor = arguments.read_string("cursor");
  const bool with_hidden = arguments.consume_keyword("WITHHIDDEN");
  page_request.includes_empty_lists = arguments.consume_keyword("WITHEMPTY");
  read_partition_option(arguments, page_request);
  if (!arguments.ok() || !require_cluster(request)) return;
  if (!parse_lists_cursor(cursor, page_request)) {
    return request.complete_with_status(absl::InvalidArgumentError(
        "cursor must be 0 or a result of EDGE.LISTS, got " + quote_argument(cursor)));
  }
  if (!request.reserve_memory(page_request.limit * estimated_link_reply_bytes)) return;
  request.get_services().graph.list_vertices(page_request, request.get_deadline(),
                                             [&request, with_hidden](const auto& page) {
                                               if (!page.ok())
                                                 return request.complete_with_status(page.status());
                                               reply_with_lists(request, *page, with_hidden);
                                             });
}

// The cursor is the next target plus one, modulo 2^64.
void read_index(Request& request, ArgumentReader& arguments) {
  const ListName name{arguments.read_string("type"), graph::Direction::Out,
                      read_vertex(arguments, "source")};
  const graph::VertexId max_target{arguments.read_integer("cursor") - 1};
  const uint32_t limit = arguments.read_integer("limit", 1, graph::max_page_limit);
  if (!request.reserve_memory(limit * estimated_link_reply_bytes)) return;
  const auto list = claim_list_for_read(request, arguments, name);
  if (!list) return;
  const auto write_entries = [](ReplyWriter& writer, const graph::Page& page) {
    const auto& remaining = page.remaining_range;
    writer.write_array_header(2);
    writer.write_bulk_decimal(remaining ? format_as(remaining->newest.neighbor) + 1 : 0);
    write_page_links(writer, page, {.with_times = true, .is_packed = true});
  };
  request.get_services().graph.read_index(get_list_edge(*list, max_target), limit,
                                          request.get_deadline(),
                                          request.make_completion(write_entries));
}

void list_types(Request& request, ArgumentReader& arguments) {
  const bool with_ids = arguments.consume_keyword("WITHIDS");
  if (!arguments.empty()) arguments.reject_option();
  if (!arguments.ok() || !require_cluster(request)) return;
  refresh_edge_types(request.get_services(), request.update_deadline(),
                     [&request, with_ids](absl::Status status) {
                       if (!status.ok()) return request.complete_with_status(status);
                       request.complete([&](ReplyWriter& writer) {
                         const cluster::ClusterView& view = request.get_services().get_view();
                         writer.write_array_header(view.names.size() * (with_ids ? 2 : 1));
                         for (const std::string& name : view.names) {
                           writer.write_bulk_string(name);
                           if (with_ids) writer.write_integer(view.find_name(name).value_or(0));
                         }
                       });
                     });
}

void list_routes(Request& request, ArgumentReader& /*arguments*/) {
  if (!require_cluster(request)) return;
  const Services& services = request.get_services();
  kv::Router& router = services.node.get_router(services.reactor.get_index());
  spawn_task(graph::list_vertex_routes(services.reactor, router),
             std::bind_front(reply_with_routes, std::ref(request)));
}

}  // namespace hivegraph::server
