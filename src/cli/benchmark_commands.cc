#include "cli/benchmark_commands.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "bench/benchmark.h"
#include "bench/foreign_data.h"
#include "bench/generator.h"
#include "bulk/client_pool.h"
#include "bulk/file.h"
#include "server/host.h"

namespace hivegraph::cli {
namespace {

using bench::BenchmarkOptions;
using bench::GraphOptions;

constexpr size_t load_connections_per_address = 6;
constexpr size_t max_default_thread_count = 16;

struct GenerateOptions {
  GraphOptions graph;
  bench::ClientIdentity client;
  client::ClientOptions connection;
  std::string path;
  std::string edge_type{bench::workload_edge_type};
  bool loads_store = false;
  bool is_bulk = false;
  bulk::BulkResources bulk_resources;
  bool allows_foreign_data = false;
  std::optional<size_t> connection_count;
  bool json = false;
};

struct BenchOptions : BenchmarkOptions {
  bench::AccessOptions access;
  bool allows_foreign_data = false;
  bool json = false;
  bool prints_timeline = false;
  std::string output_path;
  std::vector<std::string> merge_paths;
};

template <typename T>
CLI::Option* add_bounded_option(CLI::App& command, const char* name, T& value,
                                std::type_identity_t<T> min, std::type_identity_t<T> max,
                                const char* description) {
  return command.add_option(name, value, description)
      ->check(CLI::Range(min, max).description(""))
      ->capture_default_str();
}

void add_graph_options(CLI::App& command, GraphOptions& graph, bench::ClientIdentity& client) {
  command.add_option("--seed", graph.seed, "Selects the graph")->capture_default_str();
  add_bounded_option(command, "--scale", graph.scale, GraphOptions::min_scale,
                     GraphOptions::max_scale, "1 is 2M accounts and 40M edges; 0.002 to 1000");
  command.add_flag("--deployment", graph.is_deployment,
                   "The deployment benchmark's graph and mix; scale 1 is then 160M edges");
  static const std::map<std::string, bench::IdScheme> id_schemes = {
      {"random", bench::IdScheme::Random},
      {"dense", bench::IdScheme::Dense},
      {"time-ordered", bench::IdScheme::TimeOrdered}};
  const auto set_id_scheme = [&](const std::string& name) {
    graph.id_scheme = id_schemes.at(name);
  };
  command.add_option_function<std::string>("--ids", set_id_scheme, "The form of vertex IDs")
      ->check(CLI::IsMember(id_schemes))
      ->default_str("random");
  command.add_flag("--properties", graph.has_properties,
                   "A third of the edges have 50 to 500 bytes of properties");
  add_bounded_option(command, "--hub-followers", graph.hub_follower_count, 0,
                     GraphOptions::max_extra_degree, "Followers of one extra hub");
  add_bounded_option(command, "--following", graph.following_count, 0,
                     GraphOptions::max_extra_degree, "Accounts that one extra account follows");
  add_bounded_option(command, "--client-count", client.count, 1, 1000,
                     "Number of processes that share the work");
  command.add_option("--client-index", client.index, "This process's index among them, from 0");
}

absl::Status validate_client(const bench::ClientIdentity& client) {
  if (client.index < client.count) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "--client-index must be below --client-count {}, got {}", client.count, client.index));
}

void add_foreign_data_flag(CLI::App& command, bool& allows_foreign_data) {
  command.add_flag("--allow-foreign-data", allows_foreign_data,
                   "Write into a cluster even if it holds data that is not generated");
}

absl::Status check_no_foreign_data(const bench::Store& store,
                                   const client::ClientOptions& connection,
                                   const std::vector<std::string>& ignored_types = {}) {
  if (!store.supports_raw_commands()) return absl::OkStatus();
  client::Client client(bulk::extend_retry_timeout(connection));
  const std::optional<std::string> description = bench::find_foreign_data(client, ignored_types);
  if (!description) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the cluster holds data that is not generated: {}; use an empty cluster, or pass "
                  "--allow-foreign-data to write benchmark data beside it",
                  *description));
}

