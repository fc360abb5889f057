#include "bulk/verify/failure_probe.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

namespace hivegraph::bulk {

bool FailureProbe::detect_failure(const std::string& address) {
  client::ClientOptions options = client_.get_options();
  options.addresses = {address};
  options.retry_timeout = options.connect_timeout;
  const client::Command command = {"ADMIN.STATUS"};
  const client::Reply reply = client_.clone_with_options(std::move(options))
                                  .execute_pipeline({&command, 1}, client::Retry::Always)
                                  .front();
  if (reply.type == client::ReplyType::Error) return true;

  const std::set<std::string> previous_addresses = std::exchange(live_addresses_, {});
  const auto status = nlohmann::json::parse(reply.get_string());
  for (const auto& node : status.at("nodes")) {
    if (node.at("live")) live_addresses_.insert(node.at("address").get<std::string>());
  }
  return !std::ranges::includes(live_addresses_, previous_addresses);
}

}  // namespace hivegraph::bulk
