// Passwords and other secrets are read from files, so that they never appear on a command line.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

namespace hivegraph {

// Returns the content of `path` without trailing line breaks. An unreadable, empty or oversized
// file is an error that names `option_name` and `path`.
absl::StatusOr<std::string> read_secret_file(std::string_view option_name, const std::string& path);

}  // namespace hivegraph
