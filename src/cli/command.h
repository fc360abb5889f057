// Registration of subcommands, and the options that they share.
#pragma once

#include <absl/status/status.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>
#include <string>

#include "bulk/partition.h"
#include "hivegraph/client.h"

namespace hivegraph::bulk {
struct BulkResources;
}

namespace hivegraph::cli {

// Adds a subcommand that calls `run` after parsing, and returns it so that options can be added.
// `run` should own the variables bound to those options. If it returns an error or throws, the
// program prints the message and exits with status 1.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<absl::Status()> run);

// For an argument that names a file or directory to create. They refuse text that a user means as
// something else, such as a URL, but that the kernel would take for a relative path.
CLI::Validator require_local_file();  // Accepts "-", for standard input or output.
CLI::Validator require_local_path();

// Adds an option whose value is a time in Unix milliseconds.
CLI::Option* add_time_option(CLI::App& command, const std::string& name,
                             std::optional<uint64_t>& time_ms, const std::string& description);

// Adds --partition I/N, for one of N processes that together do a job.
CLI::Option* add_partition_option(CLI::App& command, bulk::Partition& partition);

// Sets `resources` to this machine's defaults, and adds --memory-mib.
CLI::Option* add_bulk_memory_option(CLI::App& command, bulk::BulkResources& resources);

// Adds --address, --user, --password-file and the TLS options. Parsing stores them in `options`,
// with the subcommand's name.
void add_connection_options(CLI::App& command, client::ClientOptions& options);

}  // namespace hivegraph::cli
