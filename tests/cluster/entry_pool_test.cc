#include "cluster/recovery/entry_pool.h"

#include <gmock/gmock.h>

#include "kv/replica/entry_format.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::cluster {
namespace {

class EntryPoolTest : public testing::Test {
 protected:
  static constexpr raft::Index entry_count = 1000;

  static kv::LoggedEntry make_entry(uint64_t shard, raft::Index index) {
    const std::string body = fmt::format("{}{:5000}", shard, index);
    return {ShardId{shard},
            {{2, index},
             raft::EntryKind::Command,
             kv::format_entry_payload({ClusterTime(), kv::PayloadKind::Commands, body})}};
  }

  // The blocks of the two passes overlap.
  static void add_entries(EntryPool& pool) {
    for (const raft::Index stride : {7, 1}) {
      for (raft::Index index = 1; index <= entry_count; index += stride) {
        for (const uint64_t shard : {1, 2}) pool.add_entry(make_entry(shard, index));
      }
      pool.flush_entries();
    }
  }

  static void expect_all_entries(const EntryPool& pool) {
    for (kv::EntryKey key{ShardId{1}}; key.index < entry_count;) {
      const auto page = pool.read_entries(key, 100 * kibibyte);
      ASSERT_EQ(page.status(), absl::OkStatus());
      ASSERT_THAT(page->size(), testing::AllOf(testing::Gt(0), testing::Le(21)));
      for (const kv::LoggedEntry& logged : *page) {
        ASSERT_TRUE(logged.entry.payload == make_entry(1, key.index + 1).entry.payload);
        key = logged.get_key();
      }
    }
  }

  simulation::Simulation simulation_{1};
  simulation::SimulatedDisk& disk_ = simulation_.add_machine("node").disk;
  kv::StoreOptions options_;
  EntryPool pool_{disk_, "/pool", options_};
};

TEST_F(EntryPoolTest, ReturnsEachEntryOnceBeforeAndAfterARestart) {
  add_entries(pool_);
  expect_all_entries(pool_);
  expect_all_entries(EntryPool(disk_, "/pool", options_));
}

TEST_F(EntryPoolTest, EntriesOfADamagedBlockCanBeAddedAgain) {
  add_entries(pool_);
  disk_.open_inode("/pool/1").value()->content[1000] = '?';
  EXPECT_TRUE(absl::IsDataLoss(pool_.read_entries({ShardId{1}}, kibibyte).status()));
  EntryPool reopened_pool(disk_, "/pool", options_);
  add_entries(reopened_pool);
  expect_all_entries(reopened_pool);
}

TEST_F(EntryPoolTest, NeedsNoSpaceOnAFullDisk) {
  disk_.set_free_bytes(mebibyte);
  add_entries(pool_);
  expect_all_entries(pool_);
  EXPECT_THAT(disk_.list_directory("/pool").value(), testing::IsEmpty());
}

}  // namespace
}  // namespace hivegraph::cluster
