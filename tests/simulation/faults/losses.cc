#include "simulation/faults/losses.h"

#include "simulation/coverage.h"

namespace hivegraph::simulation {
namespace {

Task<absl::StatusOr<graph::LossPage>> read_losses(SimulatedCluster& cluster, std::string key) {
  auto page = co_await cluster.send_request<graph::LossPage>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.read_losses(key, deadline, std::move(on_done));
      });
  co_return std::move(page.result);
}

}  // namespace

Task<absl::StatusOr<size_t>> end_losses(SimulatedCluster& cluster) {
  // Every range records its loss before any accepts writes again.
  for (std::string key(1, graph::key_space_prefix); key.front() == graph::key_space_prefix;) {
    const auto page = co_await read_losses(cluster, key);
    CO_RETURN_IF_ERROR(page.status());
    key = page->next_key;
  }
  size_t loss_count = 0;
  for (std::string key(1, graph::key_space_prefix); key.front() == graph::key_space_prefix;) {
    const auto page = co_await read_losses(cluster, key);
    CO_RETURN_IF_ERROR(page.status());
    const auto loss = std::ranges::find_if(page->losses, &graph::Loss::needs_repair);
    if (loss == page->losses.end()) {
      key = page->next_key;
      continue;
    }
    ++loss_count;
    const auto outcome = co_await cluster.send_request<bool>(
        [&](Services& services, MonotonicTime deadline, auto on_done) {
          services.graph.end_repair(key, loss->id, deadline,
                                    [on_done = std::move(on_done)](const auto& status) mutable {
                                      on_done(status.ok() ? absl::StatusOr<bool>(true) : status);
                                    });
        });
    CO_RETURN_IF_ERROR(outcome.result.status());
  }
  count_event<"ended losses">(loss_count);
  co_return loss_count;
}

Task<> finish_repair(SimulatedCluster& cluster) {
  const Duration deadline = cluster.get_elapsed_time() + 30s;
  absl::StatusOr<size_t> loss_count = co_await end_losses(cluster);
  while (!loss_count.ok()) {
    HIVEGRAPH_CHECK(cluster.get_elapsed_time() < deadline, "the losses cannot be ended: {}",
                    loss_count.status().ToString());
    co_await cluster.sleep_for({100ms, 100ms});
    loss_count = co_await end_losses(cluster);
  }
  HIVEGRAPH_CHECK(*loss_count == 0 || cluster.is_repair_due(),
                  "{} ranges have a loss, although every shard kept a majority", *loss_count);
}

}  // namespace hivegraph::simulation
