// The records that shards keep of a recovery or restore. See journal/refusal-until-repair.md.
#pragma once

#include <absl/container/btree_set.h>

#include <optional>
#include <string>

#include "base/status.h"
#include "hivegraph/client.h"

namespace hivegraph::bulk {

struct LossSummary {
  absl::btree_set<std::string> ids;  // Includes the repaired losses.
  bool needs_repair = false;
};

// Asks every shard of the graph. Returns nullopt if the cluster's version is too low to record
// losses.
std::optional<LossSummary> read_losses(client::Client& client);

absl::Status check_no_loss_since(client::Client& client, const LossSummary& earlier);

// Asks every KV shard. Returns no IDs if the cluster's version is too low to report them.
absl::btree_set<std::string> read_key_value_loss_ids(client::Client& client);

// Declares that every edge has been repaired since `losses` was read, so that their ranges accept
// writes again.
void end_repair(client::Client& client, const LossSummary& losses);

}  // namespace hivegraph::bulk
