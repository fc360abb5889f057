#include "kv/key_value_state_machine.h"

#include <absl/strings/escaping.h>

#include "kv/testing/node_store_fixture.h"

namespace hivegraph::kv {
namespace {

using enum KeyValueOperation;

// A change of these bytes needs a new store version.
TEST(KeyValueCommandTest, HasItsStoredBytes) {
  const auto format_hex = [](KeyValueAction action) {
    return absl::BytesToHexString(KeyValueCommand::format_command(
        {.action = action, .expiry = ClusterTime(1ns), .nonce = 2}, "key", "v"));
  };
  const std::string request = "010000000000000002000000000000006b6579";
  EXPECT_EQ(format_hex(KeyValueAction::Put), "0000030002000000" + request + "0076");
  EXPECT_EQ(format_hex(KeyValueAction::Delete), "0100030000000000" + request);
  EXPECT_EQ(format_hex(KeyValueAction::Reject), "0200030000000000" + request);
  EXPECT_EQ(format_hex(KeyValueAction::RecordLoss), "0300030000000000" + request);
  EXPECT_EQ(format_hex(KeyValueAction::ExpireOutcomes), "0400030000000000" + request);
}

class ConcurrentWriteTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    put_rows(1);
  }

  // Sends all of `writes` in one message, and returns their results.
  std::vector<bool> write_together(const std::vector<KeyValueWrite>& writes) {
    std::vector<bool> results(writes.size());
    size_t remaining_count = writes.size();
    const auto start = [&](TestNode& client, MonotonicTime deadline, auto on_done) {
      for (size_t index = 0; index < writes.size(); ++index) {
        client.service->write_value(writes[index], deadline,
                                    [&, index, on_done](const auto& result) {
                                      results[index] = result.value();
                                      if (--remaining_count == 0) on_done(true);
                                    });
      }
    };
    EXPECT_TRUE(wait_for_result<bool>(start).ok());
    return results;
  }
};

TEST_F(ConcurrentWriteTest, ConditionsSeeTheUnappliedWritesOfTheirKey) {
  EXPECT_EQ(write_together({{PutIfAbsent, "key", "1"},
                            {PutIfAbsent, "key", "2"},
                            {CompareAndSwap, "key", "3", "1"},
                            {CompareAndSwap, "key", "4", "1"},
                            {Delete, "key"},
                            {Delete, "key"},
                            {Put, "key", "5"},
                            {CompareAndSwap, "key", "6", "5"}}),
            (std::vector{true, false, true, false, true, false, true, true}));
  expected_rows_["key"] = "6";
  expect_all_rows();
}

TEST_F(ConcurrentWriteTest, ConditionWaitsForItsKeyToLoad) {
  simulation_.run_for(2 * options_.checkpoint_interval);
  restart_servers();
  const auto [key, value] = *expected_rows_.begin();
  EXPECT_EQ(write_together({{PutIfAbsent, key, "other"}, {CompareAndSwap, key, "new", value}}),
            (std::vector{false, true}));
  expected_rows_[key] = "new";
  expect_all_rows();
}

}  // namespace
}  // namespace hivegraph::kv
