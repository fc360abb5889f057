#include "server/server_options.h"

#include <fmt/format.h>

#include "base/address.h"
#include "base/secret_file.h"
#include "runtime/descriptor_budget.h"
#include "server/host.h"
#include "server/memory_budget.h"
#include "server/missing_disk_check.h"
#include "server/protocol/arguments.h"

namespace hivegraph::server {
namespace {

constexpr size_t max_default_reactor_count = 16;
constexpr size_t default_memory_mib_per_reactor = 64;

absl::StatusOr<HostAndPort> parse_address_option(std::string_view option,
                                                 const std::string& address) {
  if (const auto result = split_address(address); result && result->port != 0) return *result;
  return absl::InvalidArgumentError(
      fmt::format("{} must be HOST:PORT, got {}", option, quote_argument(address)));
}

// Returns the address at which others reach a listener. `missing_credential_option` is empty if the
// listener is protected.
absl::StatusOr<std::string> resolve_listener(const ServerOptions& options, std::string_view option,
                                             const std::string& address,
                                             std::string_view missing_credential_option) {
  ASSIGN_OR_RETURN(HostAndPort listener, parse_address_option(option, address));
  ASSIGN_OR_RETURN(const bool is_loopback, is_loopback_host(listener.host));
  if (!is_loopback && !missing_credential_option.empty()) {
    return absl::InvalidArgumentError(fmt::format("{} {} is not a loopback address, so it needs {}",
                                                  option, address, missing_credential_option));
  }
  std::string host = options.advertised_host.empty() ? listener.host : options.advertised_host;
  if (host == "0.0.0.0" || host == "::") host = get_host_name();
  if (host.find(':') != std::string::npos && !host.starts_with('[')) host = '[' + host + ']';
  return fmt::format("{}:{}", host, listener.port);
}

absl::Status resolve_addresses(ServerOptions& options) {
  cluster::NodeOptions& node = options.node;
  const std::string_view missing_users = options.users.empty() ? "--users-file" : "";
  ASSIGN_OR_RETURN(node.client_address,
                   resolve_listener(options, "--listen", options.listen_address, missing_users));
  ASSIGN_OR_RETURN(node.peer_address,
                   resolve_listener(options, "--peer-listen", node.peer_listen_address,
                                    node.peer_secret.empty() ? "--peer-secret-file" : ""));
  if (!options.http_listen_address.empty()) {
    ASSIGN_OR_RETURN(
        node.http_address,
        resolve_listener(options, "--http-listen", options.http_listen_address, missing_users));
  }
  for (const std::string& address : node.join_addresses) {
    RETURN_IF_ERROR(parse_address_option("--join", address).status());
  }
  return absl::OkStatus();
}

absl::Status read_credentials(ServerOptions& options) {
  if (!options.users_path.empty()) {
    if (options.peer_secret_path.empty()) {
      return absl::InvalidArgumentError(
          "--users-file needs --peer-secret-file, because a peer has access to all data");
    }
    ASSIGN_OR_RETURN(options.users, read_configured_users(options.users_path));
  }
  if (!options.peer_secret_path.empty()) {
    ASSIGN_OR_RETURN(options.node.peer_secret,
                     read_secret_file("--peer-secret-file", options.peer_secret_path));
  }
  const TlsOptions& tls = options.tls;
  if (options.uses_tls() ? tls.key_path.empty() : !(tls.key_path + tls.ca_path).empty()) {
    return absl::InvalidArgumentError("TLS needs both --tls-cert and --tls-key");
  }
  return absl::OkStatus();
}

absl::Status resolve_resources(ServerOptions& options) {
  if (const size_t limit = get_descriptor_budget().limit; limit < min_descriptor_limit) {
    return absl::InvalidArgumentError(fmt::format(
        "the hard limit of open files must be at least {}, got {}", min_descriptor_limit, limit));
  }
  if (options.memory_mib == 0) {
    options.memory_mib = std::max(get_usable_memory_bytes() / mebibyte / 4, min_memory_mib);
  }
  if (options.reactor_count == 0) {
    options.reactor_count = std::min({get_usable_cpu_count(), max_default_reactor_count,
                                      options.memory_mib / default_memory_mib_per_reactor});
  }
  const size_t required_mib =
      std::max(min_memory_mib, options.reactor_count * min_memory_mib_per_reactor);
  if (options.memory_mib >= required_mib) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--memory-mib must be at least {}, and {} for each of --threads, got {}",
                  min_memory_mib, min_memory_mib_per_reactor, options.memory_mib));
}

}  // namespace

absl::StatusOr<UserMap> read_configured_users(const std::string& path) {
  ASSIGN_OR_RETURN(UserMap users, read_users_file(path));
  if (!users.empty()) return users;
  return absl::InvalidArgumentError(
      fmt::format("--users-file {} has no user; add one with `hivegraph user add`", path));
}

absl::Status resolve_options(ServerOptions& options) {
  if (options.node.data_directory.empty()) {
    return absl::InvalidArgumentError("--data-dir is required");
  }
  if (options.graph.merge_link_count > options.graph.split_link_count / 2) {
    return absl::InvalidArgumentError(
        fmt::format("--merge-link-count must be at most half of --split-link-count {}, got {}",
                    options.graph.split_link_count, options.graph.merge_link_count));
  }
  if (options.node.failure_domain.empty()) options.node.failure_domain = get_host_name();
  RETURN_IF_ERROR(resolve_resources(options));
  RETURN_IF_ERROR(read_credentials(options));
  RETURN_IF_ERROR(check_for_missing_disk(options.node.data_directory, options.requires_store));
  options.node.store_mount = find_store_mount(options.node.data_directory);
  return resolve_addresses(options);
}

}  // namespace hivegraph::server
