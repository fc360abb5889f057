#include <set>

#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

bool is_page_request(const kv::ReceivedRequest& received) {
  if (received.kind != kv::RequestKind::Read) return false;
  const auto kind = load_value<ReadKind>(received.request.payload.data());
  return kind == ReadKind::Page || kind == ReadKind::AscendingPage;
}

class HubTest : public GraphFixture, public testing::WithParamInterface<Direction> {
 protected:
  static constexpr size_t link_count = 200;

  // Ten links share each time.
  void SetUp() override {
    for (uint64_t index = link_count; index > 0; --index)
      links.push_back({index / 10, VertexId{index}});
    for (size_t end = link_count; end > 0; end -= 40) {
      ASSERT_EQ(add_links(std::span(links).subspan(end - 40, 40)), 40);
      do simulation.run_for(300ms);
      while (apply_requested_splits());
    }
  }

  uint64_t add_links(std::span<const Link> added) {
    std::vector<BulkEdge> edges;
    for (const Link link : added) {
      const EdgeId edge = get_list_edge(hub, link.neighbor);
      edges.push_back({edge.source, edge.target, link.time_ms});
    }
    return call_service<uint64_t>(&GraphService::add_edges, test_type, edges).value();
  }

  void remove_newest_links(size_t count) {
    for (; count > 0; --count, links.erase(links.begin())) {
      ASSERT_TRUE(remove_edge(get_list_edge(hub, links.front().neighbor)).value());
    }
  }

  std::vector<SubPartition> locate_hub() {
    return call_service<std::vector<SubPartition>>(&GraphService::locate_list, hub).value();
  }

  // Returns the first link of a first page that is read through one fixed node.
  Link read_first_link(ScanOrder order) {
    PendingResult<Link> link;
    get_service(0).read_page(
        {.list = hub, .limit = 1, .order = order}, get_deadline(),
        [&](const absl::StatusOr<Page>& page) { link = page.value().get_link(0); });
    return wait_for_result(link).value();
  }

  Link read_newest_link() { return read_first_link(ScanOrder::Descending); }
  Link read_oldest_link() { return read_first_link(ScanOrder::Ascending); }

  size_t count_page_requests(ScanOrder order) {
    simulation.run_for(100ms);
    size_t page_request_count = 0;
    request_filter = [&](const kv::ReceivedRequest& received) {
      page_request_count += static_cast<size_t>(is_page_request(received));
      return true;
    };
    EXPECT_EQ(read_first_link(order), order == ScanOrder::Ascending ? links.back() : links.front());
    request_filter = nullptr;
    return page_request_count;
  }

  // Like create_gap(), at the oldest end of the list.
  Link create_ascending_gap() {
    const Link removed = links[link_count / 2];
    for (; links.size() > link_count / 4; links.pop_back()) {
      EXPECT_TRUE(remove_edge(get_list_edge(hub, links.back().neighbor)).value());
    }
    for (int round = 0; round < 2; ++round) {
      simulation.run_for(500ms);
      EXPECT_EQ(read_oldest_link(), links.back());
    }
    return removed;
  }

  // Empties most sub-partitions, waits until they are sealed, and returns a link of one of them.
  Link create_gap() {
    const Link removed = links[link_count / 2];
    remove_newest_links(link_count * 3 / 4);
    for (int round = 0; round < 2; ++round) {
      simulation.run_for(500ms);
      EXPECT_EQ(read_newest_link(), links.front());
    }
    return removed;
  }

  TestShard& find_part(Link link) { return find_shard(Section(hub).get_position_key(link).view()); }

  const ListId hub{test_type, GetParam(), VertexId{1000}};
  std::vector<Link> links;  // Newest first.
};

INSTANTIATE_TEST_SUITE_P(Directions, HubTest, testing::Values(Direction::Out, Direction::In));

TEST_P(HubTest, SplitsIntoBoundedSubPartitions) {
  uint64_t total_count = 0;
  for (const SubPartition& part : locate_hub()) {
    EXPECT_LE(part.link_count, small_options.split_link_count);
    EXPECT_THAT(part.replicas, testing::ElementsAre(part.leader));
    total_count += part.link_count;
  }
  EXPECT_EQ(total_count, link_count);
  EXPECT_EQ(get_degree(hub), link_count);
}

