#include "cluster/cluster_fixture.h"

#include "base/containers.h"
#include "base/logging.h"
#include "cluster/shard_operations.h"

namespace hivegraph::cluster {
namespace {

constexpr int key_count = 64;

std::string make_key(int index) { return {static_cast<char>(index * 256 / key_count), 'x'}; }

std::vector<std::string> get_initial_split_keys(size_t shard_count) {
  std::vector<std::string> keys;
  for (size_t index = 1; index < shard_count; ++index) {
    const auto position = static_cast<uint32_t>((index << 32) / shard_count);
    const std::string_view bytes = view_bytes(position);
    keys.push_back(kv::user_key_prefix + std::string(bytes.rbegin(), bytes.rend()));
  }
  return keys;
}

}  // namespace

ClusterFixture::ClusterFixture() {
  set_log_level(LogLevel::Error);
  options_.data_directory = "/data";
  options_.join_addresses = {"node0:1", "node1:1", "node2:1"};
  options_.store.key_spaces[kv::user_key_prefix] = kv::create_key_value_state_machine;
  options_.store.memory_bytes = 4 * mebibyte;
  options_.log.segment_size_bytes = 64 * kibibyte;
  options_.initial_names = {"first"};
  options_.key_space_policies[kv::user_key_prefix] = {
      .get_initial_split_keys = get_initial_split_keys,
      .get_spread_group = [](const KeyRange& range) {
        const std::string prefix = kv::user_key_prefix + std::string(spread_prefix);
        return range.start.starts_with(prefix) && range.end.starts_with(prefix) ? prefix : "";
      }};
}

ClusterFixture::~ClusterFixture() {
  for (size_t index = 0; index < nodes_.size(); ++index) crash_node(index);
}

void ClusterFixture::add_nodes(size_t node_count) {
  for (size_t count = 0; count < node_count; ++count) {
    const size_t index = nodes_.size();
    const std::string host = fmt::format("node{}", index);
    TestNode& node = nodes_.emplace_back(simulation_.add_machine(host), options_);
    node.options.peer_listen_address = node.options.peer_address = host + ":1";
    node.options.boot_id = host;
    node.options.client_address = host + ":2";
    node.options.failure_domain = fmt::format("domain{}", index / nodes_per_domain_);
    start_node(index);
  }
}

void ClusterFixture::create_cluster(size_t node_count) {
  add_nodes(node_count);
  ASSERT_EQ(initialize_cluster(0), absl::OkStatus());
}

absl::Status ClusterFixture::try_start_node(size_t index) {
  TestNode& node = nodes_[index];
  node.runtime = std::make_unique<simulation::SimulatedRuntime>(node.machine, reactor_count_);
  node.runtime->set_stop_handler([this, index](const absl::Status& reason) {
    EXPECT_TRUE(reason.ok() || absl::IsAborted(reason)) << reason;
    crash_node(index);
    if (absl::IsAborted(reason)) start_node(index);
  });
  ASSIGN_OR_RETURN(node.node, open_node(*node.runtime, node.options));
  node.service = std::make_unique<kv::KeyValueService>(
      node.runtime->get_reactor(0), node.node->get_endpoint(0), node.node->get_router(0));
  return absl::OkStatus();
}

void ClusterFixture::start_node(size_t index) {
  absl::Status status = try_start_node(index);
  if (absl::IsAborted(status)) {
    crash_node(index);
    status = try_start_node(index);
  }
  ASSERT_EQ(status, absl::OkStatus());
}

void ClusterFixture::damage_rows(size_t index, const KeyRange& range, kv::DamageState state) {
  const bool is_running = nodes_[index].node != nullptr;
  crash_node(index);
  kv::damage_rows(nodes_[index].machine.disk, "/data/store/slices", range, state);
  if (is_running) start_node(index);
}

void ClusterFixture::zero_slice_files(size_t index, std::string_view name_part) {
  simulation::SimulatedDisk& disk = nodes_[index].machine.disk;
  const std::vector<std::string> names = disk.list_directory("/data/store/slices").value();
  size_t file_count = 0;
  for (const std::string& name : names) {
    if (name.find(name_part) == std::string::npos) continue;
    std::ranges::fill(disk.open_inode("/data/store/slices/" + name).value()->content, 0);
    ++file_count;
  }
  ASSERT_GT(file_count, 0);
}

void ClusterFixture::crash_node(size_t index) {
  TestNode& node = nodes_[index];
  if (node.runtime) node.runtime->crash();
  node.service.reset();
  node.node.reset();
  node.runtime.reset();
}

absl::Status ClusterFixture::initialize_cluster(size_t index) {
  return administer<absl::Status>(index, &Administration::initialize_cluster, 3);
}

ClusterStatus ClusterFixture::get_status(size_t index) {
  return administer<absl::StatusOr<ClusterStatus>>(index, &Administration::get_status).value();
}

bool ClusterFixture::wait_for_status(const std::function<bool(const ClusterStatus&)>& predicate,
                                     Duration timeout, size_t index) {
  const Duration deadline = simulation_.get_elapsed_time() + timeout;
  while (!predicate(get_status(index))) {
    if (simulation_.get_elapsed_time() > deadline) return false;
    simulation_.run_for(200ms);
  }
  return true;
}

bool ClusterFixture::wait_until_healthy(Duration timeout, size_t index) {
  const auto is_healthy = [](const ClusterStatus& status) {
    return status.unavailable_shard_count == 0 && status.under_replicated_shard_count == 0;
  };
  return wait_for_status(is_healthy, timeout, index);
}

bool ClusterFixture::wait_until_stable(Duration timeout) {
  const Duration deadline = simulation_.get_elapsed_time() + timeout;
  while (simulation_.get_elapsed_time() < deadline) {
    const std::vector<kv::Route> routes = list_routes();
    simulation_.run_for(5s);
    if (list_routes() == routes) return true;
  }
  return false;
}

std::vector<std::string> ClusterFixture::list_node_names() const {
  std::vector<std::string> names;
  names.reserve(nodes_.size());
  for (const TestNode& node : nodes_) names.push_back(node.options.client_address);
  return names;
}

void ClusterFixture::decommission_node(size_t index) {
  for (int attempt_count = 0; attempt_count < 100; ++attempt_count) {
    const auto replica_count = administer<absl::StatusOr<uint64_t>>(
        0, &Administration::decommission_node, get_address(index));
    ASSERT_EQ(replica_count.status(), absl::OkStatus());
    if (*replica_count == 0) return;
    simulation_.run_for(200ms);
  }
  FAIL() << "node " << index << " still has replicas";
}

std::vector<kv::Route> ClusterFixture::list_routes() {
  std::vector<kv::Route> routes;
  for (const ShardReport& shard : get_status().shards) routes.push_back(shard.status.route);
  return routes;
}

kv::ShardDescriptor ClusterFixture::find_shard(std::string_view key) {
  for (const kv::Route& route : list_routes()) {
    if (route.descriptor.range.contains(key)) return route.descriptor;
  }
  return {};
}

std::vector<size_t> ClusterFixture::list_voter_indexes(const kv::ShardDescriptor& shard) const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index].node && contains(list_voters(shard), nodes_[index].node->get_id())) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

