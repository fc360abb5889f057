// The interface between the load driver and the store under test.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/progress.h"
#include "base/types.h"
#include "bench/driver/operation.h"
#include "bench/driver/run_result.h"
#include "runtime/system_runtime.h"

namespace hivegraph::bench {

// How a Hivegraph cluster is accessed. Other stores ignore it.
struct AccessOptions {
  bool is_packed = false;  // Requests PACKED pages.
  // Each thread connects once to each leader, by the routes at the start of a run.
  bool is_routed = false;
};

// The connections of one driver thread, which open in the background.
class StoreSession {
 public:
  virtual ~StoreSession() = default;

  // Whether every connection has opened or failed once.
  virtual bool is_ready() const = 0;
  // Queues `operation`, which stays valid until it completes. It may complete during this call.
  virtual void submit_operation(Operation& operation) = 0;
  // Sends the queued operations.
  virtual void flush_operations() = 0;
};

struct SessionContext {
  Reactor& reactor;
  // This thread's interval of the driver's connections.
  size_t first_connection_index;
  size_t connection_count;
  size_t max_pipeline_depth;
  bool separates_writes;  // Writes and reads should use different connections.
  bool is_pooled;  // Operations must not share a request. At most `connection_count` are submitted.
  std::function<void(Operation&, const Outcome&)> on_completed;
};

// Stores edges in bulk. Blocks, and throws on failure. Not thread-safe.
class EdgeSink {
 public:
  virtual ~EdgeSink() = default;

  // `edges` is not empty, and has a single type.
  virtual void write_edges(std::span<const Edge> edges) = 0;
  // Waits until all edges are stored.
  virtual void finish() {}
};

// Functions throw on failure.
class Store {
 public:
  virtual ~Store() = default;

  virtual std::unique_ptr<StoreSession> open_session(SessionContext context) = 0;
  virtual std::unique_ptr<EdgeSink> open_sink() = 0;
  // Returns a sink that reorders a whole load, writes it through several connections and counts the
  // stored edges in `progress`, or null. `loader_count` processes load equal parts of the graph.
  virtual std::unique_ptr<EdgeSink> open_sorting_sink(size_t /*connection_count*/,
                                                      size_t /*loader_count*/,
                                                      ProgressReporter& /*progress*/) {
    return nullptr;
  }

  // Small values, in which the driver keeps its state between runs.
  virtual std::optional<std::string> read_value(const std::string& key) = 0;
  virtual void write_value(const std::string& key, const std::string& value) = 0;

  // The CPU time of each server process, if every one reports it.
  virtual std::optional<CpuSecondsByServer> read_cpu_seconds() { return std::nullopt; }

  // Whether the store is a Hivegraph cluster, which most workloads require.
  virtual bool supports_raw_commands() const { return false; }

  virtual std::optional<TlsOptions> get_tls_options() const { return std::nullopt; }
};

}  // namespace hivegraph::bench
