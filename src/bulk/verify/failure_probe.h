#pragma once

#include <set>
#include <string>

#include "hivegraph/client.h"

namespace hivegraph::bulk {

// Tells a long command from one whose node has frozen or is cut off. Not thread-safe.
class FailureProbe {
 public:
  // `client` must outlive the probe.
  explicit FailureProbe(const client::Client& client) : client_(client) {}

  // Returns true if `address` does not answer, or a node has gone down since the previous call.
  // Behind a load balancer, any node can be the one that runs the command.
  bool detect_failure(const std::string& address);

 private:
  const client::Client& client_;
  std::set<std::string> live_addresses_;
};

}  // namespace hivegraph::bulk
