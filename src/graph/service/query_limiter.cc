#include "graph/service/query_limiter.h"

#include <algorithm>
#include <utility>

namespace hivegraph::graph {

QueryLimiter::QueryLimiter(Reactor& reactor)
    : reactor_(reactor), timer_(reactor.create_timer([this] { start_queries(); })) {}

void QueryLimiter::schedule_query(size_t cost, MonotonicTime deadline,
                                  Callback<QueryId> start_query) {
  if (cost <= max_exempt_cost) {
    defer_start(std::move(start_query));
    return;
  }
  waiting_queries_.push_back({cost, deadline, std::move(start_query)});
  start_queries();
}

void QueryLimiter::finish_query(QueryId id) {
  if (std::erase_if(running_queries_, [id](const RunningQuery& query) { return query.id == id; }) >
      0) {
    start_queries();
  }
}

QueryLimiter::QueryId QueryLimiter::defer_start(Callback<QueryId> start_query) {
  const QueryId id{++started_query_count_};
  reactor_.defer(Phase::Process,
                 [id, start_query = std::move(start_query)]() mutable { start_query(id); });
  return id;
}

void QueryLimiter::start_queries() {
  const MonotonicTime now = reactor_.get_time();
  std::erase_if(running_queries_, [now](const RunningQuery& query) { return query.expiry <= now; });
  size_t running_cost = 0;
  for (const RunningQuery& query : running_queries_) running_cost += query.cost;
  MonotonicTime earliest_deadline = MonotonicTime::max();
  for (auto query = waiting_queries_.begin(); query != waiting_queries_.end();) {
    if (running_cost >= max_running_cost && query->deadline > now) {
      earliest_deadline = std::min(earliest_deadline, query->deadline);
      ++query;
      continue;
    }
    running_cost += query->cost;
    running_queries_.push_back(
        {query->cost, now + max_running_duration, defer_start(std::move(query->start_query))});
    query = waiting_queries_.erase(query);
  }
  if (!waiting_queries_.empty()) {
    timer_->schedule_at(std::min(earliest_deadline, running_queries_.front().expiry));
  }
}

}  // namespace hivegraph::graph
