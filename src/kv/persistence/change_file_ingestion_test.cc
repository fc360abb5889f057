#include "kv/persistence/recovery.h"
#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

using ChangeFileIngestionTest = NodeStoreTest;

TEST_F(ChangeFileIngestionTest, ResumesAfterCrashBetweenGroups) {
  options_.checkpoint_log_size_bytes = 32 * kibibyte;
  start_cluster();
  put_rows(500);
  simulation::Machine& machine = *machines_[0];
  for (size_t index = 0; index < 3; ++index) nodes_[index].reset();
  size_t attempt_count = 0;
  for (bool is_ingested = false; !is_ingested;) {
    ASSERT_LT(attempt_count++, 100);
    simulation::SimulatedRuntime runtime(machine, /*reactor_count=*/2);
    const auto engine = simulation::open_memory_engine(machine.disk, "/engine").value();
    machine.disk.interrupt_after(/*mutation_count=*/1, [] {});
    is_ingested = ingest_change_files(runtime, *engine, "/changes", /*memory_bytes=*/0).ok();
    machine.disk.clear_interruption();
    runtime.crash();
  }
  EXPECT_GT(attempt_count, 5);
  restart_servers();
  expect_all_rows();
  expect_admin_success({.operation = AdminOperation::CompareReplicas});
}

}  // namespace
}  // namespace hivegraph::kv
