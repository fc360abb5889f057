// Operations of several reads wait for loads while their shard changes.
#include "slices/testing/random_workload.h"
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

constexpr uint64_t list_count = 6;
constexpr uint64_t link_count = 6000;
constexpr RowShape value_shape{300, 600, 9000};

class ConcurrentReadsTest : public StoreFixture {
 protected:
  uint64_t draw_below(uint64_t bound) { return random_() % bound; }

  void reset_store(uint64_t seed) {
    random_.seed(seed);
    node.options = create_small_options();
    node.options.max_open_slice_count = 4 + draw_below(40);
    node.machine.disk.set_latency({10us, 1ms * (1 + draw_below(20))});
    ASSERT_EQ(node.restart_node(), absl::OkStatus());
    shard_ = &get_store().install_slices(create_empty_image(first_id, {}, whole_range));
    rows_ = {};
    for (uint64_t list = 0; list < list_count; ++list) write_links(list, 0, link_count, false);
    for (size_t index = 0; index < value_shape.row_count; ++index) write_value(index, false);
    settle_store();
  }

  void write_row(const storage::Mutation& mutation) {
    storage::MutationBatch batch;
    batch.add_mutation(mutation);
    shard_->apply_batch(batch);
    RowMap& rows = rows_[mutation.family];
    rows.erase(std::string(mutation.key));
    if (!mutation.is_deletion) rows.emplace(mutation.key, mutation.value);
  }

  void write_links(uint64_t list, uint64_t first_index, uint64_t count, bool is_deletion) {
    for (uint64_t index = first_index; index < first_index + count; ++index) {
      write_row({RowFamily::Packed, is_deletion, create_prefix(list) + create_link_suffix(index)});
    }
  }

  void write_value(size_t index, bool is_deletion) {
    const std::string value(is_deletion ? 0 : 1 + draw_below(value_shape.value_size_bytes),
                            static_cast<char>(random_()));
    write_row({RowFamily::General, is_deletion, value_shape.create_key(index), value});
  }

  // Compares each read that succeeds with the current rows. Returns false after a miss.
  bool try_operation(uint64_t seed) {
    std::mt19937_64 random(seed);
    for (uint64_t count = random() % 12; count > 0; --count) {
      const std::string key = value_shape.create_key(random() % value_shape.row_count);
      const auto value = shard_->find_row(key);
      if (!value) return false;
      const RowMap& rows = rows_[RowFamily::General];
      EXPECT_TRUE(*value == (rows.contains(key) ? rows.at(key) : ""));
    }
    const std::string prefix = create_prefix(random() % list_count);
    const std::string first = create_link_suffix(random() % link_count);
    const storage::PackedRange range{prefix, first, max_suffix};
    const auto order = static_cast<KeyOrder>(random() % 2);
    const size_t limit = 1 + random() % 500;
    ByteBuffer output;
    if (!shard_->read_rows(range, order, limit, output)) return false;
    const RowMap& rows = rows_[RowFamily::Packed];
    const std::string end_key = prefix + std::string(max_suffix);
    std::string expected;
    for (const auto& [key, value] : select_rows(rows, prefix + first, end_key, order, limit)) {
      expected += key.substr(prefix.size());
    }
    EXPECT_TRUE(output.view() == expected);
    const std::optional<uint64_t> count = shard_->count_rows(range);
    if (!count) return false;
    EXPECT_EQ(*count, std::distance(rows.lower_bound(prefix + first), rows.lower_bound(end_key)));
    return true;
  }

  void run_operation(uint64_t seed) {
    if (try_operation(seed)) {
      --pending_count_;
    } else {
      shard_->wait_for_load([this, seed] { run_operation(seed); });
    }
  }

  void run_step() {
    const uint64_t choice = draw_below(20);
    if (choice < 8) {
      for (uint64_t count = 1 + draw_below(6); count > 0 && pending_count_ < 50; --count) {
        ++pending_count_;
        run_operation(random_());
      }
    } else if (choice < 12) {
      const uint64_t list = draw_below(list_count);
      const uint64_t first_index = draw_below(link_count);
      write_links(list, first_index, uint64_t{1} << draw_below(11), choice < 10);
    } else if (choice < 15) {
      write_value(draw_below(value_shape.row_count), choice == 12);
    } else if (choice < 17) {
      const uint64_t index = draw_below(link_count);
      get_store().split_at(first_id,
                           choice == 15
                               ? value_shape.create_key(index % value_shape.row_count)
                               : create_prefix(draw_below(list_count)) + create_link_suffix(index),
                           second_id);
      get_store().merge_shards(first_id, second_id);
    } else if (choice == 17) {
      shard_->set_role(draw_below(2) == 0 ? ShardRole::Follower : ShardRole::Leader);
    } else if (choice == 18 && draw_below(4) == 0) {
      get_store().install_slices(shard_->create_snapshot());
    } else if (get_store().is_checkpoint_due()) {
      ASSERT_EQ(node.write_checkpoint(), absl::OkStatus());
    }
    node.simulation.run_for(1us * (uint64_t{1} << draw_below(17)));
  }

  std::mt19937_64 random_;
  ShardRows* shard_ = nullptr;
  ByFamily<RowMap> rows_;
  size_t pending_count_ = 0;
};

TEST_F(ConcurrentReadsTest, EveryOperationCompletesWithCurrentRows) {
  for (uint64_t seed = 1; seed <= get_seed_count(3); ++seed) {
    SCOPED_TRACE(seed);
    ASSERT_NO_FATAL_FAILURE(reset_store(seed));
    for (int step = 0; step < 600; ++step) run_step();
    ASSERT_EQ(node.wait_until([&] { return pending_count_ == 0; }), absl::OkStatus());
  }
}

}  // namespace
}  // namespace hivegraph::slices::testing
