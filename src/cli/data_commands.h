#pragma once

#include "cli/command.h"

namespace hivegraph::cli {

// Adds import, export, purge, verify, backup and restore.
void add_data_commands(CLI::App& app);
void add_change_command(CLI::App& app);

}  // namespace hivegraph::cli
