#include <fmt/format.h>

#include "graph/changes/change_service.h"
#include "server/commands/client_deadline.h"
#include "server/commands/commands.h"
#include "server/commands/edge_arguments.h"
#include "server/frontend/deadline_clock.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

using graph::ChangeOperation;

constexpr uint64_t max_read_limit = 10'000;
constexpr uint64_t max_block_ms = 60'000;
constexpr size_t max_filter_size_bytes = 128 * kibibyte;
// Bounds the reply to a record without its origin, key and values.
constexpr size_t record_overhead_bytes = 256;
constexpr size_t page_overhead_bytes = 2 * kibibyte;
// ChangeRead::max_size_bytes twice, and the largest record.
constexpr size_t max_page_details_bytes = 4 * mebibyte;

// These commands run alone on their connection and can block, so each step has its own timeout.
MonotonicTime get_step_deadline(const Request& request) {
  return request.get_services().reactor.get_time() + DeadlineClock::request_timeout;
}

void fail_request(Request& request, const absl::Status& status) {
  if (!absl::IsNotFound(status)) return request.complete_with_status(status);
  request.fail(ErrorKind::Expired, std::string(status.message()));
}

size_t measure_page(const graph::ChangePage& page) {
  size_t size_bytes = page_overhead_bytes + (page.records.size() * record_overhead_bytes);
  for (const graph::ChangeRecord& record : page.records) size_bytes += record.details.size();
  return size_bytes;
}

// Finds the names of edge types. Consecutive records usually have the same one.
class TypeNames {
 public:
  explicit TypeNames(const cluster::ClusterView& view) : view_(view) {}

  bool has_name(graph::EdgeType type) { return !find_name(type).starts_with('#'); }

  // A type that a recovery has removed from the registry is '#' and its ID.
  std::string_view find_name(graph::EdgeType type) {
    if (type == type_) return name_;
    type_ = type;
    const auto id = static_cast<cluster::NameId>(type);
    const std::optional<uint16_t> index = view_.find_name_index(id);
    name_ = index ? view_.names[*index] : fmt::format("#{}", id);
    return name_;
  }

 private:
  const cluster::ClusterView& view_;
  std::optional<graph::EdgeType> type_;
  std::string name_;
};

void write_record(ReplyWriter& writer, const graph::ChangeRecord& record, TypeNames& types) {
  const graph::ChangeDetails details = graph::ChangeDetails::parse_details(record.details);
  writer.write_array_header(10);
  writer.write_bulk_string(graph::change_operation_names.at(static_cast<size_t>(record.operation)));
  if (graph::is_edge_operation(record.operation)) {
    writer.write_bulk_string(types.find_name(record.edge.type));
    writer.write_bulk_decimal(format_as(record.edge.source));
    writer.write_bulk_decimal(format_as(record.edge.target));
  } else {
    const bool is_type = record.operation == ChangeOperation::CreateType;
    writer.write_bulk_string(is_type ? details.key : "");
    if (record.operation == ChangeOperation::Purge) {
      writer.write_bulk_decimal(format_as(record.edge.source));
    } else {
      writer.write_bulk_string(is_type ? "" : details.key);
    }
    writer.write_bulk_string("");
  }
  writer.write_integer(static_cast<int64_t>(record.time_ms));
  writer.write_bulk_string(details.value);
  writer.write_bulk_decimal(record.version);
  writer.write_integer(static_cast<int64_t>(graph::get_commit_time_ms(record.version)));
  writer.write_bulk_string(details.origin);
  writer.write_bulk_string(details.previous_value);
}

bool has_unknown_type(const graph::ChangePage& page, const cluster::ClusterView& view) {
  TypeNames types(view);
  return std::ranges::any_of(page.records, [&](const graph::ChangeRecord& record) {
    return graph::is_edge_operation(record.operation) && !types.has_name(record.edge.type);
  });
}

Task<> send_page(Request& request, graph::ChangeRead read) {
  Services& services = request.get_services();
  const MonotonicTime deadline = get_step_deadline(request);
  const auto page = co_await services.graph.get_changes().read_changes(std::move(read), deadline);
  if (!page.ok()) co_return fail_request(request, page.status());
  if (has_unknown_type(*page, services.get_view())) {
    const absl::Status status = co_await await_callback<absl::Status>(
        [&](auto on_done) { refresh_edge_types(services, deadline, std::move(on_done)); });
    if (!status.ok()) {
      co_return request.fail(ErrorKind::Unavailable,
                             "cannot look up an edge type: " + std::string(status.message()));
    }
  }
  const size_t size_bytes = measure_page(*page);
  if (!request.consume_credit(size_bytes)) co_return;
  request.complete([&](ReplyWriter& writer) {
    const cluster::ClusterView& view = services.get_view();
    TypeNames types(view);
    writer.reserve_bytes(size_bytes);
    writer.write_array_header(3);
    writer.write_bulk_string(graph::encode_change_cursor(page->next_cursor, view.cluster_id));
    writer.write_array_header(page->records.size());
    for (const graph::ChangeRecord& record : page->records) write_record(writer, record, types);
    writer.write_integer(static_cast<int64_t>(page->next_cursor.resolved_time_ms));
  });
}

void read_cursor_start(ArgumentReader& arguments, graph::CursorRequest& request) {
  if (arguments.consume_keyword("NOW")) {
    request.start = graph::CursorStart::Now;
  } else if (arguments.consume_keyword("OLDEST")) {
    request.start = graph::CursorStart::Oldest;
  } else {
    request.start = graph::CursorStart::Time;
    const std::string_view text = arguments.read_string("FROM");
    // A later time is probably in another unit, and its cursor would skip every record.
    constexpr uint64_t max_time_ms = uint64_t{1} << (64 - graph::version_counter_bit_count);
    if (parse_decimal(text, request.time_ms) && request.time_ms < max_time_ms) return;
    arguments.set_error("FROM must be OLDEST, NOW or Unix milliseconds, got " +
                        quote_argument(text));
  }
}

}  // namespace