TEST_P(HubTest, PagesAcrossSubPartitionsWithAnyLimit) {
  for (const uint32_t limit : {1, 3, 20, 199, 200, 10'000}) {
    evict_keys();
    EXPECT_EQ(scan_list(hub, limit), links);
  }
  std::erase_if(links, [](Link link) { return link.time_ms < 3 || link.time_ms > 11; });
  EXPECT_EQ(scan_list(hub, 7, LinkRange::from_times(3, 11)), links);
}

TEST_P(HubTest, ContinuedLongPageLoadsNextPage) {
  constexpr uint32_t short_link_count = small_options.min_indexed_link_count;
  const auto count_loads_of_page = [&](size_t first_index, uint32_t limit) {
    const uint64_t initial_count = TestStorage::load_count;
    visit_result([&](const absl::StatusOr<Page>& page) { EXPECT_EQ(page.value().size(), limit); },
                 &GraphService::read_page,
                 PageRequest{.list = hub, .range = {.newest = links[first_index]}, .limit = limit});
    simulation.run_for(100ms);
    return TestStorage::load_count - initial_count;
  };
  evict_keys();
  EXPECT_GT(count_loads_of_page(0, short_link_count + 1), 0);
  EXPECT_EQ(count_loads_of_page(short_link_count + 1, short_link_count), 0);
}

TEST_P(HubTest, AscendingScanIsReverseOfDescendingScan) {
  create_gap();
  std::ranges::reverse(links);
  for (const uint32_t limit : {1, 3, 49, 50, 10'000}) {
    evict_keys();
    EXPECT_EQ(scan_list(hub, limit, LinkRange{}, ScanOrder::Ascending), links);
  }
}

TEST_P(HubTest, CountsDividesAndScansTimeWindows) {
  for (const auto& [since_ms, until_ms] : {std::pair(0, 99), {3, 17}, {5, 5}, {9, 8}, {50, 60}}) {
    const LinkRange window = LinkRange::from_times(since_ms, until_ms);
    std::vector<Link> expected(links.rbegin(), links.rend());
    std::erase_if(expected, [&](Link link) { return !window.contains(link); });
    evict_keys();
    EXPECT_EQ(call_service<uint64_t>(&GraphService::count_links, hub, window).value(),
              expected.size());
    const auto ranges =
        call_service<std::vector<LinkRange>>(&GraphService::get_scan_ranges, hub, window, 5);
    std::vector<Link> scanned;
    for (const LinkRange& range : ranges.value()) {
      const std::vector<Link> part = scan_list(hub, 7, range, ScanOrder::Ascending);
      EXPECT_LE(part.size(), expected.size() / 5 + small_options.min_indexed_link_count);
      scanned.insert(scanned.begin(), part.begin(), part.end());
    }
    EXPECT_EQ(scanned, expected);
  }
}

TEST_P(HubTest, ChecksNeighborsInOrder) {
  const std::vector neighbors{VertexId{0}, VertexId{1}, VertexId{201}, VertexId{200}, VertexId{1}};
  const auto check_result = [](const auto& result) {
    EXPECT_THAT(std::vector(result.value().begin(), result->end()),
                testing::ElementsAre(0, 1, 0, 1, 1));
  };
  visit_result(check_result, &GraphService::check_edges, hub, neighbors);
}

TEST_P(HubTest, BulkAddKeepsFirstOfDuplicates) {
  const std::vector<Link> added{{90, VertexId{500}}, {91, VertexId{500}}, {92, VertexId{1}}};
  EXPECT_EQ(add_links(added), 1);
  links.insert(links.begin(), added.front());
  EXPECT_EQ(scan_list(hub), links);
}

TEST_P(HubTest, ScanRangesTileListWithSimilarSizes) {
  for (const uint32_t range_count : {1, 5, 1024}) {
    const auto ranges = call_service<std::vector<LinkRange>>(&GraphService::get_scan_ranges, hub,
                                                             LinkRange{}, range_count)
                            .value();
    EXPECT_LE(ranges.size(), range_count);
    std::vector<Link> scanned;
    for (const LinkRange& range : ranges) {
      const std::vector<Link> part = scan_list(hub, 100, range);
      EXPECT_LE(part.size(), link_count / range_count + small_options.min_indexed_link_count);
      scanned.insert(scanned.end(), part.begin(), part.end());
    }
    EXPECT_EQ(scanned, links);
  }
}

TEST_P(HubTest, PageWithPropertiesStopsAtSizeLimitAndContinues) {
  const auto make_properties = [](Link link) {
    return std::string(max_properties_size_bytes, static_cast<char>(link.neighbor));
  };
  links.resize(70);
  for (const Link link : links) {
    ASSERT_FALSE(add_edge(get_list_edge(hub, link.neighbor), 0, make_properties(link)).value());
  }
  const auto check_page = [&](const absl::StatusOr<Page>& page) {
    ASSERT_EQ(page.value().size(), max_page_properties_size_bytes / max_properties_size_bytes);
    for (size_t index = 0; index < page->size(); ++index) {
      EXPECT_EQ(page->get_link(index), links[index]);
      EXPECT_TRUE(page->properties[index] == make_properties(links[index]));
    }
    EXPECT_EQ(page->remaining_range, LinkRange{.newest = links[page->size()]});
  };
  visit_result(check_page, &GraphService::read_page, PageRequest{hub, {}, 100, true});
}

TEST_P(HubTest, PagesAcrossEmptyPartsWhichThenMerge) {
  remove_newest_links(link_count - 3);
  EXPECT_EQ(scan_list(hub, 2), links);
  const auto can_merge = [](const TestShard* shard) {
    return shard->machine->get_merge_limit_bytes(1) > 0;
  };
  while (list_shards().size() > 1 && can_merge(list_shards()[0]) && can_merge(list_shards()[1])) {
    merge_with_next(*list_shards()[0]);
  }
  EXPECT_EQ(locate_hub().size(), 1);
  EXPECT_EQ(scan_list(hub, 2), links);
}

TEST_P(HubTest, RepeatedFirstPageReadsEmptyPartsInOneRound) {
  remove_newest_links(link_count / 2);
  size_t page_count = 0;
  const auto read_first_page = [&] {
    get_service(0).read_page({hub, {}, 1}, get_deadline(), [&](const absl::StatusOr<Page>& page) {
      EXPECT_EQ(page.value().get_link(0), links.front());
      ++page_count;
    });
  };
  read_first_page();
  wait_until([&] { return page_count == 1; });

  TestShard& first = find_shard(Section(hub).get_start_key());
  const TestShard& last = find_shard(Section(hub).get_position_key(links.front()).view());
  bool has_read_last_part = false;
  request_filter = [&](const kv::ReceivedRequest& request) {
    has_read_last_part |= request.shard == last.route.descriptor.id;
    return true;
  };
  first.is_paused = true;
  read_first_page();
  simulation.run_for(100ms);
  EXPECT_TRUE(has_read_last_part);
  EXPECT_EQ(page_count, 1) << "the page must wait for the empty part";
  first.is_paused = false;
  first.wake_reads();
  wait_until([&] { return page_count == 2; });
}

TEST_P(HubTest, PageHoldsNeighborOnceAndIsFullWhenItsEdgeMovesBetweenParts) {
  constexpr uint32_t limit = link_count - 5;
  const auto expect_distinct_neighbors = [&](bool with_properties, auto change_list) {
    PendingResult<std::set<VertexId>> neighbors;
    get_service(0).read_page({hub, {}, limit, with_properties}, get_deadline(),
                             [&](const absl::StatusOr<Page>& page) {
                               EXPECT_EQ(page.value().size(), limit);
                               neighbors = std::set<VertexId>();
                               for (size_t index = 0; index < page->size(); ++index) {
                                 (*neighbors)->insert(page->get_link(index).neighbor);
                               }
                             });
    change_list();
    EXPECT_EQ(wait_for_result(neighbors).value().size(), limit);
  };
  // The page reads the sub-partition of `link` only after its edge has moved there.
  const auto move_edge = [&](Link link) {
    request_filter = [this, shard = find_part(link).route.descriptor.id](const auto& received) {
      if (received.shard != shard || !is_page_request(received)) return true;
      deliver_later(received, 500ms);
      return false;
    };
    simulation.run_for(200ms);
    EXPECT_TRUE(remove_edge(get_list_edge(hub, link.neighbor)).value());
    EXPECT_TRUE(add_edge(get_list_edge(hub, link.neighbor), link.time_ms).value());
    request_filter = nullptr;
  };
  expect_distinct_neighbors(false, [] {});  // Later first pages read the parts in parallel.
  expect_distinct_neighbors(false, [&] { move_edge({100, VertexId{50}}); });
  expect_distinct_neighbors(true, [&] { move_edge({2, VertexId{190}}); });
}

TEST_P(HubTest, FirstPageSkipsEmptyParts) {
  create_gap();
  EXPECT_EQ(count_page_requests(ScanOrder::Descending), 2);
}

TEST_P(HubTest, OldestPageSkipsEmptyParts) {
  create_ascending_gap();
  EXPECT_EQ(count_page_requests(ScanOrder::Ascending), 2);
}

TEST_P(HubTest, OldestPageReturnsLinkAddedToSealedPartAfterSplitMergeAndFailover) {
  const Link link = create_ascending_gap();
  split_shard(Section(hub).get_position_key(link).view());
  merge_with_next(find_part(link));
  replace_leader(find_part(link));
  ASSERT_TRUE(add_edge(get_list_edge(hub, link.neighbor), link.time_ms).value());
  EXPECT_EQ(read_oldest_link(), link);
}

// The shard of the index writes a forward link in its own range without a Prepare.
TEST_P(HubTest, OldestPageReturnsLinkAddedToSealedPartThatHasMergedWithTheIndex) {
  const Link link = create_ascending_gap();
  const Key index_key(Section(hub).get_sibling(SectionKind::Index).get_start_key());
  while (&find_shard(index_key.view()) != &find_part(link)) {
    merge_with_next(find_shard(index_key.view()));
  }
  ASSERT_TRUE(add_edge(get_list_edge(hub, link.neighbor), link.time_ms).value());
  EXPECT_EQ(read_oldest_link(), link);
  EXPECT_EQ(scan_list(hub).back(), link);
  EXPECT_EQ(get_degree(hub), links.size() + 1);
}

TEST_P(HubTest, PagesReturnLinkAddedToRepairedPartThatHasLostItsSeals) {
  const Link link = links[link_count / 2];
  const std::string unsealed_state(find_part(link).machine->save_state());
  create_ascending_gap();
  EXPECT_EQ(scan_list(hub).size(), links.size());
  simulation.run_for(500ms);
  replace_leader(find_part(link), unsealed_state);
  report_loss(find_part(link));

  // Like `verify --repair`, reads the losses of every shard before it ends any.
  std::vector<Loss> losses;
  for (const TestShard* shard : list_shards()) {
    const std::string& key = shard->route.descriptor.range.start;
    const LossPage page = call_service<LossPage>(&GraphService::read_losses, key).value();
    losses.insert(losses.end(), page.losses.begin(), page.losses.end());
  }
  ASSERT_EQ(losses.size(), 1);
  visit_result([](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); },
               &GraphService::end_repair, losses[0].range.start, losses[0].id);

  ASSERT_TRUE(add_edge(get_list_edge(hub, link.neighbor), link.time_ms).value());
  EXPECT_EQ(read_oldest_link(), link);
  EXPECT_EQ(scan_list(hub).back(), link);
}

TEST_P(HubTest, AddToPartInTheGapsOfBothOrdersEndsBoth) {
  const Link link = create_ascending_gap();
  const Link last_link = links.back();
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(scan_list(hub).size(), links.size());
    simulation.run_for(500ms);
  }
  ASSERT_TRUE(add_edge(get_list_edge(hub, link.neighbor), link.time_ms).value());
  EXPECT_EQ(read_oldest_link(), link);
  EXPECT_EQ(scan_list(hub).size(), links.size() + 1);
  ASSERT_TRUE(remove_edge(get_list_edge(hub, link.neighbor)).value());
  EXPECT_EQ(read_oldest_link(), last_link);
}