absl::StatusOr<bench::GenerateSummary> load_graph(const bench::GraphModel& model,
                                                  const GenerateOptions& options,
                                                  bench::Store& store) {
  if (options.is_bulk && !store.supports_raw_commands()) {
    return absl::InvalidArgumentError("--bulk needs a Hivegraph cluster");
  }
  if (options.graph.has_properties && !options.is_bulk) {
    return absl::InvalidArgumentError("--load with --properties needs --bulk");
  }
  if (!options.allows_foreign_data) {
    // A bulk load checks itself that its types are empty, and they cannot be read while it runs.
    RETURN_IF_ERROR(check_no_foreign_data(
        store, options.connection,
        options.is_bulk ? bench::get_type_names() : std::vector<std::string>()));
  }
  if (options.is_bulk) {
    bulk::BulkResources resources = options.bulk_resources;
    resources.connection_count = options.connection_count.value_or(0);
    bulk::ClientPool pool(options.connection, /*connection_count=*/1);
    return bench::load_edges_in_bulk(model, options.client, resources, pool);
  }
  const size_t default_count = std::clamp<size_t>(
      load_connections_per_address * options.connection.addresses.size(), 16, 128);
  return bench::load_edges(model.get_edge_sets(), options.client, store,
                           options.connection_count.value_or(default_count), /*sorts_edges=*/true);
}

absl::Status run_generate(const GenerateOptions& options, const StoreFactory& open_store) {
  RETURN_IF_ERROR(validate_client(options.client));
  if (options.loads_store != options.path.empty()) {
    return absl::InvalidArgumentError("pass either FILE or --load");
  }
  const bench::GraphModel model(options.graph);
  bench::GenerateSummary summary;
  if (options.loads_store) {
    ASSIGN_OR_RETURN(summary, load_graph(model, options, *open_store(options.connection, {})));
  } else {
    ASSIGN_OR_RETURN(
        summary, bench::write_edge_list(model, options.client, options.edge_type, options.path));
  }
  std::FILE* const output = options.path == "-" ? stderr : stdout;
  const uint64_t hub = model.get_main_hub_list().vertex;
  const uint64_t follower = model.get_extra_following_list().vertex;
  if (options.json) {
    fmt::print(output,
               R"({{"edge_count":{},"seconds":{},"hub":"{}","following_account":"{}"}})"
               "\n",
               summary.edge_count, summary.seconds, hub, follower);
    return absl::OkStatus();
  }
  fmt::print(output, "Generated {} edges in {:.1f} s ({:.0f}/s). Hub: {}\n", summary.edge_count,
             summary.seconds, summary.edge_count / summary.seconds, hub);
  if (summary.awaits_other_clients) {
    fmt::print(output, "The edge types open when the other clients have finished.\n");
  }
  if (options.graph.following_count > 0) fmt::print(output, "Following account: {}\n", follower);
  return absl::OkStatus();
}

absl::StatusOr<bench::Report> create_report(const BenchOptions& options,
                                            const StoreFactory& open_store) {
  if (!options.merge_paths.empty()) return bench::merge_report_files(options.merge_paths);
  const auto store = open_store(options.connection, options.access);
  if (!options.allows_foreign_data) {
    RETURN_IF_ERROR(check_no_foreign_data(*store, options.connection));
  }
  return bench::run_benchmark(*store, options);
}

absl::Status run_bench(const BenchOptions& options, const StoreFactory& open_store) {
  RETURN_IF_ERROR(validate_client(options.client));
  std::unique_ptr<bulk::OutputFile> output_file;
  if (!options.output_path.empty()) {
    ASSIGN_OR_RETURN(output_file,
                     bulk::OutputFile::create(options.output_path, bulk::FileAccess::Umask));
  }
  ASSIGN_OR_RETURN(const bench::Report report, create_report(options, open_store));
  fmt::print("{}", options.json ? bench::format_json(report)
                                : bench::format_text(report, options.prints_timeline));
  if (output_file) {
    RETURN_IF_ERROR(output_file->write(bench::format_json(report)));
    RETURN_IF_ERROR(output_file->commit());
  }
  if (report.get_wrong_count() == 0) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{} answers were wrong; the graph options must be those given to generate",
                  report.get_wrong_count()));
}

void add_generate_command(CLI::App& app, const StoreFactory& open_store) {
  const auto options = std::make_shared<GenerateOptions>();
  CLI::App& command = add_command(app, "generate", "Generate a power-law graph",
                                  [=] { return run_generate(*options, open_store); });
  command.add_option("FILE", options->path, "CSV file for import; - is standard output")
      ->check(require_local_file());
  auto* load = command.add_flag("--load", options->loads_store, "Load all types into the cluster");
  command.add_option("--type", options->edge_type, "The edge type to write to FILE")
      ->check(CLI::IsMember({"follow", "like", "member"}))
      ->capture_default_str()
      ->excludes(load);
  command.add_option("--connections", options->connection_count, "Default: 6 per address")
      ->check(CLI::Range(1, 1024));
  command.add_flag("--json", options->json, "Print the result as JSON");
  add_foreign_data_flag(command, options->allows_foreign_data);
  add_graph_options(command, options->graph, options->client);
  auto* bulk =
      command.add_flag("--bulk", options->is_bulk, "Load empty types as import --bulk does")
          ->needs(load);
  add_bulk_memory_option(command, options->bulk_resources)->needs(bulk);
  add_connection_options(command, options->connection);
}

