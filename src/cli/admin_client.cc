#include "cli/admin_client.h"

#include <fmt/format.h>

#include <thread>

namespace hivegraph::cli {
namespace {

// Nodes that were started just before need a moment to listen and to find each other.
constexpr Duration startup_timeout = 10s;
constexpr Duration quiet_duration = 1s;
constexpr Duration retry_interval = 100ms;

}  // namespace

nlohmann::ordered_json fetch_report(client::Client& client, const client::Command& command,
                                    client::Retry retry) {
  return nlohmann::ordered_json::parse(client.execute(command, retry).get_string());
}

void initialize_cluster(const client::ClientOptions& options, uint32_t replica_count,
                        Duration timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  std::string last_reason;
  while (true) {
    try {
      client::Client(options).execute({"ADMIN.INIT", std::to_string(replica_count)},
                                      client::Retry::Never);
      return;
    } catch (const client::Error& error) {
      const Duration elapsed = std::chrono::steady_clock::now() - start_time;
      const bool is_transient =
          error.get_code() == client::ErrorCode::Unavailable ||
          (error.get_code() == client::ErrorCode::Unreachable && elapsed < startup_timeout);
      if (!is_transient || elapsed >= timeout) throw;
      if (elapsed >= quiet_duration && std::exchange(last_reason, error.what()) != error.what()) {
        fmt::print(stderr, "waiting: {}\n", last_reason);
      }
    }
    std::this_thread::sleep_for(retry_interval);
  }
}

}  // namespace hivegraph::cli
