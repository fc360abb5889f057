#pragma once

#include <CLI/CLI.hpp>

namespace hivegraph::cli {

// Adds `server` and `user`.
void add_server_commands(CLI::App& app);

// Adds `cluster`.
void add_local_cluster_commands(CLI::App& app);

// Adds `init`, `status`, `node` and `shard`.
void add_admin_commands(CLI::App& app);

// Adds `print-superseded`.
void add_superseded_command(CLI::App& app);

}  // namespace hivegraph::cli
