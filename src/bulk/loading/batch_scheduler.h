// Decides which batch of a bulk load is sent next, and to which node.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace hivegraph::bulk {

// Divides batches, which are numbered in key order, into streams of equal length, and advances all
// streams together with at most one batch in flight for each. The load therefore spreads over all
// leaders, a hub's included, and yet the processes of a run fill each key range at about the same
// time, which saves the servers rewrites. A stalled node holds only a bounded share of the
// connections, and its streams have priority afterwards. Thread-safe.
class BatchScheduler {
 public:
  struct Options {
    size_t batch_count = 0;
    size_t stream_count = 256;
    uint64_t random_seed = 0;  // Gives each process another order of the streams.
    size_t max_batches_per_node = 1;
  };

  struct Assignment {
    size_t batch_index = 0;
    size_t stream_index = 0;
    std::string address;
  };

  // Returns the address of the node to which a batch is sent.
  using Router = std::function<std::string(size_t batch_index, size_t stream_index)>;

  explicit BatchScheduler(Options options);

  // Must precede the first take_batch().
  void set_router(Router router);

  // Blocks until a batch may be sent. Returns nullopt if none remains.
  std::optional<Assignment> take_batch();
  void complete_batch(const Assignment& assignment);
  // Discards the batches that have not been taken.
  void cancel_batches();

 private:
  struct Stream {
    size_t start_index = 0;
    size_t next_index = 0;
    size_t end_index = 0;
    bool is_sending = false;
    std::string address;  // Of the next batch.

    double get_progress() const {
      return static_cast<double>(next_index - start_index) /
             static_cast<double>(end_index - start_index);
    }
  };

  void route_stream(size_t stream_index);
  std::optional<size_t> choose_stream();

  const size_t max_batches_per_node_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Router router_;
  std::vector<Stream> streams_;  // In the order in which those of equal progress are chosen.
  size_t remaining_count_;       // Of the batches that have not been taken.
  std::map<std::string, size_t> sending_counts_;
};

}  // namespace hivegraph::bulk
