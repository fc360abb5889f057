#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

using ScanQueueTest = NodeStoreTest;

TEST_F(ScanQueueTest, RefusesExcessScansAndKeepsNoBacklog) {
  // The rows exceed the cache, so each scan waits for the disk.
  constexpr size_t row_count = 200;
  options_.memory_bytes = 2 * mebibyte;
  start_cluster();
  const std::string value(16 * kibibyte, 'v');
  for (size_t index = 0; index < row_count; ++index) {
    const std::string key = fmt::format("{:03}", index);
    expected_rows_[key] = value;
    ASSERT_TRUE(write_value({.key = key, .value = value}).ok());
  }
  simulation_.run_for(5s);
  machines_[0]->disk.set_latency({20ms, 20ms});
  TestNode& client = *nodes_.back();
  Reactor& reactor = client.runtime.get_reactor(0);
  std::map<absl::StatusCode, size_t> reply_counts;
  // The leader completes a tenth of this rate.
  for (size_t index = 0; index < 15'000; ++index) {
    if (index == 10'000) reply_counts.clear();
    reactor.post([&] {
      client.service->scan_range(fmt::format("{:03}", index * 7 % row_count), "", 1,
                                 reactor.get_time() + 5s,
                                 [&](const auto& rows) { ++reply_counts[rows.status().code()]; });
    });
    simulation_.run_for(1ms);
  }
  EXPECT_GT(reply_counts[absl::StatusCode::kOk], 200);
  EXPECT_GT(reply_counts[absl::StatusCode::kResourceExhausted], 0);
  simulation_.run_for(5s);
  const auto rows = wait_for_result<KeyValueService::Rows>(
      [&](TestNode& node, MonotonicTime deadline, auto on_done) {
        node.service->scan_range("", "", 1, deadline, on_done);
      });
  EXPECT_EQ(rows.value(), (KeyValueService::Rows{{"000", value}}));
  machines_[0]->disk.set_latency({100us, 1ms});
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
