#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "runtime/reactor.h"

namespace hivegraph::graph {

// Bounds the total cost of the large queries that one reactor runs at once, and so the length of
// the iterations that they add to any reactor. The others wait in the order of their arrival. The
// unit of cost is one list or link. See journal/list-queries.md.
class QueryLimiter {
 public:
  enum class QueryId : uint64_t {};

  // A query up to this cost starts at once and is not counted.
  static constexpr size_t max_exempt_cost = 512;
  // No query starts while the running ones have this cost.
  static constexpr size_t max_running_cost = 16'384;
  // An older query waits for a disk or a failover, so it no longer counts.
  static constexpr Duration max_running_duration = 30ms;

  explicit QueryLimiter(Reactor& reactor);

  // `start_query` runs once, never inside this call, and at `deadline` at the latest.
  void schedule_query(size_t cost, MonotonicTime deadline, Callback<QueryId> start_query);
  // Takes the argument of `start_query`.
  void finish_query(QueryId id);

 private:
  struct WaitingQuery {
    size_t cost;
    MonotonicTime deadline;
    Callback<QueryId> start_query;
  };

  struct RunningQuery {
    size_t cost;
    MonotonicTime expiry;
    QueryId id;
  };

  QueryId defer_start(Callback<QueryId> start_query);
  void start_queries();

  Reactor& reactor_;
  std::unique_ptr<Timer> timer_;
  std::deque<WaitingQuery> waiting_queries_;
  std::vector<RunningQuery> running_queries_;
  uint64_t started_query_count_ = 0;
};

}  // namespace hivegraph::graph
