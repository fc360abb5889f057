// The commands of a bulk load. See docs/bulk-loading.md.
#include "graph/bulk/bulk_service.h"
#include "kv/node_store.h"
#include "server/commands/commands.h"
#include "server/commands/edge_arguments.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

using graph::BulkRun;
using graph::RunState;

constexpr size_t max_run_name_size_bytes = 64;
constexpr uint64_t max_sample_weight = uint64_t{1} << 40;

std::string_view get_state_name(RunState state) {
  using enum RunState;
  if (state == None) return "none";
  if (state < Loading) return "checking";
  if (state == Loading) return "loading";
  if (state < Opening) return "finishing";
  if (state == Opening) return "opening";
  if (state == Complete) return "complete";
  return state == Aborted ? "aborted" : "aborting";
}

// The caller writes `extra_count` more elements.
void write_run(ReplyWriter& writer, const BulkRun& run, size_t extra_count) {
  const uint64_t numbers[] = {run.token,
                              run.partition_count,
                              run.count_finished_partitions(),
                              run.is_planned ? 1U : 0U,
                              run.edge_count,
                              run.duplicate_count};
  writer.write_array_header(std::size(numbers) + 3 + extra_count);
  writer.write_bulk_string(get_state_name(run.state));
  writer.write_bulk_string(run.name);
  for (const uint64_t number : numbers) writer.write_integer(static_cast<int64_t>(number));
  writer.write_bulk_string(run.abort_reason);
}

auto make_run_completion(Request& request) {
  return request.make_completion(
      [](ReplyWriter& writer, const BulkRun& run) { write_run(writer, run, /*extra_count=*/0); });
}

graph::BulkService& get_service(const Request& request) {
  return request.get_services().graph.get_bulk_service();
}

std::vector<graph::BulkEdge> read_sampled_edges(ArgumentReader& arguments) {
  ByteReader packed(arguments.read_string("packed"));
  std::vector<graph::BulkEdge> edges;
  while (!packed.empty()) edges.push_back(packed.read_value<graph::BulkEdge>());
  const auto is_too_late = [](const auto& edge) { return edge.time_ms >= graph::max_time_ms; };
  if (!packed.ok() || std::ranges::any_of(edges, is_too_late)) {
    arguments.set_error(fmt::format("packed must hold edges of {} bytes with times below {}",
                                    sizeof(graph::BulkEdge), graph::max_time_ms));
  }
  return edges;
}

}  // namespace

void begin_bulk_run(Request& request, ArgumentReader& arguments) {
  const std::string_view type_name = arguments.read_string("type");
  graph::RunUpdate update{.name = std::string(arguments.read_string("run"))};
  const uint32_t index = update.partition_index =
      arguments.read_integer("index", 0, graph::max_bulk_partition_count - 1);
  update.partition_count =
      arguments.read_integer("count", index + 1, graph::max_bulk_partition_count);
  update.stages_properties = update.partition_count > 1;
  while (!arguments.empty()) {
    if (arguments.consume_keyword("UNIQUE")) {
      update.stages_properties = false;
    } else if (arguments.consume_keyword("INPUT")) {
      update.input_fingerprint = arguments.read_integer("INPUT", 1);
    } else {
      arguments.reject_option();
    }
  }
  if (arguments.ok() && (update.name.empty() || update.name.size() > max_run_name_size_bytes)) {
    arguments.set_error(fmt::format("run must have 1 to {} bytes, got {}", max_run_name_size_bytes,
                                    quote_argument(update.name)));
  }
  const auto type = resolve_type(request, arguments, type_name);
  if (!type) return;
  update.type = *type;
  spawn_task(get_service(request).begin_run(std::move(update), request.get_deadline()),
             request.make_completion([index](ReplyWriter& writer, const BulkRun& run) {
               write_run(writer, run, /*extra_count=*/2);
               writer.write_integer(run.is_partition_finished(index) ? 1 : 0);
               writer.write_integer(static_cast<int64_t>(run.start_time_ms));
             }));
}

void describe_bulk_run(Request& request, ArgumentReader& arguments) {
  const auto type = resolve_type(request, arguments, arguments.read_string("type"));
  if (!type) return;
  spawn_task(get_service(request).fetch_run(*type, request.get_deadline()),
             make_run_completion(request));
}

void plan_bulk_run(Request& request, ArgumentReader& arguments) {
  std::vector<graph::EdgeSample> samples;
  while (!arguments.empty()) {
    const std::string_view type_name = arguments.read_string("type");
    graph::EdgeSample sample{.weight = arguments.read_integer("weight", 1, max_sample_weight),
                             .edges = read_sampled_edges(arguments)};
    const auto type = resolve_type(request, arguments, type_name);
    if (!type) return;
    sample.type = *type;
    samples.push_back(std::move(sample));
  }
  const Services& services = request.get_services();
  kv::Store& store = services.node.get_store(services.reactor.get_index());
  spawn_task(get_service(request).split_shards(std::move(samples), store.get_split_size_bytes(),
                                               store.get_scan_executor(), request.get_deadline()),
             request.make_integer_completion());
}

void load_bulk_rows(Request& request, ArgumentReader& arguments) {
  const std::string_view type_name = arguments.read_string("type");
  const uint64_t token = arguments.read_integer("token", 1);
  const std::string_view batch = arguments.read_string("rows");
  // The parts of the batch, their messages, and the router's copies.
  if (!arguments.ok() || !request.reserve_memory(3 * batch.size())) return;
  const auto type = resolve_type(request, arguments, type_name);
  if (!type) return;
  spawn_task(get_service(request).load_rows(*type, token, batch, request.get_deadline()),
             request.make_status_completion());
}

void finish_bulk_partition(Request& request, ArgumentReader& arguments) {
  const std::string_view type_name = arguments.read_string("type");
  const uint64_t token = arguments.read_integer("token", 1);
  const auto index = arguments.read_integer("index", 0, graph::max_bulk_partition_count - 1);
  const auto type = resolve_type(request, arguments, type_name);
  if (!type) return;
  spawn_task(get_service(request).finish_partition(*type, token, index, request.get_deadline()),
             make_run_completion(request));
}

void abort_bulk_run(Request& request, ArgumentReader& arguments) {
  const auto type = resolve_type(request, arguments, arguments.read_string("type"));
  if (!type) return;
  spawn_task(get_service(request).abort_run(*type, request.get_deadline()),
             make_run_completion(request));
}

}  // namespace hivegraph::server
