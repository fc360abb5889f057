#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

using ScanQueueTest = NodeStoreTest;

TEST_F(ScanQueueTest, RefusesExcessScansAndKeepsNoBacklog) {
  start_cluster();
  put_rows(10);
  machines_[0]->disk.set_latency({20ms, 20ms});
  TestNode& client = *nodes_.back();
  Reactor& reactor = client.runtime.get_reactor(0);
  std::map<absl::StatusCode, size_t> reply_counts;
  // The leader completes a tenth of this rate.
  for (size_t index = 0; index < 15'000; ++index) {
    if (index == 10'000) reply_counts.clear();
    reactor.post([&] {
      client.service->scan_range("", "", 1, reactor.get_time() + 5s,
                                 [&](const auto& rows) { ++reply_counts[rows.status().code()]; });
    });
    simulation_.run_for(1ms);
  }
  EXPECT_GT(reply_counts[absl::StatusCode::kOk], 200);
  EXPECT_GT(reply_counts[absl::StatusCode::kResourceExhausted], 0);
  simulation_.run_for(5s);
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
