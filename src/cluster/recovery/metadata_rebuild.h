#pragma once

#include "cluster/data_directory.h"
#include "cluster/discovery.h"
#include "cluster/node_context.h"
#include "cluster/node_files.h"
#include "cluster/peer_client.h"
#include "kv/node_store.h"

namespace hivegraph::cluster {

// Rewrites a missing or damaged metadata file from the store's replica of the metadata shard, if it
// has one. Other nodes then get theirs from this one. Call it before create_stores(). Blocks.
absl::Status rebuild_metadata_file(FileSystem& file_system, const DataDirectory& directory,
                                   const kv::NodeStore& stores);

// For a node without a cluster, when every member has retired its store. Makes it a member of its
// previous store's cluster, and invites the successors of the other members.
StatusTask resume_retired_cluster(NodeContext& context, PeerClient& peer_client,
                                  NodeFiles& node_files, Discovery& discovery);

}  // namespace hivegraph::cluster
