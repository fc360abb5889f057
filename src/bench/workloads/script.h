// Runs a numbered sequence of raw commands whose replies are known in advance.
#pragma once

#include <functional>

#include "bench/workloads/workload_runner.h"

namespace hivegraph::bench {

// Both functions are called from every driver thread.
struct Script {
  std::function<client::Command(uint64_t index)> build_command;
  // A thrown client::Error counts as a wrong reply.
  std::function<bool(uint64_t index, const client::Reply&)> is_right_reply;
  // If set, the run ends after this many commands have succeeded. A failed one is sent again, and
  // its next reply is not checked, because the first attempt may have been applied.
  std::optional<uint64_t> command_count;
};

// Checks every short reply, and a sample of the long ones.
RunResult run_script(WorkloadRunner& runner, const Script& script, const RunOptions& options);

inline auto expect_integer(int64_t expected) {
  return [=](uint64_t, const client::Reply& reply) { return reply.get_integer() == expected; };
}

// Returns the neighbors of a page in any format but PACKED WITHTIMES.
std::vector<uint64_t> decode_neighbors(const client::Reply& page);

}  // namespace hivegraph::bench
