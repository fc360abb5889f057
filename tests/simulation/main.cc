// Runs each seed in a process of its own, so that an abort or an endless loop fails only that seed.
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
#include <CLI/CLI.hpp>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>

#include "base/logging.h"
#include "base/status.h"
#include "simulation/coverage.h"
#include "simulation/faults/fault_injector.h"
#include "simulation/seed_runner.h"
#include "simulation/simulated_node.h"

namespace hivegraph::simulation {
namespace {

// An event that occurs in 5% of seeds is missing from one run of this size in 28,000.
constexpr uint64_t min_coverage_seed_count = 200;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  bool is_verbose = false;
  bool is_tracing = false;
  bool prints_coverage = false;
  bool always_records_changes = false;
};

pid_t start_seed_process(uint64_t seed, const Options& options, Coverage& coverage) {
  std::fflush(stdout);
  const pid_t process = fork();
  HIVEGRAPH_CHECK(process >= 0, "fork failed with errno {}", errno);
  if (process > 0) return process;
  constexpr rlimit cpu_limit_seconds{.rlim_cur = 120, .rlim_max = 121};
  setrlimit(RLIMIT_CPU, &cpu_limit_seconds);
  const std::string summary = run_seed(seed, options.always_records_changes || seed % 2 == 1);
  coverage.add_seed();
  if (options.is_verbose) fmt::print("{}\n", summary);
  std::exit(EXIT_SUCCESS);  // NOLINT(concurrency-mt-unsafe): there is one thread.
}

// Returns the number of failed seeds.
uint64_t run_seeds(const Options& options, Coverage& coverage) {
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t started_count = 0;
  uint64_t failed_count = 0;
  while (started_count < options.seed_count || !running_seeds.empty()) {
    if (started_count < options.seed_count && running_seeds.size() < options.job_count) {
      const uint64_t seed = options.first_seed + started_count++;
      running_seeds[start_seed_process(seed, options, coverage)] = seed;
      continue;
    }
    int status = 0;
    const pid_t process = wait(&status);
    HIVEGRAPH_CHECK(process > 0, "wait failed with errno {}", errno);
    const uint64_t seed = running_seeds.extract(process).mapped();
    if (status == 0) continue;
    ++failed_count;
    fmt::print("seed {0} FAILED ({1}); replay: hivegraph_simulate --seed {0} --trace{2}\n", seed,
               WIFSIGNALED(status) ? sigdescr_np(WTERMSIG(status)) : "nonzero exit status",
               options.always_records_changes ? " --changes" : "");
  }
  return failed_count;
}

// Returns false if an event is missing although there were enough seeds to expect it.
bool report_coverage(const Options& options, const Coverage& coverage) {
  bool is_complete = true;
  for (const auto& [name, seed_count] : coverage.get_seed_counts()) {
    if (options.prints_coverage) fmt::print("{} seeds had {}\n", seed_count, name);
    if (seed_count > 0 || options.seed_count < min_coverage_seed_count) continue;
    fmt::print("coverage FAILED: no passing seed had {}\n", name);
    is_complete = false;
  }
  return is_complete;
}

}  // namespace
}  // namespace hivegraph::simulation

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using hivegraph::LogLevel;
  hivegraph::simulation::Options options;
  CLI::App app("Simulates whole clusters under faults and checks their answers.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "First seed")->check(CLI::NonNegativeNumber);
  app.add_option("--seed-count", options.seed_count, "Number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Number of parallel processes")
      ->check(CLI::PositiveNumber);
  app.add_flag("--verbose", options.is_verbose, "Print a summary of each seed");
  app.add_flag("--trace", options.is_tracing, "Print the faults and the nodes' debug logs");
  app.add_flag("--coverage", options.prints_coverage, "Print how many seeds had each event");
  app.add_flag("--changes", options.always_records_changes,
               "Follow the change stream in the even seeds too");
  CLI11_PARSE(app, argument_count, arguments);

  hivegraph::set_log_level(options.is_tracing ? LogLevel::Debug : LogLevel::Error);
  hivegraph::simulation::declare_fault_events();
  hivegraph::simulation::Coverage coverage;
  const uint64_t failed_count = run_seeds(options, coverage);
  const bool is_covered = report_coverage(options, coverage);
  fmt::print("{} of {} seeds passed\n", options.seed_count - failed_count, options.seed_count);
  return failed_count == 0 && is_covered ? EXIT_SUCCESS : EXIT_FAILURE;
}
