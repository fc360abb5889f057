#include "simulation/faults/fault_injector.h"

#include "base/logging.h"

namespace hivegraph::simulation {
namespace {

// The faults of which a seed enables a subset.
std::vector<Fault> list_optional_faults() {
  std::vector<Fault> faults;
  for (const auto group :
       {get_network_faults(), get_process_faults(), get_disk_faults(), get_membership_faults()}) {
    faults.insert(faults.end(), group.begin(), group.end());
  }
  return faults;
}

void count_fault(const Fault& fault, uint64_t count) {
  get_event_counts()[fmt::format("'{}' faults", fault.name)] += count;
}

}  // namespace

void declare_fault_events() {
  for (const Fault& fault : list_optional_faults()) count_fault(fault, 0);
  for (const Fault& fault : get_shard_faults()) count_fault(fault, 0);
}

FaultInjector::FaultInjector(SimulatedCluster& cluster, Workload& workload)
    : context_{cluster, workload} {
  const double probability = draw_choice(cluster, {0.1, 0.3, 0.7});
  while (enabled_faults_.empty()) {
    std::ranges::copy_if(list_optional_faults(), std::back_inserter(enabled_faults_),
                         [&](const Fault&) { return cluster.draw_boolean(probability); });
  }
}

Task<> FaultInjector::inject_faults(Duration duration) {
  SimulatedCluster& cluster = context_.cluster;
  context_.disk_loss_budget =
      (cluster.get_scenario().replication_factor / 2) - context_.corrupted_disk_count;
  const Duration end_time = cluster.get_elapsed_time() + duration;
  start_task(repeat_faults(enabled_faults_, draw_choice<Duration>(cluster, {500ms, 1500ms, 3s}),
                           end_time));
  start_task(
      repeat_faults(get_shard_faults(), draw_choice<Duration>(cluster, {200ms, 1s}), end_time));
  while (running_task_count_ > 0) {
    const bool is_loaded = cluster.get_elapsed_time() < end_time + 2s;
    co_await (is_loaded ? context_.workload.generate_load(100ms)
                        : cluster.sleep_for({100ms, 100ms}));
  }
}

void FaultInjector::start_task(Task<> task) {
  ++running_task_count_;
  spawn_task(std::move(task), [this] { --running_task_count_; });
}

Task<> FaultInjector::repeat_faults(std::span<const Fault> faults, Duration max_interval,
                                    Duration end_time) {
  SimulatedCluster& cluster = context_.cluster;
  while (cluster.get_elapsed_time() < end_time) {
    start_task(run_fault(draw_element(cluster, faults)));
    co_await cluster.sleep_for({0ms, max_interval});
  }
}

Task<> FaultInjector::run_fault(Fault fault) {
  co_await context_.workload.generate_burst(5);  // The fault strikes requests in progress.
  SimulatedNode& node = context_.cluster.draw_node();
  const uint64_t number = ++fault_count_;
  count_fault(fault, 1);
  log_info("fault {} starts: {} ({})", number, fault.name, node.get_host());
  co_await fault.inject(context_, node);
  log_info("fault {} ends: {} ({})", number, fault.name, node.get_host());
}

}  // namespace hivegraph::simulation
