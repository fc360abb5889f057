// Writes a stream of edges through all connections of a pool.
#pragma once

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/progress.h"
#include "bulk/client_pool.h"
#include "bulk/edge_record.h"
#include "bulk/pass_barrier.h"
#include "bulk/pass_planner.h"

namespace hivegraph::bulk {

struct LoadOptions {
  RepeatedEdges repeated_edges = RepeatedEdges::Merge;
  bool allows_future_times = false;  // Of more than a day ahead.
  size_t loader_count = 1;  // Of the processes that share the servers' memory, with equal loads.
};

// Buffers the edges, in temporary files if necessary, and writes them in an order that needs little
// memory on the servers: in passes over parts of the reverse lists, each in the order of the
// forward lists. The records of one edge are written in order.
//
// Uses the pool's workers until it is finished or destroyed. Not thread-safe.
class EdgeLoader {
 public:
  EdgeLoader(ClientPool& pool, std::string edge_type, ProgressReporter& progress,
             LoadOptions options = {});
  ~EdgeLoader();

  // Copies `record`. Blocks while its connection's queue is full. Returns an error if the loader
  // has failed.
  absl::Status add_edge(const EdgeRecord& record);
  // Starts to write the buffered edges. The destructor discards those that remain buffered.
  absl::Status flush();
  // Waits until every edge is stored, and returns how many are known to have been created.
  absl::StatusOr<uint64_t> finish();

 private:
  struct Job;
  class JobQueue;
  class Worker;

  absl::Status submit_job(size_t worker_index, Job job);
  size_t choose_pass_count();
  void stop_workers();

  ClientPool& pool_;
  std::string edge_type_;
  ProgressReporter& progress_;
  LoadOptions options_;
  std::vector<ByteBuffer> open_batches_;
  std::unique_ptr<JobQueue[]> queues_;
  const uint64_t max_buffered_bytes_;
  uint64_t buffered_bytes_ = 0;
  PassPlanner planner_;  // Of the buffered edges.
  PassBarrier pass_barrier_;
  std::atomic<uint64_t> created_count_ = 0;
  absl::Status status_;  // Written by `thread_`.
  std::jthread thread_;
};

}  // namespace hivegraph::bulk
