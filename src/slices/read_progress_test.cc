// Operations complete although their loads compete with each other, with deltas and with sweeps.
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

class ReadProgressTest : public StoreFixture {
 protected:
  void SetUp() override { ASSERT_EQ(node.start_node(), absl::OkStatus()); }

  // Starts all operations at once, and repeats each in its callback. Returns how many have
  // completed before the store has had `max_attempt_count` attempts in total.
  size_t run_operations(ShardRows& shard, size_t operation_count, size_t max_attempt_count,
                        absl::FunctionRef<bool(size_t)> try_operation) {
    size_t completed_count = 0;
    size_t attempt_count = 0;
    std::function<void(size_t)> run_attempt = [&](size_t operation) {
      ++attempt_count;
      if (try_operation(operation)) {
        ++completed_count;
      } else {
        shard.wait_for_load([&, operation] { run_attempt(operation); });
      }
    };
    for (size_t operation = 0; operation < operation_count; ++operation) run_attempt(operation);
    EXPECT_EQ(node.wait_until([&] {
      return completed_count == operation_count || attempt_count >= max_attempt_count;
    }),
              absl::OkStatus());
    node.stop_node(/*loses_power=*/false);  // Discards the callbacks.
    return completed_count;
  }

  // Each operation finds `key_count` rows of its own, which are spread over the whole shard.
  size_t find_rows(const RowShape& shape, size_t operation_count, size_t key_count) {
    ShardRows& shard = install_values(shape);
    shard.set_role(ShardRole::Leader);
    settle_store();
    return run_operations(shard, operation_count, 10 * operation_count * key_count,
                          [&](size_t operation) {
                            for (size_t index = 0; index < key_count; ++index) {
                              const size_t row = (index * operation_count + operation) *
                                                 shape.row_count / (key_count * operation_count);
                              const auto value = shard.find_row(shape.create_key(row));
                              if (!value) return false;
                              EXPECT_EQ(value->size(), shape.value_size_bytes);
                            }
                            return true;
                          });
  }

  void restart_with_memory(size_t memory_bytes) {
    node.options.memory_bytes = memory_bytes;
    ASSERT_EQ(node.restart_node(), absl::OkStatus());
  }

  static constexpr RowShape large_values{2000, 8, 64 * kibibyte};
  // At 4 MiB, the page tables of about 16 of their 73 slices can stay open.
  static constexpr RowShape long_keys{8000, 4096, 4000};
};

TEST_F(ReadProgressTest, FewOperationsFitInCacheTogether) {
  EXPECT_EQ(find_rows(large_values, 5, 10), 5);
}

TEST_F(ReadProgressTest, SmallOperationsExceedCacheTogether) {
  EXPECT_EQ(find_rows(large_values, 200, 10), 200);
}

TEST_F(ReadProgressTest, LargeOperationsExceedCacheTogether) {
  EXPECT_EQ(find_rows(large_values, 20, 100), 20);
}

TEST_F(ReadProgressTest, EachOperationExceedsMemory) {
  restart_with_memory(mebibyte);
  EXPECT_EQ(find_rows(large_values, 3, 24), 3);
}

TEST_F(ReadProgressTest, ScanExceedsMemoryAndReleasesItAfterwards) {
  constexpr size_t link_count = 100'000;
  constexpr size_t memory_bytes = 64 * kibibyte;
  ShardRows& shard = install_lists(1, link_count);
  settle_store();
  get_store().set_memory_limit(memory_bytes);
  const std::string prefix = create_prefix(0);
  ByteBuffer output;
  size_t attempt_count = 0;
  size_t peak_memory_bytes = 0;
  std::optional<size_t> row_count;
  std::function<void()> run_attempt = [&] {
    peak_memory_bytes = std::max(peak_memory_bytes, get_store().get_memory_bytes());
    row_count =
        shard.read_rows({prefix, min_suffix, max_suffix}, KeyOrder::Ascending, link_count, output);
    if (!row_count && ++attempt_count < 1000) shard.wait_for_load([&] { run_attempt(); });
  };
  run_attempt();
  ASSERT_EQ(node.wait_until([&] { return row_count || attempt_count == 1000; }), absl::OkStatus());
  EXPECT_EQ(row_count, link_count);
  settle_store();
  EXPECT_GT(peak_memory_bytes, 2 * memory_bytes);
  EXPECT_LT(get_store().get_memory_bytes(), peak_memory_bytes / 2);
}

