// A read that several waiters share runs until the earliest of their deadlines.
#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace hivegraph::graph {

template <typename OnDone>
struct ReadWaiter {
  MonotonicTime deadline;
  OnDone on_done;
};

template <typename OnDone>
MonotonicTime get_earliest_deadline(const std::vector<ReadWaiter<OnDone>>& waiters) {
  return std::ranges::min_element(waiters, {}, &ReadWaiter<OnDone>::deadline)->deadline;
}

// Passes `result` to the waiters. If the read has timed out, returns those with time for another.
template <typename OnDone>
std::vector<ReadWaiter<OnDone>> complete_waiters(std::vector<ReadWaiter<OnDone>> waiters,
                                                 const auto& result, MonotonicTime now) {
  const bool has_expired = !result.ok() && now >= get_earliest_deadline(waiters);
  std::vector<ReadWaiter<OnDone>> remaining_waiters;
  for (ReadWaiter<OnDone>& waiter : waiters) {
    if (has_expired && waiter.deadline > now) {
      remaining_waiters.push_back(std::move(waiter));
    } else {
      waiter.on_done(result);
    }
  }
  return remaining_waiters;
}

}  // namespace hivegraph::graph
