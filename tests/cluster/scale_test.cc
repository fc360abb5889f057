// Measures what grows with a cluster. HIVEGRAPH_NODE_COUNT and HIVEGRAPH_SHARD_COUNT set its size,
// and HIVEGRAPH_BALANCING=0 omits the moves after the splits. docs/scaling.md has the results for
// large ones.
#include <absl/container/flat_hash_map.h>
#include <sys/resource.h>

#include <cstdlib>
#include <ctime>

#include "base/mix_bits.h"
#include "cluster/cluster_fixture.h"
#include "cluster/metadata.h"
#include "runtime/task.h"

namespace hivegraph::cluster {
namespace {

constexpr size_t domain_count = 10;
constexpr size_t max_hub_count = 3000;

size_t read_integer_variable(const char* name, size_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): there is one thread.
  return text == nullptr ? default_value : std::stoul(text);
}

// Like the boundaries of sub-partitions, the keys of a hub share a hash.
constexpr size_t hub_prefix_size_bytes = 9;
std::string make_split_key(size_t hub_index, size_t position) {
  return fmt::format("{}{}{:06}", kv::user_key_prefix, view_bytes(mix_bits(hub_index + 1)),
                     position);
}

class ScaleTest : public ClusterFixture {
 protected:
  ScaleTest() {
    reactor_count_ = 1;
    nodes_per_domain_ = node_count_ / domain_count;
    options_.max_direct_node_count = 24;
    options_.is_balancing_enabled = read_integer_variable("HIVEGRAPH_BALANCING", 1) != 0;
    options_.intern_change = [this](const SharedChange& change) {
      return changes_.try_emplace(change->version, change).first->second;
    };
    options_.merge_delay = 24h;
    options_.dead_node_timeout = 10s;
    options_.key_space_policies[kv::user_key_prefix].get_spread_group = [](const KeyRange& range) {
      return range.start.size() > hub_prefix_size_bytes
                 ? range.start.substr(0, hub_prefix_size_bytes)
                 : "";
    };
  }

  // Prints the simulated time of the phase that has ended, and the resources of one node.
  void report_phase(std::string_view name) {
    const Duration duration = simulation_.get_elapsed_time() - phase_start_time_;
    const double cpu_seconds =
        static_cast<double>(std::clock() - phase_start_clock_) / CLOCKS_PER_SEC;
    size_t peer_count = 0;
    uint64_t sent_size_bytes = 0;
    for (size_t index = 0; index < node_count_; ++index) {
      if (!nodes_[index].node) continue;
      const rpc::TransportStatistics statistics = nodes_[index].node->get_transport_statistics();
      peer_count += statistics.connected_peer_count;
      sent_size_bytes += statistics.sent_size_bytes -
                         std::exchange(sent_sizes_bytes_[index], statistics.sent_size_bytes);
    }
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print(
        "{}: {} ms; each node has {} peers, sent {} bytes, took {:.3f} s of CPU and {} KiB\n", name,
        duration / 1ms, peer_count / node_count_, sent_size_bytes / node_count_,
        cpu_seconds / node_count_, usage.ru_maxrss / node_count_);
    std::fflush(stdout);
    phase_start_time_ = simulation_.get_elapsed_time();
    phase_start_clock_ = std::clock();
  }

  bool knows_boundary(size_t node_index, const std::string& key) {
    return nodes_[node_index]
               .node->get_router(0)
               .get_routes()
               .find_route(key)
               ->descriptor.range.start == key;
  }

  // Splits at the positions from `position` down to 1.
  void split_hub(size_t hub_index, size_t position) {
    if (position == 0) return;
    const size_t node_index = hub_index % node_count_;
    Reactor& reactor = nodes_[node_index].runtime->get_reactor(0);
    const std::string key = make_split_key(hub_index, position);
    kv::send_admin_request(
        nodes_[node_index].node->get_router(0), key,
        {.operation = kv::AdminOperation::Split, .split_key = key}, reactor.get_time() + 5s,
        [=, this, &reactor](const absl::StatusOr<kv::ShardStatus>& result) {
          const bool is_split = result.ok() || knows_boundary(node_index, key);
          split_count_ += is_split ? 1 : 0;
          run_after(reactor, 100ms,
                    [=, this] { split_hub(hub_index, is_split ? position - 1 : position); });
        });
  }

  const size_t node_count_ = read_integer_variable("HIVEGRAPH_NODE_COUNT", 30);
  const size_t shard_count_ = read_integer_variable("HIVEGRAPH_SHARD_COUNT", 100);
  size_t split_count_ = 0;

 private:
  absl::flat_hash_map<MetadataVersion, SharedChange> changes_;
  Duration phase_start_time_{};
  std::clock_t phase_start_clock_ = std::clock();
  std::vector<uint64_t> sent_sizes_bytes_ = std::vector<uint64_t>(node_count_);
};

TEST_F(ScaleTest, GrowsAndRepairsTheLossOfAFailureDomain) {
  create_cluster(node_count_);
  report_phase("init");
  put_all_keys("value");

  const size_t hub_count = std::min(shard_count_ / 10, max_hub_count);
  for (size_t index = 0; index < hub_count; ++index) split_hub(index, shard_count_ / hub_count);
  ASSERT_TRUE(simulation_.run_until(
      [&] { return split_count_ == shard_count_ / hub_count * hub_count; }, 1h));
  report_phase("splits");
  ASSERT_TRUE(wait_until_stable(10h));
  report_phase("balancing");
  const ClusterStatus status = get_status();
  fmt::print("{} shards; the metadata shard has logged {} entries\n", status.shards.size(),
             status.shards.back().status.last_position.index);

  simulation_.run_for(70s);  // Unused sessions close.
  report_phase("settling");
  simulation_.run_for(20s);
  report_phase("idle");

  split_hub(hub_count, 1);
  const std::string key = make_split_key(hub_count, 1);
  for (size_t index = 0; index < node_count_; ++index) {
    ASSERT_TRUE(simulation_.run_until([&] { return knows_boundary(index, key); }, 1s));
  }
  report_phase("convergence of a route");

  const size_t survivor_count = node_count_ - nodes_per_domain_;
  for (size_t index = survivor_count; index < node_count_; ++index) crash_node(index);
  expect_all_keys("value");
  EXPECT_EQ(std::ranges::count(get_status().nodes, true, &NodeStatus::is_live), survivor_count);
  while (get_status().under_replicated_shard_count > 0) {
    ASSERT_LT(simulation_.get_elapsed_time(), 12h);
    simulation_.run_for(2s);
  }
  report_phase("repair");
  expect_all_keys("value", survivor_count - 1);
}

using LargeStatusTest = ClusterFixture;

TEST_F(LargeStatusTest, ListsNodesAsLiveAlthoughTheirConnectionsOpenSlowly) {
  constexpr size_t node_count = 30;
  options_.max_direct_node_count = 8;
  create_cluster(node_count);
  crash_node(node_count - 1);
  for (size_t index = 2; index < node_count; index += 2) {
    simulation_.get_network().set_link_delay(nodes_[index].machine.host, nodes_[0].machine.host,
                                             {2s, 2s});
  }
  for (const NodeStatus& node : get_status().nodes) {
    EXPECT_EQ(node.is_live, node.record.client_address != get_address(node_count - 1))
        << node.record.client_address;
  }
}

}  // namespace
}  // namespace hivegraph::cluster
