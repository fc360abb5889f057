// Sends operations to a store from several threads and measures them.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/driver/run_result.h"
#include "bench/driver/store.h"

namespace hivegraph::bench {

struct RatePhase {
  double rate = 0;  // Operations per second.
  double duration_seconds = 0;
};

struct RunOptions {
  std::string name;
  // An open loop with Poisson arrivals. The warm-up has the first phase's rate.
  std::vector<RatePhase> phases;
  double warmup_seconds = 0;
  // If not zero, a closed loop instead, with this many operations outstanding per connection.
  // The rates are then only upper bounds, for which writes are reserved.
  size_t pipeline_depth = 0;
  bool separates_writes = false;
  // A connection carries one request at a time, and an operation waits for an idle one. Replies are
  // read once per tick: on loopback, the server would pay for waking a driver that sleeps in epoll.
  bool is_pooled = false;
  size_t connection_count = 64;
  // The operations that fall due within one tick are sent together. The wait counts as latency.
  Duration tick = 500us;
  // Ends the run once it can no longer meet the latency target.
  bool aborts_on_miss = false;
  // When the warm-up starts. The default is as soon as the connections are open.
  std::optional<Clock::time_point> start_time;
  // Runs on the calling thread after the warm-up. The run ends when it returns.
  std::function<void()> foreground_task;

  double get_duration_seconds() const;
  // Excludes the warm-up.
  double get_operation_count() const;
};

// Uses one thread for each source, but no more threads than connections. Throws on setup errors.
RunResult run_load(Store& store, std::span<const std::unique_ptr<OperationSource>> sources,
                   const RunOptions& options);

}  // namespace hivegraph::bench
