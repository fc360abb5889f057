#include "legacy/row_converter.h"

#include <gmock/gmock.h>

#include "graph/layout/link_rows.h"
#include "legacy/testing/memory_engine.h"
#include "slices/testing/test_node.h"

namespace hivegraph::legacy {
namespace {

using graph::Link;
using graph::Section;
using graph::SectionKind;
using testing::ElementsAre;

class RowConverterTest : public testing::Test {
 protected:
  RowConverterTest() { EXPECT_EQ(node_.start_node(), absl::OkStatus()); }

  // Stores a list with the links 1 to 9, in two older blocks and its header.
  void write_list(const Section& section) {
    const bool is_index = section.get_kind() == SectionKind::Index;
    std::string header(view_bytes(std::array<uint32_t, 2>{/*link_count=*/9, /*directory_size=*/2}));
    std::string block;
    for (uint64_t number = 1; number <= 9; ++number) {
      const Link link{number, graph::VertexId{number}};
      std::array<char, graph::link_size_bytes> bytes{};
      store_link(bytes.data(), link);
      block += view_bytes(bytes);
      expected_rows_[std::string(get_row_key(section, link).view())] =
          view_bytes(number).substr(0, is_index ? graph::index_value_size_bytes : 0);
      if (number != 3 && number != 6) continue;
      header.append(view_bytes(bytes)).append(view_bytes(uint16_t{3}));
      engine_.values[std::string(section.get_position_key(link).view())] = std::exchange(block, "");
    }
    engine_.values[std::string(section.get_start_key())] = header + block;
  }

  absl::StatusOr<ConvertedRows> convert_shard(const std::vector<KeyRange>& damaged_ranges = {}) {
    return convert_rows({engine_, {}, damaged_ranges}, {"g", "h"}, *node_.directory, {});
  }

  RowMap read_rows(const ConvertedRows& converted) {
    RowMap rows;
    EXPECT_EQ(read_image_rows(*node_.directory, converted.image, rows).empty(),
              !converted.image.is_damaged);
    return rows;
  }

  slices::testing::TestNode node_{1};
  MemoryEngine engine_;
  RowMap expected_rows_;
};

TEST_F(RowConverterTest, KeepsLinksAndPropertiesButNoTombstoneOrAddRecord) {
  const graph::EdgeId edge{graph::EdgeType{7}, graph::VertexId{1}, graph::VertexId{5}};
  const Section section(edge.get_forward_list());
  for (const SectionKind kind : {SectionKind::Index, SectionKind::Forward, SectionKind::Reverse}) {
    write_list(section.get_sibling(kind));
  }
  const std::string properties_key(get_properties_key(edge).view());
  expected_rows_[properties_key] = engine_.values[properties_key] = "properties";
  const graph::EdgeId other_edge{graph::EdgeType{8}, edge.source, edge.target};
  engine_.values[std::string(get_tombstone_key(other_edge).view())] = "1";
  const graph::Key link_key = get_edge_key(other_edge, 1, SectionKind::Reverse);
  engine_.values[std::string(graph::get_add_record_key(link_key.view()).view())] = "1";

  const ConvertedRows converted = convert_shard().value();
  EXPECT_EQ(read_rows(converted), expected_rows_);
  EXPECT_THAT(converted.property_types.types, ElementsAre(edge.type));
}

TEST_F(RowConverterTest, ListThatLacksAnyOneOfItsValuesIsDamaged) {
  for (const uint64_t hash : {1, 2}) write_list(Section(hash, {}, SectionKind::Reverse));
  for (auto& [key, value] : engine_.values) {
    const std::string intact_value = value;
    for (const std::string& damaged_value : {std::string(), value.substr(1), value + value}) {
      value = damaged_value;
      EXPECT_TRUE(convert_shard().value().image.is_damaged);
    }
    value = intact_value;
  }
  EXPECT_EQ(read_rows(convert_shard().value()), expected_rows_);
}

TEST_F(RowConverterTest, DamagedBlockCostsItsListAndTheIndexOfThatList) {
  write_list(Section(1, {}, SectionKind::Forward));
  write_list(Section(2, {}, SectionKind::Reverse));
  const RowMap intact_rows = expected_rows_;
  const Section section(2, {}, SectionKind::Forward);
  write_list(section);
  write_list(section.get_sibling(SectionKind::Index));
  const std::string key(section.get_position_key({3, graph::VertexId{3}}).view());

  const ConvertedRows converted = convert_shard({{key, key + '\0'}}).value();
  EXPECT_TRUE(converted.image.is_damaged);
  EXPECT_EQ(read_rows(converted), intact_rows);
}

TEST_F(RowConverterTest, DetectsLostWriteOfNewFileAndKeepsNoFile) {
  write_list(Section(1, {}, SectionKind::Forward));
  node_.file_system.intercept = [](auto call, auto& /*path*/) -> std::optional<absl::Status> {
    if (call == slices::testing::DiskCall::Write) return absl::OkStatus();
    return std::nullopt;
  };
  EXPECT_TRUE(absl::IsInternal(convert_shard().status()));
  ASSERT_EQ(node_.wait_until_idle(), absl::OkStatus());
  EXPECT_TRUE(node_.list_paths(".base").empty());
}

}  // namespace
}  // namespace hivegraph::legacy
