// hivegraph_history: records the history of a cluster under load, and checks it.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include <iostream>
#include <limits>

#include "base/secret_file.h"
#include "faults/checker/checker.h"
#include "faults/data_set.h"
#include "faults/recorder/recorder.h"

namespace hivegraph::faults {
namespace {

std::vector<NodeInterval> read_intervals(const std::string& path) {
  const std::map<std::string, NodeInterval::State> states = {
      {"unresponsive", NodeInterval::State::Unresponsive},
      {"no_majority", NodeInterval::State::NoMajority},
      {"available", NodeInterval::State::Available},
      {"short_of_space", NodeInterval::State::ShortOfSpace}};
  std::vector<NodeInterval> intervals;
  if (path.empty()) return intervals;
  for (const nlohmann::json& interval : nlohmann::json::parse(std::ifstream(path))) {
    intervals.push_back({states.at(interval.at("state")), interval.at("node_index"),
                         Duration(interval.at("start_ns").get<int64_t>()),
                         Duration(interval.at("end_ns").get<int64_t>())});
  }
  return intervals;
}

bool check_history(const std::string& history_path, const std::string& intervals_path) {
  const Records records = read_history(history_path);
  Report report;
  check_replies(records, read_intervals(intervals_path), report);
  check_final_reads(records, report);
  check_consistency(records, report);
  std::cout << nlohmann::json(report.totals) << '\n';
  for (const auto& [promise, descriptions] : report.violations) {
    for (const std::string& description : descriptions) {
      std::cerr << "violation of " << promise << ": " << description << '\n';
    }
  }
  return report.violations.empty();
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Records the history of a cluster under load, and checks it");
  app.require_subcommand(1);
  RecorderOptions options;
  std::string password_path;
  std::string intervals_path;
  CLI::App* record =
      app.add_subcommand("record", "Load an empty cluster until standard input ends");
  record->add_option("--address", options.client.addresses, "Client port of each node")
      ->required()
      ->delimiter(',')
      ->expected(1, max_node_count);
  record->add_option("--seed", options.seed, "Seed of the workload");
  record->add_option("--user", options.client.user, "User to authenticate as");
  record->add_option("--password-file", password_path, "File with the user's password");
  record->add_option("--tls-ca", options.client.tls.ca_file, "Certificate authority; enables TLS");
  CLI::App* check = app.add_subcommand("check", "Print totals as JSON; exit with 1 on a violation");
  check
      ->add_option("--intervals", intervals_path,
                   "JSON array of {state, node_index, start_ns, end_ns}")
      ->check(CLI::ExistingFile);
  CLI::App* print = app.add_subcommand("print", "Print one line for each request");
  for (CLI::App* command : {record, check, print}) {
    command->add_option("history", options.history_path, "History file")->required();
  }
  CLI11_PARSE(app, argument_count, arguments);

  if (check->parsed()) return check_history(options.history_path, intervals_path) ? 0 : 1;
  if (print->parsed()) {
    for (const Record& entry : read_history(options.history_path)) {
      std::cout << describe_record(entry) << '\n';
    }
    return 0;
  }
  if (!password_path.empty()) {
    options.client.password = read_secret_file("--password-file", password_path).value();
  }
  record_history(options, [] { std::cin.ignore(std::numeric_limits<std::streamsize>::max()); });
  return 0;
}

}  // namespace
}  // namespace hivegraph::faults

int main(int argument_count, char** arguments) {
  try {
    return hivegraph::faults::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return 2;
  }
}
