#include "server/monitoring/monitor.h"

#include <nlohmann/json.hpp>

#include <cmath>
#include <map>

#include "base/codec.h"
#include "runtime/core_scheduler.h"
#include "server/commands/commands.h"
#include "server/frontend/frontend.h"

namespace hivegraph::server {
namespace {

constexpr rpc::MessageType get_traffic_call{128};
constexpr size_t max_hot_list_count = 20;
// About five samples. A single one, which a list that is read once can get, stands for 40 a second.
constexpr double min_hot_rate = 180;
constexpr Duration traffic_timeout = 1s;

bool is_decommissioned(const Services& services) {
  const cluster::NodeRecord* record = services.get_view().find_node(services.node.get_id());
  return record && record->state == cluster::NodeState::Removed && !record->is_replaced;
}

Task<ReactorSample> sample_reactor(Services& services, const Frontend& frontend) {
  kv::Store& store = services.node.get_store(services.reactor.get_index());
  ReactorSample sample{frontend.get_statistics(), store.get_statistics(),
                       services.graph.get_statistics(),
                       services.graph.get_hot_lists(max_hot_list_count)};
  std::ranges::copy(services.graph.get_write_hot_lists(max_hot_list_count),
                    std::back_inserter(sample.hot_lists));
  sample.utilization = services.reactor.get_scheduler().get_utilization();
  co_await store.visit_replicas([&](const kv::ShardStatus& replica) {
    sample.leaderless_replica_count += replica.route.leader == NodeId{};
    sample.degraded_shard_count += !replica.lagging_nodes.empty();
  });
  co_return sample;
}

NodeTraffic summarize_traffic(const NodeSample& sample) {
  NodeTraffic traffic{.node = sample.node, .resident_memory_bytes = sample.process.resident_bytes};
  LatencyHistogram reads;
  LatencyHistogram writes;
  const CommandTable& table = get_command_table();
  for (const ReactorSample& reactor : sample.reactors) {
    for (const CommandSpec& command : table.get_commands()) {
      if (!command.is_refusable()) continue;
      (command.is_write() ? writes : reads) +=
          reactor.frontend.command_latencies[table.get_index(command)];
    }
    using enum ErrorKind;
    for (const ErrorKind kind : {Unavailable, Overloaded, Full, Indeterminate}) {
      traffic.failure_count += reactor.frontend.error_counts[static_cast<size_t>(kind)];
    }
    std::ranges::copy(reactor.hot_lists, std::back_inserter(traffic.hot_lists));
  }
  traffic.read_latency_counts.assign(reads.counts.begin(), reads.counts.end());
  traffic.write_latency_counts.assign(writes.counts.begin(), writes.counts.end());
  traffic.remaining_capacity_percent = sample.get_remaining_capacity_percent();
  traffic.uptime = sample.uptime;
  return traffic;
}

void call_every_node(Services& services, Callback<std::vector<NodeTraffic>> on_done) {
  struct Gathering {
    Callback<std::vector<NodeTraffic>> on_done;
    std::vector<NodeTraffic> results;
    size_t pending_count = 0;
  };
  const auto gathering = std::make_shared<Gathering>(std::move(on_done));
  const auto add_response = [gathering](absl::StatusOr<std::string_view> response) {
    auto traffic = response.ok() ? decode<NodeTraffic>(*response) : response.status();
    if (traffic.ok()) gathering->results.push_back(*std::move(traffic));
    if (--gathering->pending_count == 0) gathering->on_done(std::move(gathering->results));
  };
  rpc::Endpoint& endpoint = services.node.get_endpoint(services.reactor.get_index());
  for (const cluster::NodeRecord& node : services.get_view().nodes) {
    if (node.state == cluster::NodeState::Removed) continue;
    ++gathering->pending_count;
    endpoint.call({node.id}, get_traffic_call, "", traffic_timeout, rpc::Channel::Default,
                  add_response);
  }
  if (gathering->pending_count == 0) gathering->on_done({});
}

}  // namespace

uint64_t NodeSample::get_remaining_capacity_percent() const {
  double utilization = 0;
  for (const ReactorSample& reactor : reactors)
    utilization = std::max(utilization, reactor.utilization);
  return std::lround(100 * (1 - utilization));
}

Monitor::Monitor(Runtime& runtime, const storage::RocksDbEngine& engine, std::string data_directory,
                 size_t memory_limit_bytes)
    : executor_(runtime.create_executor("monitor", 1, Runtime::JobPriority::Foreground)),
      engine_(engine),
      data_directory_(std::move(data_directory)),
      memory_limit_bytes_(memory_limit_bytes),
      start_time_(runtime.get_reactor(0).get_time()) {}

void Monitor::add_reactor(Services& services, const Frontend& frontend) {
  reactors_.emplace_back(&services, &frontend);
  const auto send_traffic = [this, &services](rpc::Address, std::string_view,
                                              rpc::CallResponder respond) {
    spawn_task(sample_node(services), [respond = std::move(respond)](NodeSample sample) mutable {
      respond(encode(summarize_traffic(sample)));
    });
  };
  services.node.get_endpoint(services.reactor.get_index())
      .set_call_handler(get_traffic_call, send_traffic);
}

Task<NodeSample> Monitor::sample_node(Services& services) {
  const cluster::NodeRecord* record = services.get_view().find_node(services.node.get_id());
  NodeSample sample{.node = services.node.get_id(),
                    .cluster_id = services.get_view().cluster_id,
                    .is_serving = services.node.is_serving(),
                    .is_decommissioned = is_decommissioned(services),
                    .is_disk_full = record && record->is_disk_full,
                    .is_slow = services.node.get_slowness() != cluster::Slowness::None,
                    .uptime = services.reactor.get_time() - start_time_,
                    .memory_limit_bytes = memory_limit_bytes_,
                    .certificate_expiry_time = certificate_expiry_time_,
                    .reload_failure_count = reload_failure_count_,
                    .engine = engine_.get_statistics(),
                    .transport = services.node.get_transport_statistics()};
  for (const auto& [reactor_services, frontend] : reactors_) {
    Reactor& reactor = reactor_services->reactor;
    co_await switch_to(reactor);
    sample.reactors.push_back(co_await sample_reactor(*reactor_services, *frontend));
  }
  co_await switch_to(services.reactor);
  sample.process = co_await run_job(executor_, services.reactor,
                                    [this] { return measure_process_usage(data_directory_); });
  co_return sample;
}

Task<absl::StatusOr<std::string>> format_cluster_status(Services& services,
                                                        StatusFormatter format) {
  std::string text;
  CO_RETURN_IF_ERROR(co_await await_callback<absl::Status>([&](auto on_done) {
    services.get_administration().inspect_status(
        [&](const cluster::ClusterStatus& status) { text = serialize_json(format(status)); },
        std::move(on_done));
  }));
  co_return text;
}

Task<std::vector<NodeTraffic>> fetch_cluster_traffic(Services& services) {
  co_return co_await await_callback<std::vector<NodeTraffic>>(
      [&](auto on_done) { call_every_node(services, std::move(on_done)); });
}

std::vector<graph::HotList> merge_hot_lists(std::span<const NodeTraffic> nodes) {
  std::map<graph::ListId, graph::HotList> totals;
  for (const NodeTraffic& node : nodes) {
    for (const graph::HotList& hot_list : node.hot_lists) {
      graph::HotList& total = totals[hot_list.list];
      total = {hot_list.list, total.reads_per_second + hot_list.reads_per_second,
               std::max(total.relay_count, hot_list.relay_count),
               total.writes_per_second + hot_list.writes_per_second};
    }
  }
  std::vector<graph::HotList> lists;
  lists.reserve(totals.size());
  const auto get_rate = [](const graph::HotList& list) {
    return list.reads_per_second + list.writes_per_second;
  };
  for (auto& [list, total] : totals) {
    if (total.reads_per_second < min_hot_rate) total.reads_per_second = 0;
    if (total.writes_per_second < min_hot_rate) total.writes_per_second = 0;
    if (get_rate(total) > 0) lists.push_back(total);
  }
  std::ranges::sort(lists, std::greater(), get_rate);
  lists.resize(std::min(lists.size(), max_hot_list_count));
  return lists;
}

}  // namespace hivegraph::server
