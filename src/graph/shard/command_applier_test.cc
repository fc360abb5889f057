#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint32_t edge_count = 600;

// Applies one bulk Begin to a new cluster of one shard, and returns its keys and its saved state.
// If `is_interrupted`, the replica restarts with a cold cache whenever the command has advanced.
auto apply_bulk_command(bool is_interrupted) {
  TestCluster cluster(small_options);
  const auto get_shard = [&]() -> TestShard& { return *cluster.list_shards().front(); };
  while (cluster.list_shards().size() > 1) cluster.merge_with_next(get_shard());
  cluster.request_filter = [](const kv::ReceivedRequest&) { return false; };

  ByteBuffer command;
  command.append_value(
      WriteHeader{.is_add = 1, .edge_count = edge_count, .expiry = ClusterTime(1s)});
  for (uint64_t id = 0; id < edge_count; ++id) {
    command.append_value(EdgeRecord{VertexId{id / 3}, VertexId{id}, id, id});
  }
  const auto apply_command = [&] {
    return get_shard().machine->apply_command(command.view(), nullptr) == kv::Progress::Done;
  };
  const auto wait_for_loads = [&] {
    cluster.wait_until([&] { return cluster.cache.get_statistics().pending_load_count == 0; });
  };
  size_t restart_count = 0;
  while (!apply_command()) {
    wait_for_loads();
    if (apply_command()) break;
    if (is_interrupted) {
      wait_for_loads();  // evict_keys() would invalidate a load in progress.
      cluster.evict_keys();
      cluster.replace_leader(get_shard());
      ++restart_count;
    }
  }
  EXPECT_EQ(restart_count > 0, is_interrupted);
  return std::pair(cluster.read_rows(kv::get_key_space_range(key_space_prefix)),
                   std::string(get_shard().machine->save_state()));
}

TEST(CommandApplierTest, BulkCommandResumesFromCheckpointsWithColdCache) {
  const auto expected = apply_bulk_command(/*is_interrupted=*/false);
  EXPECT_EQ(expected.first.size(), edge_count / 3);
  EXPECT_TRUE(apply_bulk_command(/*is_interrupted=*/true) == expected);
}

TEST(CommandApplierDeathTest, UnknownStepIsNotApplied) {
  TestCluster cluster(small_options);
  ByteBuffer command;
  command.append_value(WriteHeader{.step = WriteStep{200}, .edge_count = 1});
  command.append_value(EdgeRecord{VertexId{1}, VertexId{2}, 3, 4});
  EXPECT_DEATH(
      std::ignore = cluster.list_shards().front()->machine->apply_command(command.view(), nullptr),
      "unknown write step 200");
}

}  // namespace
}  // namespace hivegraph::graph
