#include "simulation/seed_runner.h"

#include <absl/cleanup/cleanup.h>

#include "base/logging.h"
#include "simulation/checkers/cluster_checks.h"
#include "simulation/faults/deposed_leader.h"
#include "simulation/faults/fault_injector.h"
#include "simulation/faults/losses.h"
#include "simulation/faults/lost_majority.h"
#include "simulation/faults/restored_history.h"
#include "simulation/workloads/bulk_workload.h"

namespace hivegraph::simulation {
namespace {

Task<> initialize_cluster(SimulatedCluster& cluster) {
  Services& services = cluster.draw_node().draw_services();
  absl::Status status = absl::UnavailableError("");
  while (absl::IsUnavailable(status) && cluster.get_elapsed_time() < 30s) {
    co_await cluster.sleep_for({0ms, 500ms});
    status = co_await await_callback<absl::Status>([&](auto on_done) {
      services.reactor.post([&, on_done = std::move(on_done)]() mutable {
        services.administration.initialize_cluster(cluster.get_scenario().replication_factor,
                                                   std::move(on_done));
      });
    });
  }
  HIVEGRAPH_CHECK(status.ok(), "the cluster cannot be initialized: {}", status.ToString());
}

Task<> check_repaired_cluster(SimulatedCluster& cluster, Workload& workload) {
  co_await finish_repair(cluster);
  co_await workload.wait_until_idle();
  cluster.set_repair_due(false);
  co_await read_from_deposed_leader(cluster, workload.get_key_value());
  co_await cluster.sleep_for({settlement_timeout, settlement_timeout});
  co_await check_settled_state(cluster, workload);
  co_await check_writes_succeed(cluster, workload);
  check_histories(workload);
  co_await workload.get_changes().check_stream();
  co_await check_replica_checksums(cluster);
}

Task<> run_checked_rounds(SimulatedCluster& cluster, Workload& workload, FaultInjector& injector) {
  cluster.set_short_timeouts(true);
  for (uint64_t round_count = 1 + cluster.draw_below(2); round_count > 0; --round_count) {
    co_await injector.inject_faults(cluster.draw_delay({2s, 10s}));
    log_info("all faults have ended");
    co_await workload.generate_load(500ms);
    co_await wait_for_repair(cluster);
    log_info("the cluster is repaired");
  }
  cluster.set_short_timeouts(false);
  co_await check_repaired_cluster(cluster, workload);
}

Task<> run_bulk_round(SimulatedCluster& cluster, Workload& workload, FaultInjector& injector) {
  bool is_loaded = false;
  spawn_task(run_bulk_loads(cluster), [&] { is_loaded = true; });
  co_await injector.inject_faults(cluster.draw_delay({2s, 6s}));
  co_await wait_for_repair(cluster);
  while (!is_loaded) co_await workload.generate_load(100ms);
  co_await check_repaired_cluster(cluster, workload);
}

Task<> run_phases(SimulatedCluster& cluster, Workload& workload, FaultInjector& injector,
                  bool records_changes) {
  co_await initialize_cluster(cluster);
  co_await wait_for_repair(cluster);
  if (records_changes) co_await workload.get_changes().start();
  co_await workload.load_graph();
  co_await run_checked_rounds(cluster, workload, injector);
  // Pages can skip a sub-partition only if its list has at least three.
  if (workload.get_graph().get_hub_size() > cluster.get_scenario().graph_options.split_link_count) {
    workload.start_purge();
    co_await run_checked_rounds(cluster, workload, injector);
  }
  // A removal can make an edge's copies consistent, which hides a defect of the repair. So another
  // quarter of the seeds repair without removals.
  const bool removes_edges_first = cluster.draw_boolean(0.25);
  if (removes_edges_first || cluster.draw_boolean(1.0 / 3)) {
    co_await recover_from_lost_majority(cluster, workload, removes_edges_first);
    co_await wait_for_repair(cluster);
    co_await check_repaired_cluster(cluster, workload);
  }
  // An undetected corruption would be a second lost disk.
  if (!injector.has_corrupted_disk() && cluster.draw_boolean(0.4)) {
    co_await (cluster.draw_boolean(0.5) ? roll_back_block_device(cluster, workload)
                                        : restore_forked_disk(cluster, workload));
    co_await wait_for_repair(cluster);
    co_await check_repaired_cluster(cluster, workload);
  }
  // A change retention excludes bulk loads.
  if (!records_changes && cluster.draw_boolean(0.5))
    co_await run_bulk_round(cluster, workload, injector);
}

}  // namespace

std::string run_seed(uint64_t seed, bool records_changes) {
  SimulatedCluster cluster(seed);
  set_log_prefix(
      [&] { return fmt::format("seed {} at {:.6f}: ", seed, cluster.get_elapsed_time() / 1.0s); });
  const absl::Cleanup remove_prefix = [] { set_log_prefix(nullptr); };
  Workload workload(cluster);
  FaultInjector injector(cluster, workload);
  cluster.run_task(run_phases(cluster, workload, injector, records_changes));
  for (SimulatedNode* node : cluster.list_nodes()) node->crash_process();
  std::string events;
  for (const auto& [name, count] : get_event_counts()) {
    if (count > 0) events += fmt::format(", {} {}", count, name);
  }
  return fmt::format(
      "seed {}: {} nodes, {:.1f} s, {} faults, {} requests succeeded, {} failed{}, fingerprint "
      "{:016x}",
      seed, cluster.list_nodes().size(), cluster.get_elapsed_time() / 1.0s,
      injector.get_fault_count(), cluster.get_success_count(), cluster.get_failure_count(), events,
      cluster.generate_random());
}

}  // namespace hivegraph::simulation
