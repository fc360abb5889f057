// The native parts of benchmarks/run_network.py.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "network_bench/bare_server.h"
#include "network_bench/packet_relay.h"

int main(int argument_count, char** arguments) try {
  using namespace hivegraph::bench;
  CLI::App app("Emulates and measures networks for Hivegraph's benchmarks", "network_bench");

  uint16_t port = 0;
  CLI::App& server = *app.add_subcommand("bare-server", "Answer every request with one page");
  server.add_option("--port", port)->required();
  server.callback([&] { run_bare_server(port); });

  BenchmarkOptions options;
  CLI::App& load = *app.add_subcommand("bare-load", "Measure bare servers and print JSON");
  load.add_option("--address", options.connection.addresses)->delimiter(',')->required();
  load.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  load.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  load.add_option("--duration", options.duration_seconds)->check(CLI::PositiveNumber);
  load.add_option("--rate", options.rate)->check(CLI::PositiveNumber);
  load.add_flag("--search,!--saturate", options.searches_rate, "As in hivegraph bench");
  load.callback([&] { fmt::print("{}", format_json(measure_bare_servers(options))); });

  std::vector<int> descriptors;
  unsigned delay_us = 0;
  CLI::App& relay = *app.add_subcommand("relay", "Delay packets between TUN devices");
  relay.add_option("--delay-us", delay_us, "In each direction")->required();
  relay.add_option("DESCRIPTOR", descriptors, "Inherited, one for each zone")->required();
  relay.callback([&] { relay_packets(descriptors, std::chrono::microseconds(delay_us)); });

  app.require_subcommand(1);
  CLI11_PARSE(app, argument_count, arguments);
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return EXIT_FAILURE;
}
