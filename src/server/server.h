#pragma once

#include "server/server_options.h"

namespace hivegraph::server {

// Runs one node until SIGTERM or SIGINT, which yield OK, or until a fatal error. SIGHUP reloads its
// certificates and users.
absl::Status run_server(ServerOptions options);

}  // namespace hivegraph::server
