// Steps that several operator subcommands share. They throw client::Error.
#pragma once

#include <nlohmann/json.hpp>

#include "base/types.h"
#include "hivegraph/client.h"

namespace hivegraph::cli {

// Runs an ADMIN command that replies with JSON.
nlohmann::ordered_json fetch_report(client::Client& client, const client::Command& command,
                                    client::Retry retry = client::Retry::Always);

// Repeats ADMIN.INIT for up to `timeout` while there are too few nodes, and prints each new reason.
void initialize_cluster(const client::ClientOptions& options, uint32_t replica_count,
                        Duration timeout);

}  // namespace hivegraph::cli
