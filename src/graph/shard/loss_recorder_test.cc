#include "graph/shard/loss_recorder.h"

#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

using LossRecorderTest = GraphFixture;

TEST_F(LossRecorderTest, PresumedLossDoesNotReplaceARecordedLoss) {
  const EdgeId edge = make_edge(1, 2);
  const std::string key(get_edge_key(edge, /*time_ms=*/1, SectionKind::Index).view());
  const auto read_loss = [&] {
    simulation.run_for(10ms);
    return call_service<LossPage>(&GraphService::read_losses, key).value().losses.at(0);
  };
  TestShard& shard = find_shard(key);
  shard.stop_serving();
  shard.has_lost_writes = true;
  shard.machine->start_serving();
  const uint64_t expected_id = read_loss().id;

  shard.stop_serving();
  shard.was_copied = true;
  shard.machine->start_serving();
  EXPECT_EQ(read_loss().id, expected_id);
  EXPECT_TRUE(absl::IsFailedPrecondition(add_edge(edge, /*time_ms=*/1).status()));
}

}  // namespace
}  // namespace hivegraph::graph
