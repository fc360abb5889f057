// Subcommands that work through a pool of connections, and end with a report as text or JSON.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "bulk/client_pool.h"
#include "cli/command.h"

namespace hivegraph::cli {

struct ReportOptions {
  client::ClientOptions connection;
  size_t connection_count = 0;
  bool json = false;
};

struct Report {
  std::string text;
  nlohmann::ordered_json fields;
  absl::Status status;               // An error that is returned after the report is printed.
  bool uses_standard_error = false;  // Standard output holds the command's data.
};

inline bulk::ClientPool open_pool(const ReportOptions& options) {
  return {options.connection, options.connection_count};
}

// Like add_command(), with --json and the connection options. `run` must own `options`.
CLI::App& add_report_command(CLI::App& app, const std::string& name, const std::string& description,
                             ReportOptions& options, std::function<absl::StatusOr<Report>()> run);

}  // namespace hivegraph::cli