void add_load_options(CLI::App& command, BenchOptions& options) {
  command.add_option("--rate", options.rate, "Operations per second, of all clients together")
      ->check(CLI::Range(10.0, 1e9).description(""));
  command.add_flag("--search", options.searches_rate,
                   "Find the highest rate with every p99 under 20 ms, starting at --rate");
  add_bounded_option(command, "--duration", options.duration_seconds, 0.01, 86'400,
                     "Seconds of the measured run");
  add_bounded_option(command, "--step-duration", options.step_seconds, 0.01, 3600,
                     "Seconds of each search step, timed command or churn measurement");
  add_bounded_option(command, "--warmup", options.warmup_seconds, 0, 3600,
                     "Unmeasured seconds before each open-loop run");
  command.add_option("--start-time", options.start_unix_seconds,
                     "Unix time in seconds at which all clients start");
  options.thread_count = std::min(server::get_usable_cpu_count(), max_default_thread_count);
  add_bounded_option(command, "--threads", options.thread_count, 1, 256, "Driver threads");
  add_bounded_option(command, "--connections", options.connection_count, 1, 100'000,
                     "Connections of this client, spread over --address");
  command.add_flag("--packed", options.access.is_packed, "Request PACKED pages");
  command.add_flag("--routed", options.access.is_routed, "Send each operation to its leader");
  command.add_flag("--separate-writes", options.separates_writes,
                   "Send the writes of each driver thread on a connection of their own");
  command
      .add_flag("--pooled", options.is_pooled,
                "Send one request at a time on each connection, and read replies once per tick")
      ->excludes("--routed", "--separate-writes");
  command
      .add_flag("--saturate", options.saturates,
                "Keep --pipeline operations outstanding per connection; --rate is an upper bound")
      ->needs("--rate")
      ->excludes("--search", "--separate-writes");
  add_bounded_option(command, "--tick-us", options.tick_us, 0, 10'000,
                     "Interval at which due operations are sent");
  add_bounded_option(command, "--check-interval", options.check_interval, 1, 1024,
                     "Check about 2 pages in this many; 1 checks all");
}

void add_workload_options(CLI::App& command, BenchOptions& options) {
  command.add_option("WORKLOAD", options.workload, "See docs/benchmarking.md")
      ->check(CLI::IsMember(bench::get_workload_names()))
      ->capture_default_str();
  add_bounded_option(command, "--add-share", options.hot_add_share, 0, 1,
                     "hot-hub: fraction of operations that are adds");
  add_bounded_option(command, "--lookup-share", options.hot_lookup_share, 0, 1,
                     "hot-hub: fraction that are degree or existence checks");
  command.add_flag("--moving", options.moves_hot_spot, "hot-hub: move the hot spot every 10 s");
  add_bounded_option(command, "--cursors", options.cursor_count, 1, 1024,
                     "scan, hub-growth: parallel cursors");
  add_bounded_option(command, "--edges", options.edge_count, 1000, GraphOptions::max_extra_degree,
                     "churn, commands: size of each data set that they create");
  add_bounded_option(command, "--pipeline", options.pipeline_depth, 1, 4096,
                     "--saturate, add-load, churn, commands: outstanding commands per connection");
}

void add_bench_command(CLI::App& app, const StoreFactory& open_store) {
  const auto options = std::make_shared<BenchOptions>();
  CLI::App& command = add_command(app, "bench", "Run a workload and check its answers",
                                  [=] { return run_bench(*options, open_store); });
  add_load_options(command, *options);
  add_workload_options(command, *options);
  add_graph_options(command, options->graph, options->client);
  command.get_option("--packed")->excludes("--properties");
  add_foreign_data_flag(command, options->allows_foreign_data);
  command.add_flag("--timeline", options->prints_timeline, "Print a line for each second");
  command.add_flag("--json", options->json, "Print the report as JSON");
  command.add_option("--output", options->output_path, "Also write the JSON report to this file")
      ->check(require_local_path());
  command.add_option("--merge", options->merge_paths, "Merge clients' JSON reports instead")
      ->check(CLI::ExistingFile);
  add_connection_options(command, options->connection);
}

}  // namespace

void add_benchmark_commands(CLI::App& app, const StoreFactory& open_store) {
  add_generate_command(app, open_store);
  add_bench_command(app, open_store);
}

}  // namespace hivegraph::cli
