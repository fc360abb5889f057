#include "simulation/scenario.h"

namespace hivegraph::simulation {
namespace {

kv::StoreOptions draw_store_options(Scheduler& scheduler) {
  kv::StoreOptions options;
  options.memory_bytes = draw_choice<size_t>(scheduler, {192, 768, 4096}) * kibibyte;
  slices::SliceStoreOptions& slice_store = options.slice_store;
  slice_store.max_slice_bytes = draw_choice<size_t>(scheduler, {8, 16, 1024}) * kibibyte;
  slice_store.min_delta_budget_bytes = draw_choice<size_t>(scheduler, {1, 8, 64}) * kibibyte;
  slice_store.max_extra_chunk_count = draw_choice<size_t>(scheduler, {1, 4, 64});
  slice_store.max_open_slice_count = draw_choice<size_t>(scheduler, {4, 2048, 2048});
  slice_store.prefetches_pages = scheduler.draw_boolean(0.5);
  options.raft_log_size_bytes = draw_choice<size_t>(scheduler, {16, 128, 4096}) * kibibyte;
  options.checkpoint_log_size_bytes = draw_choice<size_t>(scheduler, {8, 64, 1024}) * kibibyte;
  options.checkpoint_interval = draw_choice<Duration>(scheduler, {200ms, 2s, 30s});
  options.scrub_interval = draw_choice<Duration>(scheduler, {2s, 24h});
  options.split_size_bytes = draw_choice<size_t>(scheduler, {8, 32, 1024}) * kibibyte;
  options.max_split_multiple = 1;
  options.snapshot_chunk_size_bytes = draw_choice<size_t>(scheduler, {256, 4096, 65536});
  options.snapshot_bytes_per_second = draw_choice<size_t>(scheduler, {256, 65536}) * kibibyte;
  options.log_retention = draw_choice<Duration>(scheduler, {0s, 3s, 30min, 30min});
  return options;
}

graph::GraphOptions draw_graph_options(Scheduler& scheduler) {
  graph::GraphOptions options;
  options.min_indexed_link_count = draw_choice(scheduler, {4U, 8U, 16U});
  options.split_link_count = draw_choice(scheduler, {32U, 64U, 1024U});
  options.max_split_multiple = 1;
  options.merge_link_count = options.split_link_count / 4;
  options.gap_probe_interval = 10ms;
  options.hot_reads_per_second = draw_choice(scheduler, {1U, 10U, 1000U});
  options.read_sampling_period = 1;
  options.fetches_per_second_per_relay = draw_choice(scheduler, {2U, 10U});
  options.change_shipment_bytes = size_t{options.split_link_count} * 8;
  options.change_segment_bytes = size_t{options.min_indexed_link_count} * 64;
  return options;
}

}  // namespace

Scenario draw_scenario(Scheduler& scheduler) {
  Scenario scenario;
  scenario.replication_factor = draw_choice(scheduler, {3U, 3U, 3U, 3U, 5U});
  scenario.node_count = scenario.replication_factor + scheduler.draw_below(3);
  scenario.max_reactor_count = draw_choice<size_t>(scheduler, {1, 1, 2, 3});
  scenario.graph_options = draw_graph_options(scheduler);
  cluster::NodeOptions& options = scenario.node_options;
  options.store = draw_store_options(scheduler);
  options.log.segment_size_bytes = 64 * kibibyte;
  options.dead_node_timeout = draw_choice<Duration>(scheduler, {2s, 5s, 60s});
  options.merge_delay = draw_choice<Duration>(scheduler, {0s, 2s, 20s});
  options.is_balancing_enabled = scheduler.draw_boolean(0.8);
  options.max_unaggregated_peer_count = draw_choice<size_t>(scheduler, {0, 8});
  options.max_direct_node_count = draw_choice<size_t>(scheduler, {1, 64, 64});
  return scenario;
}

}  // namespace hivegraph::simulation
