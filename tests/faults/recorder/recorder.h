// Drives a cluster through its public protocol and records the history.
#pragma once

#include <functional>
#include <string>

#include "hivegraph/client.h"

namespace hivegraph::faults {

struct RecorderOptions {
  client::ClientOptions client;  // One address for each node. The cluster must be empty.
  std::string history_path;
  uint64_t seed = 1;
};

// Sends the workload until `wait_for_end` returns. After 10 s without writes, reads every list,
// degree, edge and key through each reachable node.
void record_history(const RecorderOptions& options, const std::function<void()>& wait_for_end);

}  // namespace hivegraph::faults
