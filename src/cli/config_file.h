#pragma once

#include <absl/status/status.h>

#include <CLI/CLI.hpp>
#include <string>

namespace hivegraph::cli {

// Sets the options of `command` that the command line omitted from the TOML keys of the same name.
// Errors name the file and the line.
absl::Status apply_config_file(const std::string& path, CLI::App& command);

}  // namespace hivegraph::cli
