#pragma once

#include <absl/functional/any_invocable.h>

#include <span>

#include "graph/service/fetcher.h"

namespace hivegraph::graph {

struct ListWalk {
  // Sent to each sub-partition with the remainder of the range that starts there.
  ReadRequest request;
  MonotonicTime deadline;
  // The number of sub-partitions that the first round reads. Later rounds read more.
  size_t initial_width = 1;
  // Receives the replies in the order of `request`, and returns whether to continue.
  absl::AnyInvocable<bool(const ReadReply&)> visit_reply;
  Callback<const absl::Status&> on_done;
  // If not empty, the first round reads only from these links. Valid during walk_list().
  std::span<const Link> expected_starts;
};

inline constexpr size_t max_walk_width = 512;

// Reads consecutive sub-partitions of a list. Routes only suggest which reads to send in parallel:
// a reply is used if it starts exactly where the previous one ended, so the visited replies tile
// the range however the list splits or merges meanwhile.
void walk_list(Fetcher& fetcher, const kv::RouteTable& routes, ListWalk walk);

}  // namespace hivegraph::graph
