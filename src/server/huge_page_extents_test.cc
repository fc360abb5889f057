#include "server/huge_page_extents.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace hivegraph::server {
namespace {

constexpr size_t page_bytes = 4 * kibibyte;
using storage::huge_page_bytes;

class HugePageExtentsTest : public ::testing::Test {
 protected:
  char* allocate_extent(size_t size_bytes) {
    bool is_zeroed = false;
    is_committed = false;
    return static_cast<char*>(
        hooks->alloc(hooks, nullptr, size_bytes, page_bytes, &is_zeroed, &is_committed, 0));
  }
  void fill_extent(char* address, size_t size_bytes) {
    ASSERT_FALSE(hooks->commit(hooks, address, size_bytes, 0, size_bytes, 0));
    EXPECT_EQ(std::count(address, address + size_bytes, 0), size_bytes);
    std::fill_n(address, size_bytes, 'x');
  }
  bool try_decommit_extent(char* address, size_t size_bytes) {
    return !hooks->decommit(hooks, address, size_bytes, 0, size_bytes, 0);
  }

  static inline std::array<char, page_bytes> outer_bytes;
  HugePageExtents extents{3 * huge_page_bytes,
                          {.alloc = [](extent_hooks_t*, void*, size_t, size_t, bool*, bool*,
                                       unsigned) -> void* { return outer_bytes.data(); }}};
  extent_hooks_t* const hooks = extents.get_hooks();
  bool is_committed = false;
};

TEST_F(HugePageExtentsTest, ExtentsBeyondTheRegionAreLeftToTheOuterHooks) {
  char* const inner = allocate_extent(3 * huge_page_bytes);
  EXPECT_FALSE(is_committed);
  char* const outer = allocate_extent(page_bytes);
  EXPECT_EQ(outer, outer_bytes.data());
  EXPECT_TRUE(is_committed);
  EXPECT_FALSE(try_decommit_extent(outer, page_bytes));
  EXPECT_TRUE(hooks->merge(hooks, inner, page_bytes, outer, page_bytes, true, 0));
  EXPECT_FALSE(hooks->merge(hooks, inner, page_bytes, inner + page_bytes, page_bytes, true, 0));
}

TEST_F(HugePageExtentsTest, OnlyHugePagesThatStayWhollyUnusedAreReleased) {
  char* const start = allocate_extent(3 * huge_page_bytes);
  char* const last_huge_page = start + (2 * huge_page_bytes);
  fill_extent(start, 3 * huge_page_bytes);
  ASSERT_TRUE(try_decommit_extent(start + page_bytes, (3 * huge_page_bytes) - page_bytes));
  extents.release_unused_pages(/*min_round_count=*/2);
  EXPECT_EQ(start[huge_page_bytes], 'x');
  fill_extent(last_huge_page, page_bytes);
  ASSERT_TRUE(try_decommit_extent(last_huge_page, page_bytes));

  extents.release_unused_pages(/*min_round_count=*/2);
  EXPECT_EQ(start[0], 'x');
  EXPECT_EQ(start[page_bytes], 'x');
  EXPECT_EQ(start[huge_page_bytes], 0);
  EXPECT_EQ(last_huge_page[0], 'x');
  extents.release_unused_pages(/*min_round_count=*/2);
  EXPECT_EQ(start[0], 'x');
  EXPECT_EQ(last_huge_page[0], 0);
}

}  // namespace
}  // namespace hivegraph::server
