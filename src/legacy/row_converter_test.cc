#include "legacy/row_converter.h"

#include <gtest/gtest.h>

#include <random>

#include "graph/layout/link_rows.h"
#include "legacy/block_format.h"
#include "legacy/testing/cache_fixture.h"
#include "slices/testing/test_node.h"

namespace hivegraph::legacy {
namespace {

using graph::Link;
using graph::Section;
using graph::SectionKind;
using slices::testing::RowMap;
using slices::testing::select_rows;
using storage::RowFamily;

// Old values, which the block format writes, beside their logical rows.
class OldShards : public graph::legacy::CacheFixture {
 public:
  explicit OldShards(size_t max_block_link_count)
      : format_(graph::legacy::create_block_format(max_block_link_count)) {}

  void write_link(const Section& section, Link link, bool is_present) {
    storage::MutationBatch batch;
    graph::write_link_row(batch, section, link, is_present);
    batch.visit_mutations([&](const storage::Mutation& mutation) {
      wait_until(
          [&] { return format_->store_mutation({data, *find_range(mutation.key)}, mutation); });
      if (is_present) {
        rows[RowFamily::Packed][std::string(mutation.key)] = mutation.value;
      } else {
        rows[RowFamily::Packed].erase(std::string(mutation.key));
      }
    });
  }

  void split_range(std::string_view key) {
    const auto left = find_range(key);
    if (left->start == key) return;
    wait_until([&] { return format_->add_boundary({data, *left}, key); });
    ranges.insert(left + 1, {std::string(key), std::exchange(left->end, key)});
  }

  // An empty value deletes the key.
  void write_value(std::string_view key, std::string_view value) {
    evict_keys();
    const auto batch = engine->create_batch();
    ASSERT_TRUE(batch->put(key, value).ok() && batch->commit().ok());
    rows[RowFamily::General][std::string(key)] = value;
  }

  absl::StatusOr<ConvertedShard> convert_range(const KeyRange& range,
                                               slices::testing::TestNode& node) {
    evict_keys();
    return convert_rows(*engine->create_snapshot(), range, *node.directory, {8 * kibibyte});
  }

  std::vector<KeyRange> ranges{{"g", "h"}, {"k", "l"}};
  slices::ByFamily<RowMap> rows;

 private:
  std::vector<KeyRange>::iterator find_range(std::string_view key) {
    return std::ranges::find_if(ranges, [&](const KeyRange& range) { return range.contains(key); });
  }

  const std::shared_ptr<const kv::PackedRowFormat> format_;
};

void write_random_rows(OldShards& shards, uint64_t seed) {
  std::mt19937_64 random(seed);
  for (size_t step = 0; step < 6000; ++step) {
    const graph::EdgeId edge{.source = graph::VertexId{random() % 2 == 0 ? 0 : random() % 40},
                             .target = graph::VertexId{random() % 60}};
    const Section section(graph::hash_vertex(edge.source), edge.type,
                          static_cast<SectionKind>(random() % 3));
    const Link link = step % 500 == 0 ? graph::max_link : Link{random() % 30, edge.target};
    if (step % 1000 == 999) {
      shards.split_range(random() % 4 == 0 ? section.get_start_key()
                                           : section.get_position_key(link).view());
    } else if (step % 100 == 1) {
      shards.write_value(step % 200 == 1 ? std::string(graph::get_properties_key(edge).view())
                                         : "k" + std::to_string(random()),
                         std::string(1 + random() % 9000, 'v'));
    } else {
      shards.write_link(section, link, random() % 3 != 0);
    }
  }
}

TEST(RowConverterTest, ConvertedStoreHasLogicalRowsWhateverTheBlocks) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    OldShards shards(/*max_block_link_count=*/8);
    OldShards shards_with_large_blocks(/*max_block_link_count=*/256);
    write_random_rows(shards, seed);
    write_random_rows(shards_with_large_blocks, seed);
    slices::testing::TestNode node(seed);
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    slices::Manifest manifest;
    for (const KeyRange& range : shards.ranges) {
      absl::StatusOr<ConvertedShard> converted = shards.convert_range(range, node);
      ASSERT_EQ(converted.status(), absl::OkStatus()) << "seed " << seed;
      EXPECT_EQ(converted->digests,
                shards_with_large_blocks.convert_range(range, node).value().digests);
      converted->image.id = ShardId{manifest.shards.size() + 1};
      manifest.shards.push_back(std::move(converted->image));
    }
    ASSERT_EQ(node.directory->commit_manifest(0, std::move(manifest)).status(), absl::OkStatus());
    ASSERT_EQ(node.restart_node(), absl::OkStatus());

    for (size_t index = 0; index < shards.ranges.size(); ++index) {
      const KeyRange& range = shards.ranges[index];
      slices::ShardRows& shard = *node.get_store().find_shard(ShardId{index + 1});
      for (const RowFamily family : slices::row_families) {
        ASSERT_EQ(node.scan_rows(shard, family, range).value(),
                  select_rows(shards.rows[family], range.start, range.end))
            << "seed " << seed;
      }
    }
  }
}

TEST(RowConverterTest, RefusesListThatLacksAnyOneOfItsValues) {
  OldShards shards(/*max_block_link_count=*/8);
  for (uint64_t index = 0; index < 60; ++index) {
    shards.write_link(Section(index % 2, {}, SectionKind::Reverse), {index, graph::VertexId{1}},
                      true);
  }
  slices::testing::TestNode node(1);
  ASSERT_EQ(node.start_node(), absl::OkStatus());
  const auto values = shards.read_values();
  ASSERT_GT(values.size(), 6);
  for (const auto& [key, value] : values) {
    for (const std::string& damaged_value : {std::string(), value.substr(1), value + value}) {
      shards.write_value(key, damaged_value);
      EXPECT_TRUE(absl::IsDataLoss(shards.convert_range(shards.ranges[0], node).status()));
    }
    shards.write_value(key, value);
  }
  EXPECT_EQ(
      shards.convert_range(shards.ranges[0], node).value().digests[RowFamily::Packed].row_count,
      60);
}

TEST(RowConverterTest, DetectsLostWriteOfNewFileAndKeepsNoFile) {
  OldShards shards(/*max_block_link_count=*/8);
  write_random_rows(shards, 1);
  slices::testing::TestNode node(1);
  ASSERT_EQ(node.start_node(), absl::OkStatus());
  node.file_system.intercept = [](auto call, auto& /*path*/) -> std::optional<absl::Status> {
    if (call == slices::testing::DiskCall::Write) return absl::OkStatus();
    return std::nullopt;
  };
  EXPECT_TRUE(absl::IsInternal(shards.convert_range(shards.ranges.back(), node).status()));
  ASSERT_EQ(node.wait_until_idle(), absl::OkStatus());
  EXPECT_TRUE(node.list_paths(".base").empty());
}

}  // namespace
}  // namespace hivegraph::legacy
