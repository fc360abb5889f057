#include "server/monitoring/monitor.h"

#include <nlohmann/json.hpp>

#include <cmath>
#include <map>

#include "base/codec.h"
#include "runtime/core_scheduler.h"
#include "runtime/thread_scheduling.h"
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

Task<ReactorSample> sample_reactor(Services& services, Frontend& frontend) {
  kv::Store& store = services.node.get_store(services.reactor.get_index());
  ReactorSample sample{frontend.get_statistics(), store.get_statistics(),
                       services.graph.get_statistics(),
                       services.graph.get_hot_lists(max_hot_list_count)};
  std::ranges::copy(services.graph.get_write_hot_lists(max_hot_list_count),
                    std::back_inserter(sample.hot_lists));
  sample.utilization = services.reactor.get_scheduler().get_utilization();
  sample.read_durations = frontend.get_recorder().get_durations(/*is_write=*/false);
  sample.write_durations = frontend.get_recorder().get_durations(/*is_write=*/true);
  co_await store.visit_replicas([&](const kv::ShardStatus& replica) {
    sample.leaderless_replica_count += replica.route.leader == NodeId{};
    sample.degraded_shard_count += !replica.lagging_nodes.empty();
    sample.unrepaired_shard_count += replica.needs_repair;
  });
  co_return sample;
}

NodeTraffic summarize_traffic(const NodeSample& sample) {
  NodeTraffic traffic{.node = sample.node, .resident_memory_bytes = sample.process.resident_bytes};
  LatencyHistogram reads;
  LatencyHistogram writes;
  for (const ReactorSample& reactor : sample.reactors) {
    reads += reactor.read_durations;
    writes += reactor.write_durations;
    for (size_t index = 0; index < error_prefixes.size(); ++index) {
      (is_rejection(static_cast<ErrorKind>(index)) ? traffic.rejection_count
                                                   : traffic.failure_count) +=
          reactor.frontend.error_counts[index];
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

Monitor::Monitor(Runtime& runtime, std::string data_directory, size_t memory_limit_bytes)
    : executor_(runtime.create_executor("monitor", 1, Runtime::JobPriority::Foreground)),
      data_directory_(std::move(data_directory)),
      memory_limit_bytes_(memory_limit_bytes),
      start_time_(runtime.get_reactor(0).get_time()) {}

void Monitor::add_reactor(Services& services, Frontend& frontend) {
  reactors_.emplace_back(&services, &frontend);
  const auto send_traffic = [this, &services](rpc::Address, std::string_view,
                                              rpc::CallResponder respond) {
    spawn_task(measure_traffic(services),
               [respond = std::move(respond)](const NodeTraffic& traffic) mutable {
                 respond(encode(traffic));
               });
  };
  services.node.get_endpoint(services.reactor.get_index())
      .set_call_handler(get_traffic_call, send_traffic);
}

Task<> Monitor::visit_frontends(Services& services, std::function<void(Frontend&)> visit) {
  for (const auto& [reactor_services, frontend] : reactors_) {
    co_await switch_to(reactor_services->reactor);
    visit(*frontend);
  }
  co_await switch_to(services.reactor);
}

Task<NodeProfile> Monitor::measure_profile(Services& services) {
  NodeProfile profile;
  co_await visit_frontends(services, [&profile](Frontend& frontend) {
    profile.stages += frontend.get_recorder().get_profile();
    for (size_t index = 0; index < reactor_state_names.size(); ++index) {
      profile.state_durations[index] += reactor_meter.get_durations()[index];
    }
    profile.reactor_cpu_time += frontend.get_reactor().read_thread_cpu_time();
  });
  profile.process_cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  profile.time = services.reactor.get_wall_time();
  co_return profile;
}

Task<NodeTraffic> Monitor::measure_traffic(Services& services) {
  NodeTraffic traffic = summarize_traffic(co_await sample_node(services));
  std::vector<TopReport> reports;
  co_await visit_frontends(services, [&](Frontend& frontend) {
    reports.push_back(frontend.get_recorder().create_top_report(traffic.node));
  });
  traffic.top = co_await run_job(executor_, services.reactor,
                                 [&reports] { return merge_top_reports(reports); });
  co_return traffic;
}

Task<NodeSample> Monitor::sample_node(Services& services) {
  const cluster::NodeRecord* record = services.get_view().find_node(services.node.get_id());
  NodeSample sample{.node = services.node.get_id(),
                    .cluster_id = services.get_view().cluster_id,
                    .is_serving = services.node.is_serving(),
                    .is_decommissioned = is_decommissioned(services),
                    .is_disk_full = record && record->is_disk_full,
                    .is_slow = services.node.get_slowness() != cluster::Slowness::None,
                    .superseded_history_count = services.node.get_superseded_history_count(),
                    .uptime = services.reactor.get_time() - start_time_,
                    .memory_limit_bytes = memory_limit_bytes_,
                    .certificate_expiry_time = certificate_expiry_time_,
                    .reload_failure_count = reload_failure_count_,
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

Json describe_cluster_top(const cluster::ClusterView& view, std::span<const NodeTraffic> nodes,
                          const Viewer& viewer) {
  std::vector<TopReport> reports;
  std::ranges::transform(nodes, std::back_inserter(reports), &NodeTraffic::top);
  Json top = describe_top(view, merge_top_reports(reports), viewer);
  top["silent_nodes"] = Json::array();
  for (const cluster::NodeRecord& node : view.nodes) {
    if (node.state != cluster::NodeState::Removed &&
        std::ranges::find(nodes, node.id, &NodeTraffic::node) == nodes.end()) {
      top["silent_nodes"].push_back(node.client_address);
    }
  }
  return top;
}

std::string get_awaited_address(const Services& services, const trace::Trace& trace) {
  const NodeId node = trace.get_longest_wait().node;
  return get_client_address(services.get_view(), node == NodeId{} ? services.node.get_id() : node);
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
