#pragma once

#include <string>

#include "base/status.h"

namespace hivegraph::server {

// Creates the directory if it is missing, pins and locks it until the process exits, and takes the
// permissions of the group and of others from its stores. Blocks.
absl::Status set_up_data_directory(const std::string& directory);

}  // namespace hivegraph::server
