#pragma once

#include "server/server_options.h"

namespace hivegraph::server {

// Returns FailedPrecondition if opening the store would raise its format version, and a node at a
// join address uses an earlier peer protocol. Neither release could run this node after that.
// Changes nothing. Blocks.
absl::Status check_peers_before_upgrade(const cluster::NodeOptions& options,
                                        const SystemRuntimeOptions& runtime_options);

}  // namespace hivegraph::server
