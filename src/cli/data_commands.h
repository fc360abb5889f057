#pragma once

#include "cli/command.h"

namespace hivegraph::cli {

// Adds import, export, purge and verify.
void add_data_commands(CLI::App& app);
// Adds backup and restore.
void add_backup_commands(CLI::App& app);
void add_change_command(CLI::App& app);

}  // namespace hivegraph::cli
