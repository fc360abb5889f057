#pragma once

#include <string>

#include "base/status.h"
#include "server/server_options.h"

namespace hivegraph::server {

// Creates the directory if it is missing, pins and locks it until the process exits, and takes the
// permissions of the group and of others from its stores. Blocks.
absl::Status set_up_data_directory(const std::string& directory);

// Converts the directory's stores of versions 1 to 6, within the memory of `options`. A termination
// signal ends the process meanwhile. Blocks.
absl::Status convert_old_stores(const ServerOptions& options);

}  // namespace hivegraph::server
