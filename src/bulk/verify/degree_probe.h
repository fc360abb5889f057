// Tells a wrong degree from a list that changed while it was being counted.
#pragma once

#include <cstdint>
#include <vector>

#include "bulk/scanner.h"

namespace hivegraph::bulk {

struct ListState {
  uint64_t vertex = 0;
  uint64_t degree = 0;
  uint64_t link_count = 0;
  uint64_t link_digest = 0;

  bool operator==(const ListState&) const = default;
};

struct DegreeProbeResult {
  std::vector<ListState> wrong_lists;  // Their links and their wrong degree never changed.
  uint64_t changing_list_count = 0;    // Lists that writes kept from being compared.
};

// Scans the lists of `vertices` repeatedly, for longer than a split list's degree can be stale.
absl::StatusOr<DegreeProbeResult> find_wrong_degrees(client::Client& client,
                                                     const ScanRequest& request,
                                                     std::vector<uint64_t> vertices);

std::vector<uint64_t> read_degrees(client::Client& client, const ScanRequest& request,
                                   std::span<const uint64_t> vertices);

}  // namespace hivegraph::bulk