TEST_P(HubTest, PageReturnsLinkAddedToSealedPartAfterSplitMergeAndFailover) {
  const Link link = create_gap();
  split_shard(Section(hub).get_position_key(link).view());
  merge_with_next(find_part(link));
  replace_leader(find_part(link));
  ASSERT_TRUE(add_edge(get_list_edge(hub, link.neighbor), link.time_ms).value());
  EXPECT_EQ(read_newest_link(), link);
}

TEST_P(HubTest, AddToSealedPartWaitsForHolder) {
  const Link link = create_gap();
  TestShard& holder = find_part(max_link);
  holder.is_paused = true;
  PendingResult<bool> is_added;
  get_service(0).add_edge(get_list_edge(hub, link.neighbor), link.time_ms, {}, get_deadline(),
                          store_result(is_added));
  simulation.run_for(1s);
  EXPECT_FALSE(is_added.has_value());
  replace_leader(holder);
  EXPECT_TRUE(wait_for_result(is_added).value());
  EXPECT_EQ(read_newest_link(), link);
}

TEST_P(HubTest, AddToSealedPartAcceptsSlowRevocation) {
  const Link link = create_gap();
  request_filter = [this](const kv::ReceivedRequest& received) {
    if (received.kind != kv::RequestKind::Read) return true;
    deliver_later(received, small_options.stalled_commit_timeout);
    return false;
  };
  EXPECT_EQ(add_edge(get_list_edge(hub, link.neighbor), link.time_ms).status(), absl::OkStatus());
  request_filter = nullptr;
  EXPECT_EQ(read_newest_link(), link);
}

