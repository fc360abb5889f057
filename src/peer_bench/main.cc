// The generate and bench subcommands, for the stores that Hivegraph is compared with.
#include <fmt/core.h>

#include "cli/benchmark_commands.h"
#include "peer_bench/mariadb_store.h"
#include "peer_bench/sorted_set_store.h"

int main(int argument_count, char** arguments) try {
  using namespace hivegraph;
  CLI::App app("Runs Hivegraph's benchmark against another store", "peer_bench");
  std::string store_name;
  unsigned batch_interval_us = 8000;
  unsigned wait_timeout_ms = 1;
  bool syncs_primary = false;
  app.add_option("--store", store_name)
      ->required()
      ->check(CLI::IsMember({"valkey", "kvrocks", "mariadb"}));
  app.add_option("--batch-interval-us", batch_interval_us, "Between sorted-set write transactions")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--wait-timeout-ms", wait_timeout_ms, "Valkey: after which WAITAOF is repeated")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--sync-primary", syncs_primary, "Valkey: wait for the primary and one replica");
  cli::add_benchmark_commands(app, [&](const client::ClientOptions& options, bench::AccessOptions) {
    if (store_name == "mariadb") return bench::open_mariadb_store(options);
    const std::string timeout = std::to_string(wait_timeout_ms);
    const client::Command valkey_wait = syncs_primary
                                            ? client::Command{"WAITAOF", "1", "1", timeout}
                                            : client::Command{"WAITAOF", "0", "2", timeout};
    return bench::open_sorted_set_store(
        {.connection = options,
         .wait_command = store_name == "valkey" ? valkey_wait : client::Command{"WAIT", "1", "0"},
         .batch_interval = std::chrono::microseconds(batch_interval_us)});
  });
  app.require_subcommand(1);
  CLI11_PARSE(app, argument_count, arguments);
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return EXIT_FAILURE;
}
