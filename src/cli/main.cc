// The entry point of the hivegraph binary.
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <stdexcept>
#include <system_error>

#include "bench/stores/hivegraph_store.h"
#include "cli/benchmark_commands.h"
#include "cli/command.h"
#include "cli/data_commands.h"
#include "cli/operator_commands.h"
#include "runtime/descriptor_budget.h"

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
  add_superseded_command(app);

  // Data subcommands.
  add_data_commands(app);
  add_backup_commands(app);
  add_change_command(app);

  // Benchmark subcommands.
  add_benchmark_commands(app, bench::open_hivegraph_store);

  CLI11_PARSE(app, argument_count, arguments);
  return EXIT_SUCCESS;
}

// Otherwise a data file could get the number of a closed stream, and receive its messages. Reading
// a closed standard input, or writing a closed standard output, still fails.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    if (open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY) < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot open /dev/null");
    }
  }
}

void flush_output() {
  constexpr const char* message = "cannot write standard output";
  if (std::fflush(stdout) != 0) throw std::system_error(errno, std::generic_category(), message);
  if (std::ferror(stdout) != 0) throw std::runtime_error(message);  // Its cause is no longer known.
}

}  // namespace
}  // namespace hivegraph::cli

int main(int argument_count, char** arguments) {
  try {
    hivegraph::cli::reserve_standard_descriptors();
    hivegraph::raise_descriptor_limit();
    const int exit_status = hivegraph::cli::run_command_line(argument_count, arguments);
    hivegraph::cli::flush_output();
    return exit_status;
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
