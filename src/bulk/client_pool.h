// Connections to all nodes of a cluster, for work that runs on many threads.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "hivegraph/client.h"

namespace hivegraph::bulk {

// Returns options with which a long job outlasts a restart of the cluster.
client::ClientOptions extend_retry_timeout(client::ClientOptions options);

// Like the client that they call, the functions of this layer throw client::Error.
class ClientPool {
 public:
  using Worker = std::function<absl::Status(client::Client& client, size_t worker_index)>;

  // Spreads the connections over the live nodes. A `connection_count` of zero selects one that
  // suits the number of reactors. Every client fails over to the other nodes of the same cluster.
  ClientPool(client::ClientOptions options, size_t connection_count);

  size_t size() const { return clients_.size(); }
  // An additional client that no worker uses.
  client::Client& get_control_client() { return control_client_; }

  // Runs `worker` on one thread per connection, and returns the first error or exception.
  absl::Status run_workers(const Worker& worker);
  // Whether a worker has failed, so that the others should return. Thread-safe.
  bool is_cancelled() const { return is_cancelled_; }

  uint64_t get_retry_count() const;
  // Of the nodes that were live and reachable at the start, or else the given ones.
  const std::vector<std::string>& get_node_addresses() const { return node_addresses_; }
  // Assumes that all nodes have the same number.
  size_t count_reactors();
  // Assumes that all nodes have the same limit.
  uint64_t estimate_cluster_memory_bytes();

 private:
  client::Client control_client_;
  std::vector<client::Client> clients_;
  std::vector<std::string> node_addresses_;
  std::atomic<bool> is_cancelled_ = false;
};

// Returns an error that lists the existing types unless `edge_type` is one of them.
absl::Status check_edge_type_exists(client::Client& client, const std::string& edge_type);

// Pipelines independent, idempotent commands with retries, and throws the first remaining error.
std::vector<client::Reply> execute_all(client::Client& client,
                                       std::span<const client::Command> commands);

using TypeIndexes = std::map<std::string, uint16_t>;

// Returns the IDs of the edge types, except hashed ones. It is empty if the node cannot report IDs.
TypeIndexes read_type_indexes(client::Client& client);

}  // namespace hivegraph::bulk
