#include "kv/replica/store_context.h"

#include <gmock/gmock.h>

#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

using StoreContextTest = NodeStoreTest;

TEST_F(StoreContextTest, SkipsQueuedCommitJobAfterFailure) {
  start_cluster();
  TestNode& node = *nodes_[0];
  // A separate runtime receives request_stop(), so the executor continues as during a real stop.
  simulation::SimulatedRuntime runtime(simulation_.add_machine("stopping"), /*reactor_count=*/1);
  absl::Status stop_reason;
  runtime.set_stop_handler([&](const absl::Status& reason) { stop_reason = reason; });
  Reactor& reactor = node.runtime.get_reactor(0);
  Executor& executor = node.runtime.create_executor("commit", 1, Runtime::JobPriority::Background);
  const auto log = storage::open_log(runtime, {"/log", 64 * kibibyte},
                                     [](std::string_view) { return absl::OkStatus(); });
  ASSERT_EQ(log.status(), absl::OkStatus());
  storage::Cache cache(node.runtime, reactor, *node.engine, executor, mebibyte, [] {});
  LoadWaiters load_waiters(reactor, cache, [](ShardId, LoadId) {});
  const std::string change_directory = "/changes";
  VoteEpochs vote_epochs;
  const StoreContext context{{runtime, *node.engine, **log, change_directory, options_, executor,
                              executor, executor, vote_epochs},
                             reactor,
                             node.transport->get_endpoint(0),
                             node.get_store().get_router(),
                             cache,
                             load_waiters,
                             executor};

  const absl::Status disk_error = absl::ResourceExhaustedError("the disk is full");
  const std::array job_results = {absl::OkStatus(), disk_error, absl::OkStatus()};
  std::vector<size_t> executed_indexes;
  std::vector<size_t> completed_indexes;
  for (size_t index = 0; index < job_results.size(); ++index) {
    const auto run_job = [&, index] {
      executed_indexes.push_back(index);
      return job_results[index];
    };
    spawn_task(context.run_storage_job(executor, run_job),
               [&, index] { completed_indexes.push_back(index); });
  }
  simulation_.run_for(1s);

  EXPECT_THAT(executed_indexes, testing::ElementsAre(0, 1));
  EXPECT_THAT(completed_indexes, testing::ElementsAre(0));
  EXPECT_EQ(stop_reason, disk_error);
}

}  // namespace
}  // namespace hivegraph::kv
