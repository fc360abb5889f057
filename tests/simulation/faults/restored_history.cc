#include "simulation/faults/restored_history.h"

#include "base/logging.h"
#include "simulation/coverage.h"

namespace hivegraph::simulation {
namespace {

void crash_all_nodes(SimulatedCluster& cluster) {
  for (SimulatedNode* node : cluster.list_nodes()) node->crash_process();
}

void start_all_nodes(SimulatedCluster& cluster) {
  for (SimulatedNode* node : cluster.list_nodes()) node->start_process();
}

RestoreLevel draw_restore_level(SimulatedCluster& cluster) {
  return draw_choice(cluster, {RestoreLevel::File, RestoreLevel::Block});
}

}  // namespace

Task<> roll_back_block_device(SimulatedCluster& cluster, Workload& workload) {
  SimulatedNode& node = cluster.draw_node();
  cluster.draw_node().crash_process();
  co_await workload.generate_load(cluster.draw_delay({0s, 1s}));
  const DiskImage image = node.get_machine().disk.copy_image();
  co_await workload.generate_load(cluster.draw_delay({100ms, 2s}));
  crash_all_nodes(cluster);
  log_info("the block device of {} is rolled back", node.get_host());
  count_event<"rolled-back block devices">();
  node.get_machine().disk.restore_image(image, RestoreLevel::Block);
  start_all_nodes(cluster);
  co_await workload.generate_load(2s);
}

Task<> restore_forked_disk(SimulatedCluster& cluster, Workload& workload) {
  co_await workload.wait_until_idle();
  crash_all_nodes(cluster);
  std::vector<std::pair<SimulatedDisk*, DiskImage>> originals;
  const RestoreLevel test_level = draw_restore_level(cluster);
  for (SimulatedNode* node : cluster.list_nodes()) {
    SimulatedDisk& disk = node->get_machine().disk;
    disk.restore_image(originals.emplace_back(&disk, disk.copy_image()).second, test_level);
  }
  // Each start raises the terms of the copies.
  for (uint64_t count = 1 + cluster.draw_below(3); count > 0; --count) {
    start_all_nodes(cluster);
    co_await cluster.sleep_for({2s, 6s});
    crash_all_nodes(cluster);
  }
  SimulatedNode& node = cluster.draw_node();
  const DiskImage fork = node.get_machine().disk.copy_image();
  for (const auto& [disk, image] : originals) disk->restore_image(image, RestoreLevel::Block);
  start_all_nodes(cluster);
  co_await workload.generate_load(cluster.draw_delay({2s, 4s}));

  node.crash_process();
  log_info("{} gets its disk from a restore test", node.get_host());
  count_event<"forked disks">();
  node.get_machine().disk.restore_image(fork, draw_restore_level(cluster));
  if (cluster.draw_boolean(0.3)) crash_all_nodes(cluster);
  start_all_nodes(cluster);
  co_await workload.generate_load(3s);
}

}  // namespace hivegraph::simulation
