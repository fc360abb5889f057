// The entry point of the hivegraph binary.
#include <fmt/core.h>

#include <cstdlib>
#include <exception>

#include "bench/stores/hivegraph_store.h"
#include "cli/benchmark_commands.h"
#include "cli/command.h"
#include "cli/data_commands.h"
#include "cli/operator_commands.h"

namespace hivegraph::cli {
namespace {

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Hivegraph: a distributed graph store for follower graphs", "hivegraph");
  app.set_version_flag("--version", "hivegraph " HIVEGRAPH_VERSION);
  app.require_subcommand(1);

  // Operator subcommands.
  add_server_commands(app);
  add_local_cluster_commands(app);
  add_admin_commands(app);

  // Data subcommands.
  add_data_commands(app);

  // Benchmark subcommands.
  add_benchmark_commands(app, bench::open_hivegraph_store);

  CLI11_PARSE(app, argument_count, arguments);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace hivegraph::cli

int main(int argument_count, char** arguments) {
  try {
    return hivegraph::cli::run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
