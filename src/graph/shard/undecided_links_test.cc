#include "graph/shard/undecided_links.h"

#include <gtest/gtest.h>

#include "graph/testing/test_storage.h"

namespace hivegraph::graph {
namespace {

// A list with runs of decided links, undecided adds and undecided removals.
class UndecidedLinksTest : public testing::TestWithParam<uint64_t>, public TestStorage {
 protected:
  static constexpr uint64_t link_count = 2000;
  static constexpr raft::Index max_log_index = 20;

  UndecidedLinksTest() : TestStorage(GetParam()) {
    for (uint64_t time_ms = 0; time_ms < link_count;) {
      const bool is_decided = simulation.draw_boolean(0.3);
      const bool is_stored = is_decided || simulation.draw_boolean(0.8);
      const raft::Index log_index = 1 + simulation.draw_below(max_log_index);
      const uint64_t max_run_length = simulation.draw_boolean(0.2) ? 600 : 4;
      for (uint64_t count = simulation.draw_below(max_run_length); count > 0; --count) {
        const Link link{time_ms++, VertexId{}};
        if (is_stored) store_link(link);
        if (is_decided || !is_stored) reverted_links.push_back(link);
        if (!is_decided) entries.push_back({link, log_index, is_stored});
      }
    }
  }

  void store_link(Link link) {
    storage::MutationBatch batch;
    write_link_row(batch, section, link, /*is_present=*/true);
    apply_batch(batch);
  }

  RevertedPage compute_expected_page(const LinkRange& range, size_t limit, ScanOrder order,
                                     raft::Index read_index) const {
    RevertedPage page;
    std::ranges::copy_if(reverted_links, std::back_inserter(page.links),
                         [&](Link link) { return range.contains(link); });
    if (order == ScanOrder::Descending) std::ranges::reverse(page.links);
    page.has_more = page.links.size() > limit;
    if (page.has_more) page.links.resize(limit);
    for (const UndecidedLinks::Entry& entry : entries) {
      if (entry.log_index > read_index || !range.contains(entry.link)) continue;
      if (page.links.size() < limit || !is_before(page.links.back(), entry.link, order)) {
        return {.is_blocked = true};
      }
      page.has_more = true;
    }
    return page;
  }

  const KeyRange key_range = kv::get_key_space_range(key_space_prefix);
  TestRowReader rows{*this, key_range};
  const Section section{/*vertex_hash=*/42, EdgeType{1}, SectionKind::Forward};
  std::vector<Link> reverted_links;
  std::vector<UndecidedLinks::Entry> entries;
};

TEST_P(UndecidedLinksTest, RevertsPagesLikeAScanOfAllIntents) {
  const UndecidedLinks undecided(entries);
  for (int count = 0; count < 300; ++count) {
    const uint64_t since_ms = simulation.draw_boolean(0.3) ? 0 : simulation.draw_below(link_count);
    const LinkRange range{{since_ms + simulation.draw_below(link_count)}, {since_ms}};
    const size_t limit = 1 + simulation.draw_below(simulation.draw_boolean(0.5) ? 4 : 300);
    const auto order = static_cast<ScanOrder>(simulation.draw_below(2));
    const raft::Index read_index = simulation.draw_below(max_log_index / 4);
    std::optional<RevertedPage> page;
    wait_until([&] {
      page = undecided.revert_page({rows, section}, range, limit, order, read_index);
      return page.has_value();
    });
    const RevertedPage expected = compute_expected_page(range, limit, order, read_index);
    ASSERT_EQ(page->is_blocked, expected.is_blocked);
    ASSERT_EQ(page->links, expected.links);
    ASSERT_EQ(page->has_more, expected.has_more);
    if (count % 50 == 0) evict_keys();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, UndecidedLinksTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace hivegraph::graph
