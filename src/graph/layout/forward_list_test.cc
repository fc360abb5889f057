#include "graph/layout/forward_list.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>
#include <set>

#include "graph/layout/boundaries.h"
#include "graph/testing/test_storage.h"

namespace hivegraph::graph {
namespace {

const Section links_section(/*vertex_hash=*/42, EdgeType{1}, SectionKind::Forward);
const Section index_section = links_section.get_sibling(SectionKind::Index);

// One forward list over adjacent key ranges, and a plain model of it.
class ModelledList : public TestStorage {
 public:
  explicit ModelledList(size_t max_block_link_count)
      : max_block_link_count_(max_block_link_count) {}

  // Adds `link`, or removes the edge to its neighbor if there is one.
  void toggle_edge(Link link) {
    const auto [entry, is_add] = times_.emplace(link.neighbor, link.time_ms);
    link.time_ms = entry->second;
    if (!is_add) times_.erase(entry);
    visit_parts([&](ForwardList& list) {
      const ForwardRecords records = list.get_local_records(link);
      return !(records.index_entry || records.link) || list.set_presence(link, records, is_add);
    });
  }

  void remove_all_edges() {
    while (!times_.empty()) toggle_edge({.neighbor = times_.begin()->first});
  }

  void split_range(std::string_view key) {
    const auto range = std::find_if(ranges_.begin(), ranges_.end(), [&](const KeyRange& candidate) {
      return candidate.contains(key);
    });
    if (range->start == key) return;
    wait_until([&] { return add_boundary(get_storage(*range), key); });
    ranges_.insert(range + 1, {std::string(key), std::exchange(range->end, key)});
  }

  void merge_ranges(size_t random_index) {
    if (ranges_.size() == 1) return;
    const auto left = ranges_.begin() + random_index % (ranges_.size() - 1);
    wait_until([&] { return remove_boundary(get_storage(*left), left[1]); });
    left->end = left[1].end;
    ranges_.erase(left + 1);
  }

  void check_lookup(VertexId target) {
    std::optional<uint64_t> time_ms;
    visit_parts([&](const ForwardList& list) {
      return !list.get_local_records({0, target}).index_entry || list.find_time(target, time_ms);
    });
    RC_ASSERT(time_ms == (times_.contains(target) ? std::optional(times_[target]) : std::nullopt));
  }

  void check_page(const LinkRange& range, size_t limit) {
    std::vector<Link> expected = get_model_links(range);
    expected.resize(std::min(expected.size(), limit));
    std::vector<Link> actual;
    visit_parts([&](const ForwardList& list) {
      BlockList::Spans spans;
      if (!list.get_links().read_links(range, limit - actual.size(), spans)) return false;
      for (const LinkSpan& span : spans) span.append_reversed(actual);
      return true;
    });
    RC_ASSERT(actual == expected);
  }

  void check_count(Link newest) {
    size_t link_count = 0;
    visit_parts([&](const ForwardList& list) {
      const std::optional<size_t> count = list.get_links().count_links_up_to(newest);
      link_count += count.value_or(0);
      return count.has_value();
    });
    RC_ASSERT(link_count == get_model_links({.newest = newest}).size());
  }

 private:
  ListStorage get_storage(const KeyRange& range) { return {data, range, max_block_link_count_}; }

  void visit_parts(auto visit) {
    for (const KeyRange& range : ranges_) {
      wait_until([&] {
        ForwardList list(get_storage(range), links_section);
        return list.load_headers() && visit(list);
      });
    }
  }

  std::vector<Link> get_model_links(const LinkRange& range) const {
    std::set<Link> links;
    for (const auto& [target, time_ms] : times_) {
      if (range.contains({time_ms, target})) links.insert({time_ms, target});
    }
    return {links.rbegin(), links.rend()};
  }

  size_t max_block_link_count_;
  std::vector<KeyRange> ranges_{kv::get_key_space_range(key_space_prefix)};
  std::map<VertexId, uint64_t> times_;
};

uint64_t generate_below(uint64_t bound) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint64_t>(0, bound));
}

TEST(ForwardListTest, MatchesModelThroughEditsSplitsMergesAndEvictions) {
  EXPECT_TRUE(rc::check([] {
    ModelledList list(4 + generate_below(8));
    const uint64_t neighbor_count = 2 + generate_below(1 + generate_below(100));
    const auto generate_link = [&] {
      return Link{generate_below(6), VertexId{generate_below(neighbor_count)}};
    };
    for (size_t step_count = generate_below(500); step_count > 0; --step_count) {
      const uint64_t action = generate_below(24);
      if (action == 0) list.split_range(links_section.get_position_key(generate_link()).view());
      if (action == 1) list.split_range(index_section.get_position_key(generate_link()).view());
      if (action == 2) list.split_range(links_section.get_start_key());
      if (action >= 3 && action < 7) list.merge_ranges(generate_below(100));
      if (action >= 7) list.toggle_edge(generate_link());
      list.check_lookup(generate_link().neighbor);
      list.check_page({generate_link(), generate_link()}, 1 + generate_below(30));
      list.check_count(generate_link());
      if (generate_below(3) == 0) list.evict_keys();
    }
    list.check_page({}, neighbor_count);
    list.remove_all_edges();
    RC_ASSERT(list.count_rows() == 0U);
  }));
}

TEST(ForwardListTest, StoresSmallListAsOneValue) {
  ModelledList list(256);
  for (uint64_t index = 0; index < 255; ++index) list.toggle_edge({index, VertexId{index}});
  EXPECT_EQ(list.count_rows(), 1);
}

TEST(ForwardListTest, BlockCountFollowsRemainingLinksAfterPurge) {
  constexpr uint64_t link_count = 20'000;
  constexpr size_t block_size = 32;
  for (const auto is_kept : {+[](uint64_t index) { return index < link_count / 10; },
                             +[](uint64_t index) { return index >= link_count / 10 * 9; },
                             +[](uint64_t index) { return index % 10 == 0; }}) {
    ModelledList list(block_size);
    for (uint64_t index = 0; index < link_count; ++index)
      list.toggle_edge({index, VertexId{index}});
    for (uint64_t step = 0; step < link_count; ++step) {
      const uint64_t index = step * 7919 % link_count;
      if (!is_kept(index)) list.toggle_edge({.neighbor = VertexId{index}});
    }
    // The links and the index each fill their blocks to a quarter or more.
    EXPECT_LE(list.count_rows(), 2 * (link_count / 10) / (block_size / 4));
  }
}

}  // namespace
}  // namespace hivegraph::graph
