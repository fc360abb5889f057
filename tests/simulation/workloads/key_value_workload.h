#pragma once

#include <string>
#include <vector>

#include "simulation/checkers/linearizability.h"
#include "simulation/simulated_cluster.h"

namespace hivegraph::simulation {

struct TrackedKey {
  std::string name;
  History history;
  uint64_t last_written_value = 1;  // Lets most compare-and-swap operations succeed.
};

// Operations on random keys of the user's key space, which record their outcomes.
class KeyValueWorkload {
 public:
  explicit KeyValueWorkload(SimulatedCluster& cluster);

  std::vector<TrackedKey>& get_keys() { return keys_; }

  Task<> write_key(TrackedKey& key);
  Task<> read_key(TrackedKey& key);
  // Reads all keys, sometimes in several pages as `backup` does.
  Task<> scan_keys();

 private:
  SimulatedCluster& cluster_;
  std::vector<TrackedKey> keys_;  // In key order.
};

}  // namespace hivegraph::simulation