absl::Status ClusterFixture::put_value(size_t index, const std::string& key,
                                       const std::string& value) {
  TestNode& node = nodes_[index];
  const auto result = await_result<absl::StatusOr<bool>>([&](auto on_done) {
    node.service->write_value({.key = key, .value = value},
                              node.runtime->get_reactor(0).get_time() + 5s, on_done);
  });
  return result.status();
}

absl::StatusOr<std::string> ClusterFixture::get_value(size_t index, const std::string& key) {
  TestNode& node = nodes_[index];
  return await_result<absl::StatusOr<std::string>>([&](auto on_done) {
    node.service->get_value(key, node.runtime->get_reactor(0).get_time() + 5s,
                            [on_done](const auto& value) {
                              if (!value.ok()) return on_done(value.status());
                              on_done(std::string(value->value_or("")));
                            });
  });
}

void ClusterFixture::put_all_keys(const std::string& value, size_t index) {
  for (int key_index = 0; key_index < key_count; ++key_index) {
    ASSERT_EQ(put_value(index, make_key(key_index), value), absl::OkStatus()) << key_index;
  }
}

void ClusterFixture::expect_all_keys(const std::string& expected_value, size_t index) {
  for (int key_index = 0; key_index < key_count; ++key_index) {
    const absl::StatusOr<std::string> value = get_value(index, make_key(key_index));
    ASSERT_EQ(value.status(), absl::OkStatus()) << key_index;
    ASSERT_EQ(*value, expected_value) << key_index;
  }
}

bool ClusterFixture::has_superseded_value(size_t index, std::string_view value) const {
  return std::ranges::any_of(nodes_[index].machine.disk.copy_image(), [&](const auto& file) {
    return file.first.starts_with("/data/superseded/") &&
           file.second.content.find(value) != std::string::npos;
  });
}

}  // namespace hivegraph::cluster