TEST_F(ReadProgressTest, QueuedLoadsOfSingleReadsExceedCache) {
  for (const size_t reader_count : {10, 1000}) {
    ASSERT_EQ(node.restart_node(), absl::OkStatus());
    ShardRows& shard = install_values(large_values);
    shard.set_role(ShardRole::Leader);
    settle_store();
    uint64_t draw_count = 0;
    const auto draw_row = [&] { return mix_bits(++draw_count) % large_values.row_count; };
    std::function<void(size_t)> read_continually = [&](size_t row) {
      if (shard.find_row(large_values.create_key(row))) {
        node.runtime->get_reactor(0).post([&] { read_continually(draw_row()); });
      } else {
        shard.wait_for_load([&, row] { read_continually(row); });
      }
    };
    for (size_t reader = 0; reader < reader_count; ++reader) read_continually(draw_row());
    const auto find_ten_rows = [&](size_t /*operation*/) {
      for (size_t row = 1000; row < 1500; row += 50) {
        if (!shard.find_row(large_values.create_key(row))) return false;
      }
      return true;
    };
    EXPECT_EQ(run_operations(shard, 1, 100, find_ten_rows), 1) << "reader_count " << reader_count;
  }
}

TEST_F(ReadProgressTest, OperationReadsFewSlices) {
  restart_with_memory(4 * mebibyte);
  EXPECT_EQ(find_rows(long_keys, 1, 8), 1);
}

TEST_F(ReadProgressTest, OperationReadsMoreSlicesThanMayStayOpen) {
  restart_with_memory(4 * mebibyte);
  EXPECT_EQ(find_rows(long_keys, 1, 32), 1);
}

TEST_F(ReadProgressTest, OperationsReadMoreSlicesTogetherThanMayStayOpen) {
  restart_with_memory(4 * mebibyte);
  EXPECT_EQ(find_rows(long_keys, 16, 8), 16);
}

TEST_F(ReadProgressTest, EmptiedPagesKeepReceivingDeletions) {
  constexpr uint64_t deleted_count = 2000;
  ShardRows& shard = install_lists(1, 100'000);
  change_links(shard, 0, 0, deleted_count, /*is_deletion=*/true);
  settle_store();
  uint64_t index = 0;
  std::unique_ptr<Timer> timer = node.runtime->get_reactor(0).create_timer([&] {
    index = (index + 397) % deleted_count;
    change_links(shard, 0, index, index + 1, /*is_deletion=*/true);
    timer->schedule_after(100us);
  });
  timer->schedule_after(100us);
  EXPECT_EQ(read_links(shard, 0, 1).value(), std::vector{deleted_count});
  EXPECT_LT(get_metrics().miss_count, 10);
}

TEST_F(ReadProgressTest, FollowerLoadsTakeLongerThanTwoSweeps) {
  ShardRows& shard = install_lists(1000, 10);
  node.machine.disk.set_latency({5s, 5s});
  const std::string prefix = create_prefix(0);
  ByteBuffer output;
  const auto try_read = [&](size_t /*operation*/) {
    return shard.read_rows({prefix, min_suffix, max_suffix}, KeyOrder::Ascending, 1, output)
        .has_value();
  };
  EXPECT_EQ(run_operations(shard, 1, 10, try_read), 1);
  EXPECT_EQ(output.view(), create_link_suffix(0));
}

}  // namespace
}  // namespace hivegraph::slices::testing
