#pragma once

#include <string>

#include "cluster/node_options.h"
#include "graph/graph_options.h"
#include "runtime/system_runtime.h"
#include "server/users.h"

namespace hivegraph::server {

// The options of `hivegraph server`. An empty string or a zero selects the default.
struct ServerOptions {
  std::string listen_address = "127.0.0.1:7400";
  std::string http_listen_address;
  std::string advertised_host;
  size_t reactor_count = 0;
  size_t memory_mib = 0;
  std::string users_path;
  std::string peer_secret_path;
  TlsOptions tls;
  Duration slow_request_threshold = 20ms;
  Duration shutdown_delay{};
  // Refuses an empty data directory. It is off because a new or wiped node would need an operator.
  // Turn it on if the disk is mounted by other means than /etc/fstab. See
  // journal/missing-mounts.md.
  bool requires_store = false;
  cluster::NodeOptions node{.peer_listen_address = "127.0.0.1:7500"};
  graph::GraphOptions graph;
  UserMap users;  // Read from `users_path`.

  bool uses_tls() const { return !tls.certificate_path.empty(); }
};

// Reads the file of --users-file, which must have a user.
absl::StatusOr<UserMap> read_configured_users(const std::string& path);

// Validates the options, fills in the defaults and the advertised addresses, and reads the
// credentials. Errors name the command-line option.
absl::Status resolve_options(ServerOptions& options);

}  // namespace hivegraph::server
