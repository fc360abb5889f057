#include "kv/key_value_state_machine.h"

#include <absl/strings/escaping.h>

#include "base/codec.h"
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
  EXPECT_EQ(format_hex(KeyValueAction::Repeat), "0500030000000000" + request);
  std::string field;
  KeyValueCommand::append_predecessor(field, {ClusterTime(1ns), 2});
  EXPECT_EQ(absl::BytesToHexString(field), "051000000001000000000000000200000000000000");
}

class ConcurrentWriteTest : public NodeStoreTest {
 protected:
  void SetUp() override {
    start_cluster();
    put_rows(1);
  }

  // Sends `requests` in one message. An expiry of zero stands for one that has just passed.
  std::vector<std::optional<bool>> send_together(std::vector<KeyValueRequest> requests) {
    std::vector<std::optional<bool>> results(requests.size());
    size_t remaining_count = requests.size();
    const auto start = [&](TestNode& client, MonotonicTime deadline, auto on_done) {
      const ClusterTime now = client.transport->get_endpoint(0).get_cluster_time();
      for (size_t index = 0; index < requests.size(); ++index) {
        KeyValueRequest& request = requests[index];
        request.expiry = now + (request.expiry == ClusterTime() ? -100ms : 5s);
        client.get_store().get_router().send_request(
            request.write.key, encode(request),
            {RequestKind::Write, Priority::Interactive, deadline},
            [&, index, on_done](const absl::StatusOr<std::string_view>& reply) {
              if (reply.ok()) results[index] = decode_trusted<bool>(*reply);
              if (--remaining_count == 0) on_done(true);
            });
      }
    };
    simulation_.run_for(1s);  // The shard's time falls behind.
    EXPECT_TRUE(wait_for_result<bool>(start).ok());
    return results;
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

TEST_F(ConcurrentWriteTest, ContendedKeyCompletesManyChangesInOneRoundTrip) {
  std::vector<KeyValueWrite> writes(400, {PutIfAbsent, "lock", "held"});
  for (size_t index = 1; index < writes.size(); index += 2) writes[index] = {Delete, "lock"};
  const Duration start_time = simulation_.get_elapsed_time();
  write_together({writes[0], writes[1]});
  const Duration pair_duration = simulation_.get_elapsed_time() - start_time;
  EXPECT_EQ(write_together(writes), std::vector(writes.size(), true));
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 20 * pair_duration);
}

TEST_F(ConcurrentWriteTest, ConditionIgnoresAnUnappliedWriteThatExpires) {
  constexpr ClusterTime later(1s);
  EXPECT_EQ(send_together({{ClusterTime(), 1, {Put, "kkey", "expired"}},
                           {later, 2, {CompareAndSwap, "kkey", "wrong", "expired"}},
                           {later, 3, {PutIfAbsent, "kkey", "right"}}}),
            (std::vector<std::optional<bool>>{std::nullopt, false, true}));
  expected_rows_["key"] = "right";
  expect_all_rows();
}

TEST_F(ConcurrentWriteTest, ConditionIgnoresAnUnappliedDuplicate) {
  constexpr ClusterTime later(1s);
  EXPECT_EQ(send_together({{later, 1, {Put, "kkey", "first"}},
                           {later, 2, {Put, "kkey", "second"}},
                           {later, 1, {Put, "kkey", "first"}},
                           {later, 3, {CompareAndSwap, "kkey", "wrong", "first"}}}),
            (std::vector<std::optional<bool>>{true, true, true, false}));
  expected_rows_["key"] = "second";
  expect_all_rows();
}

TEST_F(ConcurrentWriteTest, ComparisonWaitsForALongUnappliedValue) {
  const std::string long_value(8 * kibibyte, 'v');
  EXPECT_EQ(write_together({{Put, "key", long_value},
                            {CompareAndSwap, "key", "wrong", ""},
                            {CompareAndSwap, "key", "right", long_value}}),
            (std::vector{true, false, true}));
  expected_rows_["key"] = "right";
  expect_all_rows();
}

TEST_F(ConcurrentWriteTest, ContendedKeyWithLongValuesCompletesManyChangesInOneRoundTrip) {
  const std::string value(2 * kibibyte, 'v');
  std::vector<KeyValueWrite> writes(100, {Put, "key", value});
  for (size_t index = 1; index < writes.size(); index += 2) {
    writes[index] = {CompareAndSwap, "key", "short", value};
  }
  const Duration start_time = simulation_.get_elapsed_time();
  write_together({writes[0], writes[1]});
  const Duration pair_duration = simulation_.get_elapsed_time() - start_time;
  EXPECT_EQ(write_together(writes), std::vector(writes.size(), true));
  EXPECT_LT(simulation_.get_elapsed_time() - start_time, 10 * pair_duration);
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
