#include "bulk/loading/batch_sender.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <tuple>

#include "base/containers.h"
#include "base/progress.h"
#include "bulk/loading/batch_scheduler.h"
#include "hivegraph/routing.h"

namespace hivegraph::bulk {
namespace {

// Of all processes together. A batch waits for a commit, so a reactor needs several to stay busy.
constexpr size_t batches_per_reactor = 4;
constexpr size_t min_default_connection_count = 8;
constexpr size_t max_default_connection_count = 64;
// A node may have this many times its even share of the batches in flight.
constexpr size_t max_node_share_factor = 2;
constexpr std::chrono::seconds route_refresh_interval{1};

// A batch is repeated until no batch has been acknowledged for this long.
constexpr std::chrono::minutes progress_timeout{10};

// Repeats batches beyond the client's retry timeout, because a load can keep a node's disk behind
// for minutes. Thread-safe.
class BatchRepeater {
 public:
  void send_batch(client::Client& client, const client::Command& command) {
    while (true) {
      try {
        client.execute(command, client::Retry::Always);
        progress_time_ = Clock::now();
        return;
      } catch (const client::Error& error) {
        using enum client::ErrorCode;
        if (!contains(std::array{Unavailable, Overloaded, Indeterminate}, error.get_code()) ||
            is_stopped_ || Clock::now() > progress_time_.load() + progress_timeout) {
          throw;
        }
      }
    }
  }
  void stop_repeating() { is_stopped_ = true; }

 private:
  using Clock = std::chrono::steady_clock;

  std::atomic<Clock::time_point> progress_time_ = Clock::now();
  std::atomic<bool> is_stopped_ = false;
};

// The idle connections to each node. Thread-safe.
class ConnectionCache {
 public:
  explicit ConnectionCache(const client::Client& model)
      : model_(model.clone_with_options(model.get_options())) {}

  // The client starts at `address`, and fails over to the others.
  client::Client take_client(const std::string& address) {
    const std::lock_guard lock(mutex_);
    client::ClientOptions options = model_.get_options();
    std::vector<std::string>& addresses = options.addresses;
    if (auto entry = idle_clients_.extract(address)) return std::move(entry.mapped());
    std::ranges::rotate(addresses, std::ranges::find(addresses, address));
    return model_.clone_with_options(std::move(options));
  }

  void return_client(client::Client client, size_t max_idle_count) {
    const std::lock_guard lock(mutex_);
    const std::string address = client.get_address();
    if (idle_clients_.count(address) < max_idle_count) {
      idle_clients_.emplace(address, std::move(client));
    }
  }

 private:
  const client::Client model_;
  std::mutex mutex_;
  std::multimap<std::string, client::Client> idle_clients_;
};

// Routes are hints, because any node forwards a batch to the leaders of its shards.
BatchScheduler::Router read_routes(client::Client& client, const std::vector<StoredBatch>& batches,
                                   const std::vector<std::string>& node_addresses) {
  return [&, routes = client::RouteMap(client.execute({"EDGE.ROUTES"}, client::Retry::Always))](
             size_t batch_index, size_t stream_index) {
    const uint64_t hash = batches[batch_index].first_vertex_hash;
    const std::string& address = routes.get_addresses()[routes.find_address_index_by_hash(hash)];
    // The route of a hub is that of its first sub-partition, whose leader must not forward all of
    // its batches. An advertised address can also be unreachable.
    const bool is_inside_hub =
        batch_index >= 2 && batches[batch_index - 2].first_vertex_hash == hash;
    if (!is_inside_hub && contains(node_addresses, address)) return address;
    return node_addresses[stream_index % node_addresses.size()];
  };
}

}  // namespace

void send_batches(ClientPool& pool, const std::deque<BulkRun>& runs, SpillFile& file,
                  std::vector<StoredBatch> batches, Partition partition, size_t connection_count) {
  if (batches.empty()) return;
  if (connection_count == 0) {
    connection_count = std::clamp(batches_per_reactor * pool.count_reactors() / partition.count,
                                  min_default_connection_count, max_default_connection_count);
  }
  const std::vector<std::string>& addresses = pool.get_node_addresses();
  const size_t max_batches_per_node =
      1 + (max_node_share_factor * connection_count / addresses.size());
  std::ranges::sort(batches, {}, [](const StoredBatch& batch) {
    return std::tuple(batch.first_vertex_hash, batch.type_index, batch.sequence);
  });
  uint64_t link_count = 0;
  for (const StoredBatch& batch : batches) link_count += batch.link_count;
  ProgressReporter progress("send", "links", link_count);

  client::Client& control_client = pool.get_control_client();
  ConnectionCache connections(control_client);
  BatchScheduler scheduler({.batch_count = batches.size(),
                            .random_seed = partition.index,
                            .max_batches_per_node = max_batches_per_node});
  scheduler.set_router(read_routes(control_client, batches, addresses));
  BatchRepeater repeater;
  const auto run_worker = [&] {
    // A failure stops the other workers too.
    const absl::Cleanup stop_others = [&] { scheduler.cancel_batches(); };
    while (const auto assignment = scheduler.take_batch()) {
      StoredBatch& batch = batches[assignment->batch_index];
      client::Client client = connections.take_client(assignment->address);
      repeater.send_batch(client, runs[batch.type_index].build_rows_command(batch.take_rows(file)));
      connections.return_client(std::move(client), max_batches_per_node);
      scheduler.complete_batch(*assignment);
      progress.add_count(batch.link_count);
    }
  };
  std::vector<std::future<void>> workers(connection_count);
  const absl::Cleanup stop_workers = [&] {
    scheduler.cancel_batches();
    repeater.stop_repeating();
  };
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, run_worker);
  for (std::future<void>& worker : workers) {
    while (worker.wait_for(route_refresh_interval) == std::future_status::timeout) {
      scheduler.set_router(read_routes(control_client, batches, addresses));
    }
    worker.get();
  }
}

}  // namespace hivegraph::bulk