TEST_P(HubTest, FullSubPartitionsDoNotMerge) {
  const Key key = Section(hub).get_position_key(links[link_count / 2]);
  EXPECT_EQ(find_shard(key.view()).machine->get_merge_limit_bytes(mebibyte), 0);
}

TEST_P(HubTest, SplitPolicyCutsOnlyLargeLists) {
  const auto choose_split_key = [&](const Key& key) {
    return find_shard(key.view()).machine->choose_split_key(key.view());
  };
  const Key hub_key = Section(hub).get_position_key(links[link_count / 2]);
  EXPECT_EQ(choose_split_key(hub_key), hub_key.view());
  ASSERT_TRUE(add_edge(make_edge(2000, 2001), 1).value());
  const Key small_key = get_edge_key(make_edge(2000, 2001), 1, SectionKind::Forward);
  EXPECT_EQ(choose_split_key(small_key),
            Section::from_key(small_key.view()).get_sibling(SectionKind::Index).get_start_key());
}

TEST_P(HubTest, DegreeCountsNoLinkTwiceWhenPartsMergeDuringRead) {
  TestShard& first = find_shard(Section(hub).get_start_key());
  find_shard(first.route.descriptor.range.end).is_paused = true;
  PendingResult<uint64_t> degree;
  get_service(0).get_degree(hub, get_deadline(), store_result(degree));
  simulation.run_for(50ms);
  merge_with_next(first);
  EXPECT_EQ(wait_for_result(degree).value(), link_count);
}

