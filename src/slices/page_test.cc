#include "slices/page.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "slices/delta.h"
#include "slices/page_builder.h"
#include "slices/page_table.h"
#include "slices/testing/rows.h"

namespace hivegraph::slices::testing {
namespace {

std::vector<std::string> build_pages(const RowMap& rows) {
  std::vector<std::string> pages;
  PageBuilder builder([&](const BuiltPage& page) { pages.emplace_back(page.bytes); });
  for (const auto& [key, value] : rows) builder.add_row(key, value);
  builder.finish_page();
  return pages;
}

double measure_bytes_per_row(const RowMap& rows) {
  size_t block_count = 0;
  for (const std::string& page : build_pages(rows)) block_count += count_blocks(page.size());
  return static_cast<double>(block_count * block_size_bytes) / static_cast<double>(rows.size());
}

std::string to_hex(std::string_view bytes) { return absl::BytesToHexString(std::string(bytes)); }

TEST(PageTest, PackedPageHasStableBytes) {
  const RowMap rows{{"prefix-00001" + create_suffix(0x1001, 7), ""},
                    {"prefix-00001" + create_suffix(0x1002, 0x305), ""},
                    {"prefix-00003" + create_suffix(0x1000, 5), ""}};
  EXPECT_EQ(to_hex(build_pages(rows).at(0)),
            "0101010203000200"                  // Encoding, widths, row count and group count.
            "00100000000000000500000000000000"  // The bases of the high and the low field.
            "31303030302d78696665727000000000"  // The base of the prefixes.
            "000200020300"                      // Groups.
            "020001000302000000"                // Rows.
            "00000000000000000000000000000000");
}

TEST(PageTest, GeneralPageHasStableBytes) {
  EXPECT_EQ(to_hex(build_pages({{"ka", "1"}, {"kbc", "23"}}).at(0)),
            "02000100020000001b000000"  // Encoding, prefix size, row count and end offset.
            "1500160017001900"          // Offsets.
            "6b613162633233");
}

TEST(PageTest, DeltasAndPageTableHaveStableBytes) {
  ByteBuffer deltas;
  Delta{"a", "", false}.append_to(deltas);
  Delta{"b", "", true}.append_to(deltas);
  Delta{"c", "xy", false}.append_to(deltas);
  EXPECT_EQ(to_hex(deltas.view()), "010061014062018002000000637879");
  PageTableEncoder table;
  table.add_page({"ab", 1, 300, 0x01020304, false});
  table.add_page({"ac", 2, 1, 0x05060708, true});
  EXPECT_EQ(to_hex(table.get_bytes()), "01d8040002616204030201020301016308070605");
}

TEST(PageTest, WidthsFollowRangesOfFields) {
  std::mt19937_64 random(1);
  const auto create_rows = [&](uint64_t low_mask) {
    RowMap rows;
    for (uint64_t index = 0; index < 50'000; ++index) {
      rows[create_prefix(0) +
           create_suffix((uint64_t{1} << 40) + index * 1000, random() & low_mask)];
    }
    return rows;
  };
  EXPECT_LT(measure_bytes_per_row(create_rows(UINT64_MAX)), 11.3);
  EXPECT_LT(measure_bytes_per_row(create_rows(0xffffff)), 6.2);
}

TEST(PageTest, ShortGroupsAreNotDivided) {
  std::mt19937_64 random(2);
  RowMap rows;
  for (uint64_t index = 0; index < 30'000; ++index) {
    rows[create_prefix(index / 10) + create_suffix(random() >> 24, random())];
  }
  for (const std::string& bytes : build_pages(rows)) {
    const PageView page(bytes.data());
    EXPECT_EQ(page.get_row_count(), 10 * page.get_group_count());
  }
}

TEST(PageTest, ValuesOfAnySizeWasteLittleOfTheirBlocks) {
  for (const size_t value_bytes : {100, 1400, 2100, 4100, 9000, 65'536}) {
    RowMap rows;
    for (uint64_t index = 0; index < 400; ++index)
      rows[create_prefix(index)].resize(value_bytes, 'v');
    EXPECT_LT(measure_bytes_per_row(rows), 1.17 * static_cast<double>(value_bytes + 16))
        << value_bytes;
  }
}

TEST(PageTest, FindsAndEmitsEveryRowOfMixedShapes) {
  std::mt19937_64 random(3);
  RowMap rows{{"", "empty key"},
              {std::string(packed_key_size_bytes, '\xff'), ""},
              {std::string(max_key_size_bytes, 'z'), std::string(mebibyte, 'v')}};
  for (uint64_t index = 0; index < 20'000; ++index) {
    std::string key = create_prefix(random() % 300) + create_suffix(random() % 9, -(random() % 99));
    if (index % 500 == 0) key.resize(random() % 5000, 'k');
    rows[key].resize(index % 700 == 0 ? random() % 20'000 : 0, 'v');
  }
  auto expected_row = rows.begin();
  for (const std::string& bytes : build_pages(rows)) {
    const PageView page(bytes.data());
    RowList expected_rows;
    for (uint32_t index = 0; index < page.get_row_count(); ++index) {
      const auto& [key, value] = expected_rows.emplace_back(*expected_row++);
      ASSERT_EQ(page.find_row(key).index, index);
      ASSERT_TRUE(page.find_row(key).is_equal);
      ASSERT_EQ(page.get_value(index), value);
      ASSERT_EQ(page.find_row(key + '\0').index, index + 1);
    }
    RowCollector collector;
    page.emit_rows({}, page.get_end(), KeyOrder::Descending, collector);
    std::ranges::reverse(collector.rows);
    ASSERT_EQ(collector.rows, expected_rows);
  }
  EXPECT_EQ(expected_row, rows.end());
}

TEST(PageTableTest, FindsPageOfAnyKeyAmongSpreadAndClusteredFences) {
  std::mt19937_64 random(4);
  const auto draw_key = [&] {
    std::string key = create_prefix(random() % 2 * (random() % 1000)) + create_suffix(random(), 0);
    key.resize(random() % (key.size() + 1));
    return key;
  };
  for (const size_t draw_count : {0, 1, 2, 5, 3000}) {
    std::set<std::string> fences{""};
    for (size_t index = 0; index < draw_count; ++index) fences.insert(draw_key());
    PageTableEncoder encoder;
    for (const std::string& fence : fences) encoder.add_page({fence, 1, 1});
    const PageTable table(encoder.get_bytes());
    const std::vector<std::string> sorted(fences.begin(), fences.end());
    for (size_t index = 0; index < 5000; ++index) {
      const std::string key = draw_key();
      const std::string end_key = std::max(draw_key(), key + '\0');
      const uint32_t page = table.find_page(key);
      ASSERT_EQ(page, std::ranges::upper_bound(sorted, key) - sorted.begin() - 1);
      ASSERT_EQ(table.find_last_page(page, end_key),
                std::ranges::lower_bound(sorted, end_key) - sorted.begin() - 1);
    }
  }
}

TEST(PageBuilderTest, BuffersLongSharedPrefixOnce) {
  size_t max_row_count = 0;
  PageBuilder builder([&](const BuiltPage& page) {
    max_row_count = std::max<size_t>(max_row_count, page.row_count);
  });
  for (size_t index = 0; index < 10'000; ++index) {
    builder.add_row(std::string(4088, 'k') + std::to_string(10'000'000 + index), "v");
    ASSERT_LT(builder.get_buffered_general_bytes(), 64 * kibibyte);
  }
  EXPECT_GT(max_row_count, 1000);
}

}  // namespace
}  // namespace hivegraph::slices::testing
