#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/logging.h"
#include "slices/testing/test_node.h"

namespace hivegraph::slices::testing {

inline constexpr ShardId first_id{1};
inline constexpr ShardId second_id{2};

// General rows whose keys differ only in their last 8 bytes.
struct RowShape {
  std::string create_key(size_t index) const {
    return std::string(key_size_bytes - 8, 'k') + fmt::format("{:08}", index);
  }

  size_t row_count;
  size_t key_size_bytes;
  size_t value_size_bytes;
};

// A node with 16 MiB, and helpers for lists of links. Link `index` of a list is its `index`th row.
class StoreFixture : public ::testing::Test {
 protected:
  StoreFixture() { set_log_level(LogLevel::Error); }

  static std::string create_link_suffix(uint64_t index) {
    return create_suffix(index * 1000, mix_bits(index));
  }

  // Builds lists 0 to `list_count` - 1, and installs them as a follower.
  ShardRows& install_lists(uint64_t list_count, uint64_t link_count, ShardId id = first_id,
                           Lane lane = {}) {
    std::vector<std::string> prefixes(list_count);
    for (uint64_t list = 0; list < list_count; ++list) prefixes[list] = create_prefix(list);
    std::ranges::sort(prefixes);
    ShardBuilder builder(*node.directory, whole_range, StoreLimits(node.options).slice);
    for (const std::string& prefix : prefixes) {
      for (uint64_t index = 0; index < link_count; ++index) {
        EXPECT_TRUE(
            builder.add_row(RowFamily::Packed, prefix + create_link_suffix(index), "").ok());
      }
    }
    return node.stores[get_reactor_index(lane, node.stores.size())]->install_slices(
        builder.finish(id, lane, "state").value());
  }

  ShardRows& install_values(const RowShape& shape) {
    ShardBuilder builder(*node.directory, whole_range, StoreLimits(node.options).slice);
    const std::string value(shape.value_size_bytes, 'v');
    for (size_t index = 0; index < shape.row_count; ++index) {
      EXPECT_TRUE(builder.add_row(RowFamily::General, shape.create_key(index), value).ok());
    }
    return get_store().install_slices(builder.finish(first_id, {}, "state").value());
  }

  static void change_links(ShardRows& shard, uint64_t list, uint64_t first_index,
                           uint64_t end_index, bool is_deletion) {
    storage::MutationBatch batch;
    for (uint64_t index = first_index; index < end_index; ++index) {
      batch.add_mutation(
          {RowFamily::Packed, is_deletion, create_prefix(list) + create_link_suffix(index)});
    }
    shard.apply_batch(batch);
  }

  static void put_value(ShardRows& shard, std::string_view key, std::string_view value) {
    storage::MutationBatch batch;
    batch.put_row(RowFamily::General, key, value);
    shard.apply_batch(batch);
  }

  // Returns the indexes of the first `limit` links.
  absl::StatusOr<std::vector<uint64_t>> read_links(ShardRows& shard, uint64_t list, size_t limit,
                                                   KeyOrder order = KeyOrder::Ascending) {
    const std::string prefix = create_prefix(list);
    ByteBuffer output;
    RETURN_IF_ERROR(node.repeat_read(shard, [&] {
      return shard.read_rows({prefix, min_suffix, max_suffix}, order, limit, output).has_value();
    }));
    std::vector<uint64_t> indexes;
    for (size_t offset = 0; offset < output.size(); offset += packed_suffix_size_bytes) {
      indexes.push_back((load_big_endian(output.data() + offset) >> 16) / 1000);
    }
    return indexes;
  }

  absl::StatusOr<uint64_t> count_links(ShardRows& shard, uint64_t list) {
    const std::string prefix = create_prefix(list);
    std::optional<uint64_t> count;
    RETURN_IF_ERROR(node.repeat_read(shard, [&] {
      return (count = shard.count_rows({prefix, min_suffix, max_suffix})).has_value();
    }));
    return *count;
  }

  absl::StatusOr<std::string> find_value(ShardRows& shard, std::string_view key) {
    std::optional<std::string> value;
    RETURN_IF_ERROR(
        node.repeat_read(shard, [&] { return (value = shard.find_row(key)).has_value(); }));
    return *value;
  }

  // Does what the store's owner must do after it has applied changes.
  void serve_store() {
    do {
      if (get_store().is_checkpoint_due()) ASSERT_EQ(node.write_checkpoint(), absl::OkStatus());
      node.simulation.run_for(1ms);
    } while (get_store().is_overloaded());
  }

  void settle_store() {
    ASSERT_EQ(node.wait_until_idle(), absl::OkStatus());
    ASSERT_EQ(node.write_checkpoint(), absl::OkStatus());
    ASSERT_EQ(node.wait_until_idle(), absl::OkStatus());
  }

  SliceStore& get_store() const { return node.get_store(); }
  const StoreMetrics& get_metrics() const { return get_store().get_metrics(); }

  const KeyRange whole_range{"", "\xff"};
  TestNode node{1, {.memory_bytes = 16 * mebibyte, .min_delta_budget_bytes = 256 * kibibyte}};
};

}  // namespace hivegraph::slices::testing