TEST_P(HubTest, ReusesDegreeForLimitedTime) {
  size_t request_count = 0;
  request_filter = [&](const kv::ReceivedRequest&) { return ++request_count > 0; };
  const auto read_degree = [&] {
    PendingResult<uint64_t> degree;
    get_service(0).get_degree(hub, get_deadline(), store_result(degree));
    return wait_for_result(degree).value();
  };
  EXPECT_EQ(read_degree(), link_count);
  request_count = 0;
  EXPECT_EQ(read_degree(), link_count);
  EXPECT_EQ(request_count, 0);
  remove_newest_links(1);
  simulation.run_for(small_options.degree_reuse_duration);
  EXPECT_EQ(read_degree(), link_count - 1);
}

TEST_P(HubTest, ListsEachVertexOnceAlthoughNewestPartIsEmpty) {
  remove_newest_links(30);
  for (const Direction direction : {Direction::Out, Direction::In}) {
    std::multiset<VertexId> listed;
    for (uint32_t partition_index = 0; partition_index < 3; ++partition_index) {
      VertexPageRequest request{test_type, direction, 0, 9, partition_index, 3};
      do {
        const auto page = call_service<VertexPage>(&GraphService::list_vertices, request).value();
        listed.insert(page.vertices.begin(), page.vertices.end());
        request.cursor = page.next_cursor;
      } while (request.cursor != 0);
    }
    std::multiset<VertexId> neighbors;
    for (const Link link : links) neighbors.insert(link.neighbor);
    EXPECT_EQ(listed, direction == hub.direction ? std::multiset{hub.vertex} : neighbors);
  }
}

}  // namespace
}  // namespace hivegraph::graph
