#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <memory>

#include "bulk/change_printer.h"
#include "cli/data_commands.h"

namespace hivegraph::cli {
namespace {

void parse_partition(const std::string& text, bulk::ChangePrinterOptions& options) {
  const size_t slash = text.find('/');
  if (slash != std::string::npos &&
      absl::SimpleAtoi(text.substr(0, slash), &options.partition_index) &&
      absl::SimpleAtoi(text.substr(slash + 1), &options.partition_count) &&
      options.partition_index < options.partition_count) {
    return;
  }
  throw CLI::ValidationError("--partition",
                             fmt::format("must be I/N with I in [0, N), got '{}'", text));
}

std::string validate_cursor_path(const std::string& path) {
  return path.empty() || path.ends_with(".gz") ? "must be a path that does not end in .gz" : "";
}

}  // namespace

void add_change_command(CLI::App& app) {
  struct Options {
    client::ClientOptions connection;
    bulk::ChangePrinterOptions printer;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(app, "changes", "Print the change stream as JSON Lines", [options] {
        bulk::ClientPool pool(options->connection, /*connection_count=*/1);
        return bulk::print_changes(pool.get_control_client(), options->printer);
      });
  bulk::ChangePrinterOptions& printer = options->printer;
  command.add_option("--cursor-file", printer.cursor_path, "Keeps the position between runs")
      ->required()
      ->check(require_local_path())
      ->check(validate_cursor_path);
  command.add_flag("--follow", printer.follows, "Keep waiting for new changes");
  command.add_option("--type", printer.edge_type, "Only the edges of this type");
  command.add_flag("--all", printer.includes_all, "Also keys, new edge types and purges");
  command
      .add_option("--from", printer.start,
                  "Where a new cursor file starts: oldest (default), now or Unix milliseconds")
      ->type_name("START");
  command
      .add_option_function<std::string>(
          "--partition", [&printer](const std::string& text) { parse_partition(text, printer); },
          "One of N processes that together print all changes; I counts from 0")
      ->type_name("I/N");
  add_connection_options(command, options->connection);
}

}  // namespace hivegraph::cli
