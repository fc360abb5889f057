#include <memory>

#include "bulk/change_printer.h"
#include "cli/data_commands.h"

namespace hivegraph::cli {
namespace {

std::string validate_cursor_path(const std::string& path) {
  return path.empty() || path.ends_with(".gz") ? "must be a path that does not end in .gz" : "";
}

}  // namespace

void add_change_command(CLI::App& app) {
  struct Options {
    client::ClientOptions connection;
    bulk::ChangePrinterOptions printer;
    bulk::Partition partition;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(app, "changes", "Print the change stream as JSON Lines", [options] {
        options->printer.partition_index = options->partition.index;
        options->printer.partition_count = options->partition.count;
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
  add_partition_option(command, options->partition);
  add_connection_options(command, options->connection);
}

}  // namespace hivegraph::cli
