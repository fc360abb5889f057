#pragma once

#include "server/server_options.h"

namespace hivegraph::server {

// Repeats the read that failed in an earlier process, and records those that fail from now on. Call
// it before opening the store. Blocks for up to the dead-node timeout, or until SIGTERM or SIGINT.
//
// A failed read proves no damage, so it must cost neither a byte nor a majority. This invalidates
// the store only if the read has failed for the dead-node timeout, and every shard has an
// up-to-date majority on other nodes. Its files then stay until all replicas have been rebuilt. See
// journal/bad-sectors.md.
absl::Status check_bad_sector(const cluster::NodeOptions& options,
                              const SystemRuntimeOptions& runtime_options);

}  // namespace hivegraph::server
