#include "bulk/client_pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/containers.h"
#include "client/info.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t connections_per_reactor = 2;
constexpr size_t max_default_connection_count = 128;
constexpr std::chrono::seconds bulk_retry_timeout{60};

std::string read_cluster_id(client::Client& client) {
  std::string cluster_id = get_info_field(client, "cluster_id");
  while (cluster_id == "0") {
    client::get_edge_types(client);  // Fails over from a node that has not joined, or throws.
    cluster_id = get_info_field(client, "cluster_id");
  }
  return cluster_id;
}

// Behind a tunnel or NAT, an advertised address can be unreachable or belong to another cluster.
bool reaches_cluster(client::ClientOptions options, const std::string& address) {
  options.addresses = {address};
  try {
    client::Client(std::move(options)).execute({"PING"}, client::Retry::Never);
    return true;
  } catch (const client::Error&) {
    return false;
  }
}

// Returns the given addresses if the status is unavailable or this user may not read it.
std::vector<std::string> discover_addresses(client::Client& client) {
  const client::Command command = {"ADMIN.STATUS"};
  const client::Reply reply = client.execute_pipeline({&command, 1}).front();
  if (reply.type == client::ReplyType::Error) return client.get_options().addresses;

  const auto status = nlohmann::json::parse(reply.get_string());
  std::vector<std::pair<std::string, std::future<bool>>> probes;
  for (const auto& node : status.at("nodes")) {
    if (!node.at("live") || probes.size() == max_default_connection_count) continue;
    const std::string address = node.at("address");
    probes.emplace_back(
        address, std::async(std::launch::async, reaches_cluster, client.get_options(), address));
  }
  std::vector<std::string> addresses;
  for (auto& [address, is_reachable] : probes) {
    if (is_reachable.get()) addresses.push_back(address);
  }
  return addresses.empty() ? client.get_options().addresses : addresses;
}

client::Client clone_client(const client::Client& client,
                            std::initializer_list<std::vector<std::string>> address_lists) {
  client::ClientOptions options = client.get_options();
  options.addresses.clear();
  for (const std::vector<std::string>& addresses : address_lists) {
    for (const std::string& address : addresses) {
      if (!contains(options.addresses, address)) options.addresses.push_back(address);
    }
  }
  return client.clone_with_options(std::move(options));
}

absl::Status run_worker(const ClientPool::Worker& worker, client::Client& client, size_t index) {
  try {
    return worker(client, index);
  } catch (const std::exception& error) {
    return absl::AbortedError(error.what());
  }
}

}  // namespace

client::ClientOptions extend_retry_timeout(client::ClientOptions options) {
  options.retry_timeout = bulk_retry_timeout;
  return options;
}

ClientPool::ClientPool(client::ClientOptions options, size_t connection_count)
    : control_client_(extend_retry_timeout(std::move(options))) {
  // Every later connection checks the ID, because an address can pass to another cluster.
  client::ClientOptions cluster_options = control_client_.get_options();
  cluster_options.cluster_id = read_cluster_id(control_client_);
  std::ranges::rotate(cluster_options.addresses,
                      std::ranges::find(cluster_options.addresses, control_client_.get_address()));
  control_client_ = control_client_.clone_with_options(std::move(cluster_options));
  // The given addresses come last. One that is down now can later be the only reachable one.
  const std::vector<std::string> given_addresses = control_client_.get_options().addresses;
  std::vector<std::string> addresses = discover_addresses(control_client_);
  node_addresses_ = addresses;
  // The current address comes first, because the ones before it have just failed.
  control_client_ =
      clone_client(control_client_, {{control_client_.get_address()}, addresses, given_addresses});
  if (connection_count == 0) {
    connection_count = std::clamp(count_reactors() * connections_per_reactor, size_t{1},
                                  max_default_connection_count);
  }
  while (clients_.size() < connection_count) {
    clients_.push_back(clone_client(control_client_, {addresses, given_addresses}));
    std::ranges::rotate(addresses, addresses.begin() + 1);
  }
}

absl::Status ClientPool::run_workers(const Worker& worker) {
  absl::Status first_error;
  is_cancelled_ = false;
  std::vector<std::jthread> threads;
  threads.reserve(size());
  for (size_t index = 0; index < size(); ++index) {
    threads.emplace_back([&, index] {
      const absl::Status status = run_worker(worker, clients_[index], index);
      if (!status.ok() && !is_cancelled_.exchange(true)) first_error = status;
    });
  }
  threads.clear();
  return first_error;
}

uint64_t ClientPool::get_retry_count() const {
  uint64_t retry_count = 0;
  for (const client::Client& client : clients_) retry_count += client.get_retry_count();
  return retry_count;
}

size_t ClientPool::count_reactors() {
  return node_addresses_.size() * std::stoul(get_info_field(control_client_, "reactor_count"));
}

uint64_t ClientPool::estimate_cluster_memory_bytes() {
  return node_addresses_.size() *
         std::stoull(get_info_field(control_client_, "memory_limit_bytes"));
}

absl::Status check_edge_type_exists(client::Client& client, const std::string& edge_type) {
  const std::vector<std::string> edge_types = client::get_edge_types(client);
  if (std::ranges::count(edge_types, edge_type) > 0) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--type must be one of {}, got '{}'; EDGE.CREATETYPE adds a type",
                  fmt::join(edge_types, ", "), edge_type));
}

TypeIndexes read_type_indexes(client::Client& client) try {
  constexpr int64_t min_hashed_id = 1024;
  const client::Reply reply = client.execute({"EDGE.TYPES", "WITHIDS"}, client::Retry::Always);
  TypeIndexes indexes;
  for (size_t offset = 0; offset < reply.get_array().size(); offset += 2) {
    const int64_t id = reply.get_element(offset + 1).get_integer();
    if (id < min_hashed_id) indexes.emplace(reply.get_element(offset).get_string(), id);
  }
  return indexes;
} catch (const client::Error& error) {
  if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
  return {};
}

std::vector<client::Reply> execute_all(client::Client& client,
                                       std::span<const client::Command> commands) {
  std::vector<client::Reply> replies = client.execute_pipeline(commands, client::Retry::Always);
  for (const client::Reply& reply : replies) reply.throw_if_error();
  return replies;
}

}  // namespace hivegraph::bulk
