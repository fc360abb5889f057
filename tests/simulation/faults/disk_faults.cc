#include "base/logging.h"
#include "simulation/faults/fault.h"
#include "simulation/faults/losses.h"

namespace hivegraph::simulation {
namespace {

// Stops `node` so that its disk can lose data. Returns false if the budget does not allow that.
bool prepare_disk_loss(FaultContext& context, SimulatedNode& node) {
  if (context.disk_loss_budget == 0) return false;
  --context.disk_loss_budget;
  log_info("the disk of {} loses data", node.get_host());
  node.crash_process();
  return true;
}

Task<> slow_disk(FaultContext& context, SimulatedNode& node) {
  SimulatedDisk& disk = node.get_machine().disk;
  disk.set_latency({1ms, draw_choice<Duration>(context.cluster, {20ms, 300ms})});
  co_await context.wait_for_fault_end();
  disk.set_latency({100us, 1ms});
}

// A restart ends the fault. The syncs of the log keep their speed.
Task<> slow_down_reads(FaultContext& context, SimulatedNode& node) {
  if (!node.is_serving()) co_return;
  node.get_runtime().set_executor_delay("slice-read",
                                        draw_choice<Duration>(context.cluster, {10ms, 100ms}));
  co_await context.cluster.sleep_for({4s, 10s});
  if (node.is_running()) node.get_runtime().set_executor_delay("slice-read", 0s);
}

Task<> stall_disk(FaultContext& context, SimulatedNode& node) {
  node.get_machine().disk.set_stalled(true);
  co_await context.wait_for_fault_end();
  node.get_machine().disk.set_stalled(false);
}

Task<> fill_disk(FaultContext& context, SimulatedNode& node) {
  node.get_machine().disk.set_full(true);
  co_await context.wait_for_fault_end();
  node.get_machine().disk.set_full(false);
}

Task<> reduce_free_space(FaultContext& context, SimulatedNode& node) {
  node.get_machine().disk.set_free_bytes(context.cluster.draw_below(128 * mebibyte));
  co_await context.wait_for_fault_end();
  node.get_machine().disk.set_free_bytes(SimulatedDisk::capacity_bytes);
}

Task<> wipe_disk(FaultContext& context, SimulatedNode& node) {
  if (!prepare_disk_loss(context, node)) co_return;
  node.get_machine().disk.wipe_files();
  count_event<"wiped disks">();
  co_await crash_node(context, node);
}

Task<> restore_old_copy(FaultContext& context, SimulatedNode& node) {
  const DiskImage image = node.get_machine().disk.copy_image();
  co_await context.wait_for_fault_end();
  if (!prepare_disk_loss(context, node)) co_return;
  node.get_machine().disk.restore_image(image, RestoreLevel::File);
  count_event<"rolled-back disks">();
  co_await crash_node(context, node);
}

// Peers cannot tell these copies from the originals, so only a quarantine protects the replicas.
Task<> copy_disks(FaultContext& context, SimulatedNode& node) {
  if (context.disk_loss_budget != context.cluster.get_scenario().replication_factor / 2) co_return;
  context.disk_loss_budget = 0;
  std::vector<SimulatedNode*> nodes = {&node};
  if (context.cluster.draw_boolean(0.5)) nodes = context.cluster.list_nodes();
  const bool is_majority = nodes.size() > context.cluster.get_scenario().replication_factor / 2;
  if (is_majority) context.cluster.set_repair_due(true);
  for (SimulatedNode* copied : nodes) {
    log_info("the disk of {} is replaced by a current copy", copied->get_host());
    copied->crash_process();
    SimulatedDisk& disk = copied->get_machine().disk;
    disk.restore_image(disk.copy_image(), RestoreLevel::File);
    count_event<"copied disks">();
  }
  co_await restart_nodes(context, nodes);
  if (!is_majority) co_return;
  // The copies have lost nothing. An early repair lets the remaining faults meet writes again.
  co_await context.wait_for_fault_end();
  if ((co_await end_losses(context.cluster)).ok()) context.cluster.set_repair_due(false);
}

Task<> corrupt_disk(FaultContext& context, SimulatedNode& node) {
  if (!prepare_disk_loss(context, node)) co_return;
  ++context.corrupted_disk_count;
  if (node.get_machine().disk.corrupt_file(SimulatedNode::data_directory)) {
    count_event<"corrupted files">();
  }
  co_await crash_node(context, node);
}

// Returns the non-empty files of the slice store whose names contain one of `patterns`.
std::vector<std::string> list_slice_files(SimulatedDisk& disk,
                                          std::initializer_list<std::string_view> patterns) {
  const std::string directory = fmt::format("{}/store/slices", SimulatedNode::data_directory);
  std::vector<std::string> paths;
  for (const auto& name : disk.list_directory(directory).value_or(std::vector<std::string>())) {
    const std::string path = fmt::format("{}/{}", directory, name);
    const auto is_in_name = [&](std::string_view part) { return name.find(part) != name.npos; };
    if (std::ranges::any_of(patterns, is_in_name) && !disk.read_file(path).value_or("").empty()) {
      paths.push_back(path);
    }
  }
  return paths;
}

// Most of a small file is padding that nothing reads, so this flips a bit of a nonzero byte.
void flip_bit(SimulatedCluster& cluster, std::span<char> bytes) {
  std::vector<char*> candidates;
  for (char& byte : bytes) {
    if (byte != 0) candidates.push_back(&byte);
  }
  if (candidates.empty()) return;
  char& byte = *draw_element(cluster, candidates);
  byte = static_cast<char>(byte ^ (1 << cluster.draw_below(8)));
}

// Damages pages, page tables and chunks under a running node.
Task<> corrupt_rows(FaultContext& context, SimulatedNode& node) {
  SimulatedCluster& cluster = context.cluster;
  SimulatedDisk& disk = node.get_machine().disk;
  if (context.disk_loss_budget == 0 || list_slice_files(disk, {".base", ".deltas"}).empty()) {
    co_return;
  }
  --context.disk_loss_budget;
  ++context.corrupted_disk_count;
  for (uint64_t count = 1 + cluster.draw_below(4); count > 0; --count) {
    const bool is_base = cluster.draw_boolean(0.5);
    const std::vector<std::string> paths = list_slice_files(disk, {is_base ? ".base" : ".deltas"});
    if (paths.empty()) continue;
    const std::string& path = draw_element(cluster, paths);
    const absl::StatusOr<std::shared_ptr<Inode>> inode = disk.open_inode(path);
    if (!inode.ok()) continue;
    std::string& content = (*inode)->content;
    log_info("{} of {} is corrupted", path, node.get_host());
    is_base ? count_event<"corrupted bases">() : count_event<"corrupted delta files">();
    if (cluster.draw_boolean(0.8)) {
      flip_bit(cluster, content);
    } else if (node.is_running()) {
      std::ranges::fill(content, 0);  // As after a lost write.
    } else {
      disk.remove_path(path).IgnoreError();
    }
    co_await context.wait_for_fault_end();
  }
}

// Only a start reads a manifest. With one intact copy, the node loses nothing.
Task<> corrupt_manifest(FaultContext& context, SimulatedNode& node) {
  SimulatedCluster& cluster = context.cluster;
  if (!prepare_disk_loss(context, node)) co_return;
  ++context.corrupted_disk_count;
  SimulatedDisk& disk = node.get_machine().disk;
  if (const auto paths = list_slice_files(disk, {"manifest-", "layout"}); !paths.empty()) {
    std::string path = draw_element(cluster, paths);
    if (path.ends_with(".copy")) path.resize(path.rfind('.'));
    const uint64_t copy_mask = 1 + cluster.draw_below(3);
    log_info("copies {:02b} of {} of {} are corrupted", copy_mask, path, node.get_host());
    for (const auto& [bit, copy_path] : {std::pair(1U, path), std::pair(2U, path + ".copy")}) {
      if ((copy_mask & bit) == 0 || std::ranges::count(paths, copy_path) == 0) continue;
      if (const auto inode = disk.open_inode(copy_path); inode.ok())
        flip_bit(cluster, (*inode)->content);
    }
    copy_mask == 3 ? count_event<"lost manifests">() : count_event<"corrupted manifest copies">();
  }
  co_await crash_node(context, node);
}

}  // namespace

std::span<const Fault> get_disk_faults() {
  static constexpr Fault faults[] = {
      {"slow disk", slow_disk},
      {"slow reads", slow_down_reads},
      {"stalled disk", stall_disk},
      {"full disk", fill_disk},
      {"low disk space", reduce_free_space},
      {"empty disk", wipe_disk},
      {"old disk copy", restore_old_copy},
      {"corrupt disk", corrupt_disk},
      {"corrupt rows", corrupt_rows},
      {"corrupt manifest", corrupt_manifest},
      {"current disk copies", copy_disks},
  };
  return faults;
}

}  // namespace hivegraph::simulation
