#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

namespace hivegraph::kv {

// The vote epoch of each reactor of a node. It starts at random, so it also identifies its reactor
// and process, and rises before any replica of that reactor leaves its term or its group. Zero is
// no epoch. Every reactor of the node reads them.
using VoteEpochs = std::vector<std::atomic<uint64_t>>;

}  // namespace hivegraph::kv
