#include "cli/report_command.h"

#include <fmt/format.h>

#include <chrono>
#include <cstdio>

namespace hivegraph::cli {
namespace {

absl::Status run_and_print_report(const std::function<absl::StatusOr<Report>()>& run,
                                  const ReportOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  ASSIGN_OR_RETURN(Report report, run());
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  report.fields["elapsed_seconds"] = elapsed.count();
  report.text += fmt::format(" ({:.1f} s)", elapsed.count());
  std::FILE* const stream = report.uses_standard_error ? stderr : stdout;
  fmt::print(stream, "{}\n", options.json ? report.fields.dump(2) : report.text);
  std::fflush(stream);
  return report.status;
}

}  // namespace

CLI::App& add_report_command(CLI::App& app, const std::string& name, const std::string& description,
                             ReportOptions& options, std::function<absl::StatusOr<Report>()> run) {
  CLI::App& command = add_command(app, name, description, [&options, run = std::move(run)] {
    return run_and_print_report(run, options);
  });
  command.add_flag("--json", options.json, "Print the result as JSON");
  add_connection_options(command, options.connection);
  command.add_option("--connections", options.connection_count, "Default: two per server thread")
      ->check(CLI::Range(1, 256))
      ->group("Connection");
  return command;
}

}  // namespace hivegraph::cli