void set_change_retention(Request& request, ArgumentReader& arguments) {
  const uint64_t seconds = arguments.read_integer("seconds", 0, graph::max_retention_seconds);
  const uint64_t max_bytes =
      arguments.consume_keyword("MAXBYTES") ? arguments.read_integer("MAXBYTES", 1, INT64_MAX) : 0;
  if (!arguments.empty()) arguments.reject_option();
  if (!arguments.ok() || !require_cluster(request)) return;
  spawn_task(request.get_services().graph.get_changes().set_retention(seconds, max_bytes,
                                                                      get_step_deadline(request)),
             request.make_status_completion());
}

void describe_changes(Request& request, ArgumentReader& /*arguments*/) {
  if (!require_cluster(request)) return;
  const auto write_status = [](ReplyWriter& writer, const graph::ChangeStreamStatus& status) {
    const std::pair<std::string_view, uint64_t> fields[] = {
        {"retention_seconds", status.retention.seconds}, {"max_bytes", status.retention.max_bytes},
        {"retained_bytes", status.retained_bytes},       {"oldest_time", status.complete_from_ms},
        {"resolved_time", status.resolved_time_ms},      {"latest_time", status.latest_time_ms}};
    writer.write_map_header(std::size(fields));
    for (const auto& [name, value] : fields) {
      writer.write_bulk_string(name);
      writer.write_integer(static_cast<int64_t>(value));
    }
  };
  spawn_task(request.get_services().graph.get_changes().fetch_status(get_step_deadline(request)),
             request.make_completion(write_status));
}

void create_change_cursors(Request& request, ArgumentReader& arguments) {
  graph::CursorRequest cursor_request{arguments.read_integer("count", 1)};
  while (!arguments.empty()) {
    if (arguments.consume_keyword("FROM")) {
      read_cursor_start(arguments, cursor_request);
    } else if (arguments.consume_keyword("ALL")) {
      cursor_request.includes_key_value_partition = true;
    } else {
      arguments.reject_option();
    }
  }
  if (!arguments.ok() || !require_cluster(request)) return;
  Services& services = request.get_services();
  spawn_task(
      services.graph.get_changes().create_cursors(cursor_request, get_step_deadline(request)),
      [&request](const absl::StatusOr<std::vector<graph::ChangeCursor>>& cursors) {
        if (!cursors.ok()) return fail_request(request, cursors.status());
        const uint64_t cluster_id = request.get_services().get_view().cluster_id;
        request.complete([&](ReplyWriter& writer) {
          writer.write_array_header(cursors->size());
          for (const graph::ChangeCursor& cursor : *cursors) {
            writer.write_bulk_string(graph::encode_change_cursor(cursor, cluster_id));
          }
        });
      });
}

void read_changes(Request& request, ArgumentReader& arguments) {
  const std::string_view cursor_text = arguments.read_string("cursor");
  graph::ChangeRead read;
  uint64_t block_ms = 0;
  std::optional<std::string_view> type_name;
  while (!arguments.empty()) {
    if (arguments.consume_keyword("LIMIT")) {
      read.limit = arguments.read_integer("LIMIT", 1, max_read_limit);
    } else if (arguments.consume_keyword("BLOCK")) {
      block_ms = arguments.read_integer("BLOCK", 0, max_block_ms);
    } else if (arguments.consume_keyword("TYPE")) {
      type_name = arguments.read_string("TYPE");
    } else {
      arguments.reject_option();
    }
  }
  if (!arguments.ok() || !require_cluster(request)) return;
  Services& services = request.get_services();
  auto cursor = graph::decode_change_cursor(cursor_text, services.get_view().cluster_id);
  if (!cursor.ok()) return fail_request(request, cursor.status());
  read.cursor = *std::move(cursor);
  if (type_name) {
    read.type = resolve_type(request, arguments, *type_name);
    if (!read.type) return;
  }
  // The wait comes first, so that a blocked request reserves no memory.
  if (block_ms > 0 && !request.test_and_set_retried()) {
    request.retain_arguments();
    const MonotonicTime end_time =
        services.reactor.get_time() + std::chrono::milliseconds(block_ms);
    spawn_task(services.graph.get_changes().wait_for_changes(
                   std::move(read), end_time, [&request] { return request.is_draining(); }),
               [&request] { request.run_handler(); });
    return;
  }
  const size_t overhead_bytes = page_overhead_bytes + (read.limit * record_overhead_bytes);
  if (request.acquire_credit(overhead_bytes, overhead_bytes + max_page_details_bytes) == 0) return;
  spawn_task(send_page(request, std::move(read)));
}

void record_purge(Request& request, ArgumentReader& arguments) {
  const graph::VertexId vertex = read_vertex(arguments, "vertex");
  const std::string_view filters = arguments.read_string("filters");
  if (filters.size() > max_filter_size_bytes) {
    arguments.set_error(fmt::format("filters must be at most {} bytes, got {}",
                                    max_filter_size_bytes, filters.size()));
  }
  if (!arguments.ok() || !require_cluster(request)) return;
  if (const auto options = ClientDeadline().limit_request(request)) {
    request.get_services().graph.get_changes().record_purge(vertex, filters, *options,
                                                            request.make_status_completion());
  }
}

}  // namespace hivegraph::server
