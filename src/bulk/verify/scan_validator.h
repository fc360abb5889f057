#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bulk/client_pool.h"
#include "bulk/verify/losses.h"

namespace hivegraph::bulk {

// Ensures that a scan of only the forward lists omits no edge that a repair would restore.
class ScanValidator {
 public:
  ScanValidator(ClientPool& pool, std::vector<std::string> edge_types)
      : pool_(pool), edge_types_(std::move(edge_types)) {}

  // Fails if a recovery or restore has left an edge inconsistent. Until a repair has followed one,
  // this takes as long as `verify`.
  absl::Status validate_start();
  // Fails if a shard has been recovered or restored since validate_start().
  absl::Status validate_end();

 private:
  ClientPool& pool_;
  std::vector<std::string> edge_types_;
  std::optional<LossSummary> losses_;
};

}  // namespace hivegraph::bulk
