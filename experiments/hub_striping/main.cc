// Compares a hub in one list with a hub that the client stripes over several lists by the hash of
// the follower. It writes to the cluster. See journal/hub-layout.md.
//
//   clang++-19 -std=c++20 -O2 -DFMT_HEADER_ONLY -Isrc -Isrc/client/include
//     experiments/hub_striping/main.cc build/src/client/libhivegraph_client.a -lssl -lcrypto
//   ./a.out HOST:PORT ...
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <functional>
#include <future>
#include <queue>
#include <random>

#include "base/bytes.h"
#include "hivegraph/graph.h"

namespace {

using namespace hivegraph::client;
using Clock = std::chrono::steady_clock;

constexpr uint64_t bulk_batch_size = 8192;
constexpr uint64_t bulk_edge_count = 400 * bulk_batch_size;
constexpr uint64_t add_pipeline_depth = 256;
constexpr uint64_t follower_count = bulk_edge_count + 2000 * add_pipeline_depth;
constexpr uint64_t page_limit = 100;

// Follower number N follows at time N, so a merged list must have consecutive times.
uint64_t get_follower(uint64_t time_ms) { return time_ms * 0x9e3779b97f4a7c15 >> 1; }

struct Hub {
  uint64_t first_vertex;
  uint64_t stripe_count;

  uint64_t get_stripe(uint64_t time_ms) const {
    const uint64_t follower = get_follower(time_ms);
    return first_vertex + ((follower ^ follower >> 29) * 0xbf58476d1ce4e5b9 >> 40) % stripe_count;
  }
};

// Reads the newest `link_count` links in order, with pages of `limit` links from each stripe.
void read_newest_links(Client& client, const Hub& hub, uint64_t link_count, uint64_t limit) {
  const auto build_command = [&](size_t stripe, const std::string& cursor) {
    return Command{"EDGE.PAGE", "follow",   "IN",    std::to_string(hub.first_vertex + stripe),
                   "CURSOR",    cursor,     "LIMIT", std::to_string(limit),
                   "PACKED",    "WITHTIMES"};
  };
  std::vector<Command> commands;
  for (size_t stripe = 0; stripe < hub.stripe_count; ++stripe) {
    commands.push_back(build_command(stripe, "0"));
  }
  std::vector<Reply> pages = client.execute_pipeline(commands);
  std::vector<size_t> offsets(pages.size());
  std::priority_queue<std::pair<uint64_t, size_t>> heads;
  const auto push_next_link = [&](size_t stripe) {
    Reply& page = pages[stripe];
    if (offsets[stripe] == page.get_element(1).text.size()) {
      if (page.get_element(0).text == initial_cursor) return;
      page = client.execute(build_command(stripe, page.get_element(0).text));
      offsets[stripe] = 0;
    }
    offsets[stripe] += 2 * sizeof(uint64_t);
    const char* time = &page.get_element(1).text[offsets[stripe] - sizeof(uint64_t)];
    heads.emplace(hivegraph::load_value<uint64_t>(time), stripe);
  };
  for (size_t stripe = 0; stripe < pages.size(); ++stripe) push_next_link(stripe);
  for (uint64_t index = 0; index < link_count; ++index) {
    if (heads.empty() || heads.top().first != follower_count - index) {
      throw std::runtime_error(fmt::format("link {} of the merged list is wrong", index));
    }
    const size_t stripe = heads.top().second;
    heads.pop();
    if (index + 1 < link_count) push_next_link(stripe);
  }
}

class Experiment {
 public:
  explicit Experiment(std::vector<std::string> addresses) : addresses_(std::move(addresses)) {}

  void measure_hub(const Hub& hub) {
    fmt::print("{} stripes\n", hub.stripe_count);
    measure_tasks(
        "bulk adds", 8, bulk_edge_count, bulk_batch_size, [&](Client& client, auto first) {
          Command command{"EDGE.ADDMANY", "follow", ""};
          for (uint64_t time_ms = first + 1; time_ms <= first + bulk_batch_size; ++time_ms) {
            command.back() += hivegraph::view_bytes(
                std::array{get_follower(time_ms), hub.get_stripe(time_ms), time_ms});
          }
          client.execute(command);
        });
    measure_tasks(
        "single adds", 16, follower_count - bulk_edge_count, add_pipeline_depth,
        [&](Client& client, uint64_t first) {
          std::vector<Command> commands;
          while (commands.size() < add_pipeline_depth) {
            const uint64_t time_ms = bulk_edge_count + first + commands.size() + 1;
            commands.push_back(
                Graph(client, "follow")
                    .build_add_command(get_follower(time_ms), hub.get_stripe(time_ms), {time_ms}));
          }
          for (const Reply& reply : client.execute_pipeline(commands)) reply.get_integer();
        });
    // A stripe's share plus three standard deviations rarely needs a second request.
    const double share = static_cast<double>(page_limit) / hub.stripe_count;
    const uint64_t limit = std::min<uint64_t>(page_limit, share + 3 * std::sqrt(share) + 2);
    const auto read_page = [&](Client& client, uint64_t) {
      read_newest_links(client, hub, page_limit, limit);
    };
    measure_tasks("first pages, 1 client", 1, 2000, 1, read_page);
    measure_tasks("first pages, 64 clients", 64, 50'000, 1, read_page);
    measure_tasks("ordered scan", 1, follower_count, follower_count, [&](Client& client, uint64_t) {
      read_newest_links(client, hub, follower_count, 10'000);
    });
  }

 private:
  double read_server_cpu_seconds() const {
    double seconds = 0;
    for (const std::string& address : addresses_) {
      const std::string info = Client({.addresses = {address}}).execute({"INFO"}).get_string();
      for (const std::string field : {"used_cpu_user:", "used_cpu_sys:"}) {
        seconds += std::stod(info.substr(info.find(field) + field.size()));
      }
    }
    return seconds;
  }

  // Each task covers `task_size` of the `unit_count` units, and receives the index of its first.
  void measure_tasks(const char* name, size_t thread_count, uint64_t unit_count, uint64_t task_size,
                     const std::function<void(Client&, uint64_t)>& run_task) {
    const double start_cpu_seconds = read_server_cpu_seconds();
    const Clock::time_point start_time = Clock::now();
    std::atomic<uint64_t> next_index = 0;
    std::vector<std::future<void>> threads;
    for (size_t index = 0; index < thread_count; ++index) {
      threads.push_back(std::async(std::launch::async, [&, index] {
        Client client({.addresses = {addresses_[index % addresses_.size()]}});
        for (uint64_t first; (first = next_index.fetch_add(task_size)) < unit_count;) {
          run_task(client, first);
        }
      }));
    }
    for (auto& thread : threads) thread.get();
    const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
    fmt::print("  {:24} {:10.0f}/s {:8.2f} us of server CPU each\n", name, unit_count / seconds,
               (read_server_cpu_seconds() - start_cpu_seconds) * 1e6 / unit_count);
  }

  std::vector<std::string> addresses_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 2) {
    fmt::print(stderr, "usage: {} HOST:PORT ...\n", argv[0]);
    return 2;
  }
  Experiment experiment({argv + 1, argv + argc});
  std::mt19937_64 random(std::random_device{}());
  for (int round = 0; round < 3; ++round) {
    for (const uint64_t stripe_count : {1, 4, 16}) {
      experiment.measure_hub({random() >> 1, stripe_count});
    }
  }
}
