#pragma once

#include "cluster/cluster_fixture.h"

namespace hivegraph::cluster {

class RecoveryTest : public ClusterFixture {
 protected:
  simulation::SimulatedDisk& get_disk(size_t index) { return nodes_[index].machine.disk; }

  // Returns the number of rebuilt shards.
  size_t recover_shards(size_t index) {
    simulation_.run_for(5s);
    const auto shards = administer<absl::StatusOr<std::vector<kv::ShardDescriptor>>>(
        index, &Administration::recover_shards, list_node_names());
    EXPECT_EQ(shards.status(), absl::OkStatus());
    return shards.ok() ? shards->size() : 0;
  }

  void wait_until_serving(size_t index) {
    ASSERT_TRUE(simulation_.run_until([&] { return nodes_[index].node->is_serving(); }, 20s));
  }

  void split_at(const std::string& key) {
    ASSERT_EQ(administer<absl::Status>(0, &Administration::split_shard, find_shard(key).id, key),
              absl::OkStatus());
    simulation_.run_for(1s);
  }

  void isolate_node(size_t index) {
    for (const TestNode& other : nodes_) {
      const std::string& host = nodes_[index].machine.host;
      if (other.machine.host == host) continue;
      simulation_.get_network().set_link_blocked(host, other.machine.host, true);
      simulation_.get_network().set_link_blocked(other.machine.host, host, true);
    }
  }

  void move_replica(const std::string& key, size_t source_index, size_t target_index) {
    ASSERT_EQ(administer<absl::Status>(0, &Administration::move_replica, find_shard(key).id,
                                       get_address(source_index), get_address(target_index)),
              absl::OkStatus());
    simulation_.run_for(1s);
  }

  // The node retires its store at its next start.
  void invalidate_store(size_t index) {
    ASSERT_EQ(get_disk(index).write_file("/data/store/invalid", "damaged"), absl::OkStatus());
  }

  bool is_value_logged(size_t index, const std::string& value) {
    return std::ranges::any_of(get_disk(index).copy_image(), [&](const auto& file) {
      return file.first.ends_with(".segment") &&
             file.second.content.find(value) != std::string::npos;
    });
  }

  void overwrite_logged_value(size_t index, const std::string& value) {
    size_t match_count = 0;
    for (const std::string& name :
         get_disk(index).list_directory("/data/store/log").value_or(std::vector<std::string>())) {
      std::string& content = get_disk(index).open_inode("/data/store/log/" + name).value()->content;
      if (const size_t offset = content.find(value); offset != std::string::npos) {
        content.replace(offset, value.size(), value.size(), '?');
        ++match_count;
      }
    }
    ASSERT_EQ(match_count, 1);
  }

  void create_loaded_cluster() {
    options_.is_balancing_enabled = false;
    create_cluster(3);
    put_all_keys("old");
    simulation_.run_for(1s);
  }
};

}  // namespace hivegraph::cluster
