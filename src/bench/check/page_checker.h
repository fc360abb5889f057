// Compares a page with the expected graph.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/check/expected_graph.h"

namespace hivegraph::bench {

struct ObservedPage {
  ListId list;
  std::optional<uint64_t> previous_neighbor;  // The last one of the scan's previous page.
  std::span<const uint64_t> neighbors;
  std::span<const uint64_t> times_ms;            // One for each neighbor, or none.
  std::span<const std::string_view> properties;  // Likewise.
  bool is_last = false;
  Clock::time_point send_time;
};

// A page is right if it is in order, has no link that never existed or whose removal was
// acknowledged before the read was sent, and skips no link that existed throughout the read.
// Added links outside the AddHistory are checked only for duplicates and for having been added.
// Not thread-safe.
class PageChecker {
 public:
  explicit PageChecker(const ExpectedGraph& graph) : graph_(graph) {}

  Verdict check_page(const ObservedPage& page);

 private:
  // These return a violation, or an empty string.
  std::string find_violation(const ObservedPage& page);
  std::string check_added_neighbors(ListId list, std::span<const uint64_t> neighbors);
  std::string check_history(const ObservedPage& page, std::span<const uint64_t> neighbors);
  std::string check_generated_links(const ObservedPage& page, Link after,
                                    std::span<const uint64_t> neighbors) const;

  const ExpectedGraph& graph_;
  std::vector<AddedLink> history_;
  std::vector<uint64_t> sorted_neighbors_;
};

}  // namespace hivegraph::bench
