// Writes that are observed while earlier ones are unapplied, or while their rows load.
#include "graph/layout/link_rows.h"
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t time_ms = 1000;
constexpr uint64_t index_threshold = small_options.min_indexed_link_count;
const ListId list = make_edge(1, 0).get_forward_list();

// The shard of `list` holds no reverse link of its edges.
class WriteObserverTest : public GraphFixture {
 protected:
  WriteObserverTest() {
    const Section section(list);
    split_shard(section.get_sibling(SectionKind::Index).get_start_key());
    split_shard(section.get_sibling(SectionKind::Reverse).get_start_key());
    simulation.run_for(10ms);
  }

  TestShard& get_shard() { return find_shard(Section(list).get_start_key()); }

  void add_edges(uint64_t first_target, uint64_t count) {
    for (uint64_t target = first_target; target < first_target + count; ++target) {
      ASSERT_TRUE(add_edge(make_edge(1, target), time_ms).value());
    }
    simulation.run_for(100ms);
  }

  // Each returns once the leader has proposed the write.
  PendingResult<bool>& start_add(uint64_t target, std::optional<std::string_view> properties = {}) {
    draw_service().add_edge(make_edge(1, target), time_ms, properties, get_deadline(),
                            store_result(results_.emplace_back()));
    simulation.run_for(15ms);
    return results_.back();
  }
  PendingResult<bool>& start_removal(uint64_t target) {
    draw_service().remove_edge(make_edge(1, target), get_deadline(),
                               store_result(results_.emplace_back()));
    simulation.run_for(15ms);
    return results_.back();
  }

  // Returns once the removal has expired with an open intent.
  void expire_removal(uint64_t target) {
    request_filter = [](const auto& request) { return !is_step(request, WriteStep::Commit); };
    draw_service().remove_edge(make_edge(1, target), get_deadline(200ms), [](const auto&) {});
    simulation.run_for(210ms);
  }
  void propose_abort() {
    request_filter = nullptr;
    for (const TestShard* shard : list_shards()) {
      if (shard != &get_shard()) resend_requests(*shard);
    }
    simulation.run_for(100ms);
  }

  void finish_writes() {
    for (TestShard* shard : list_shards()) {
      shard->is_log_paused = false;
      shard->wake_reads();
    }
    for (const PendingResult<bool>& result : results_) EXPECT_TRUE(wait_for_result(result).ok());
    simulation.run_for(100ms);
  }

  // Checks the links, and that the index has an entry for each or else is absent.
  void expect_targets(const std::set<uint64_t>& expected_targets, bool is_indexed) {
    std::array<std::set<uint64_t>, 3> targets;
    for (const auto& [key, value] : packed_rows) {
      const auto kind = static_cast<size_t>(Section::from_key(key).get_kind());
      targets.at(kind).insert(format_as(load_suffix(&key[section_key_size_bytes]).neighbor));
    }
    EXPECT_EQ(targets[static_cast<size_t>(SectionKind::Forward)], expected_targets);
    EXPECT_EQ(targets[static_cast<size_t>(SectionKind::Index)],
              is_indexed ? expected_targets : std::set<uint64_t>());
    for (const uint64_t target : expected_targets) EXPECT_TRUE(get_edge(make_edge(1, target)));
  }

 private:
  std::deque<PendingResult<bool>> results_;
};

TEST_F(WriteObserverTest, ListIsIndexedFromItsThresholdUntilItIsEmpty) {
  add_edges(10, index_threshold - 1);
  expect_targets({10, 11, 12}, /*is_indexed=*/false);
  add_edges(13, 1);
  for (const uint64_t target : {10, 11, 12}) ASSERT_TRUE(remove_edge(make_edge(1, target)).value());
  expect_targets({13}, /*is_indexed=*/true);
  ASSERT_TRUE(remove_edge(make_edge(1, 13)).value());
  add_edges(14, 1);
  expect_targets({14}, /*is_indexed=*/false);
}

TEST_F(WriteObserverTest, IndexIncludesTheWritesThatWereUnappliedWhenItWasObserved) {
  add_edges(10, index_threshold - 1);
  get_shard().is_log_paused = true;
  start_removal(10);
  start_add(20);  // Proposes the index.
  start_add(21);
  start_removal(11);
  finish_writes();
  expect_targets({12, 20, 21}, /*is_indexed=*/true);
}

TEST_F(WriteObserverTest, AddStaysIndexedWhileAnIndexedAddOfItsEmptyListIsUnapplied) {
  add_edges(10, index_threshold);
  for (const uint64_t target : {10, 11, 12}) ASSERT_TRUE(remove_edge(make_edge(1, target)).value());
  simulation.run_for(100ms);
  get_shard().is_log_paused = true;
  start_removal(13);
  start_add(20);
  get_shard().apply_log(/*max_command_count=*/1);
  start_add(21);
  finish_writes();
  expect_targets({20, 21}, /*is_indexed=*/true);
}

TEST_F(WriteObserverTest, SplitIndexesAShortListWithItsUnappliedWrites) {
  add_edges(10, 2);
  get_shard().is_log_paused = true;
  start_removal(10);
  start_add(20);
  split_shard(Section(list).get_start_key());
  finish_writes();
  expect_targets({11, 20}, /*is_indexed=*/true);
}

TEST_F(WriteObserverTest, MergedLinkOfARemovalInProgressIsNoIndexEntry) {
  add_edges(10, 1);
  split_shard(Section(list).get_start_key());
  request_filter = [](const auto& request) { return !is_step(request, WriteStep::Prepare); };
  start_removal(10);
  merge_with_next(find_shard(Section(list).get_sibling(SectionKind::Index).get_start_key()));
  start_add(20);
  request_filter = nullptr;
  resend_requests(get_shard());
  finish_writes();
  expect_targets({20}, /*is_indexed=*/true);
}

TEST_F(WriteObserverTest, IndexIncludesAnUnappliedAbort) {
  add_edges(10, index_threshold - 1);
  expire_removal(10);
  get_shard().is_log_paused = true;
  propose_abort();
  // The rows lack link 10, so these adds would fill the list.
  const std::vector<EdgeRecord> records = {{VertexId{1}, VertexId{20}, time_ms, 0},
                                           {VertexId{1}, VertexId{21}, time_ms, 1}};
  WriteHeader header{.is_add = 1, .type = test_type, .edge_count = 2};
  header.expiry = ClusterTime(simulation.get_elapsed_time() + 5s);
  const std::string payload =
      fmt::format("{}{}{}", view_bytes(header), view_bytes(records[0]), view_bytes(records[1]));
  get_shard().machine->receive_write({.payload = payload, .responder = {{NodeId{1}}}});
  finish_writes();
  expect_targets({10, 11, 12, 20, 21}, /*is_indexed=*/true);
}

TEST_F(WriteObserverTest, AddStaysIndexedWhileAnIndexedAbortOfItsEmptyListIsUnapplied) {
  add_edges(10, index_threshold);
  for (const uint64_t target : {10, 11}) ASSERT_TRUE(remove_edge(make_edge(1, target)).value());
  expire_removal(12);
  get_shard().is_log_paused = true;
  start_removal(13);
  propose_abort();
  const std::string last_key(get_row_key(Section(list), {time_ms, VertexId{13}}).view());
  while (packed_rows.contains(last_key)) get_shard().apply_log(/*max_command_count=*/1);
  ASSERT_FALSE(packed_rows.contains(get_row_key(Section(list), {time_ms, VertexId{12}}).view()));
  start_add(20);
  finish_writes();
  expect_targets({12, 20}, /*is_indexed=*/true);
}

TEST_F(WriteObserverTest, WritesOfOneEdgeThatShareAnObservationChangeItOnce) {
  get_shard().is_log_paused = true;
  const std::array results{&start_add(10), &start_add(10), &start_add(10)};
  finish_writes();
  EXPECT_EQ(std::ranges::count_if(results, [](auto* result) { return result->value().value(); }),
            1);
  expect_targets({10}, /*is_indexed=*/false);
}

TEST_F(WriteObserverTest, RemovalDeletesPropertiesThatWereUnappliedWhenItWasObserved) {
  add_edges(10, 1);
  get_shard().is_log_paused = true;
  start_add(10, "value");
  start_removal(10);
  finish_writes();
  EXPECT_EQ(count_rows(), 0);
}

// Many concurrent writes of a few short lists, which keep gaining and losing their indexes while
// their commands apply late, abort, and cross splits and merges.
TEST(RandomizedObservationTest, EveryCopyOfEveryEdgeAgreesAfterEachBurst) {
  constexpr uint64_t source_count = 2;
  constexpr uint64_t target_count = 6;
  GraphOptions options = small_options;
  options.max_write_lifetime = 40ms;
  const uint64_t first_seed = uint64_t{20} * GTEST_FLAG_GET(random_seed);
  for (uint64_t seed = first_seed; seed < first_seed + 20; ++seed) {
    TestCluster cluster(options, seed);
    simulation::Simulation& random = cluster.simulation;
    const auto draw_edge = [&] {
      const uint64_t source = random.draw_below(source_count);
      return make_edge(source, 100 + random.draw_below(target_count));
    };
    for (int burst_index = 0; burst_index < 150; ++burst_index) {
      const double add_share = random.draw_boolean(0.5) ? 0.2 : 0.8;
      const double loss_share = random.draw_boolean(0.5) ? 0 : 0.3;
      cluster.request_filter = [&](const kv::ReceivedRequest& received) {
        if (!is_step(received, WriteStep::Commit) || !random.draw_boolean(loss_share)) return true;
        cluster.deliver_later(received, 45ms);
        return false;
      };
      for (int step = 0; step < 40; ++step) {
        GraphService& service = cluster.draw_service();
        const EdgeId edge = draw_edge();
        if (random.draw_boolean(add_share)) {
          service.add_edge(edge, random.draw_below(3), {}, cluster.get_deadline(200ms),
                           [](auto&&) {});
        } else {
          service.remove_edge(edge, cluster.get_deadline(200ms), [](auto&&) {});
        }
        const auto kind = static_cast<SectionKind>(random.draw_below(2));
        const Key key = get_edge_key(draw_edge(), /*time_ms=*/1, kind);
        if (random.draw_boolean(0.01)) cluster.split_shard(key.view());
        if (random.draw_boolean(0.1)) cluster.merge_with_next(cluster.find_shard(key.view()));
        if (random.draw_boolean(0.05)) cluster.evict_keys();
        for (TestShard* shard : cluster.list_shards()) {
          shard->is_log_paused = true;
          shard->apply_log(/*max_command_count=*/random.draw_below(5));
        }
        random.run_for(random.draw_delay({0ms, 4ms}));
      }
      cluster.request_filter = nullptr;
      for (TestShard* shard : cluster.list_shards()) {
        shard->is_log_paused = false;
        shard->wake_reads();
      }
      random.run_for(1s);

      // By source and section kind.
      std::map<VertexId, std::array<std::set<Link>, 3>> copies;
      for (const auto& [key, value] : cluster.packed_rows) {
        const Section section = Section::from_key(key);
        const std::string row = key.substr(section_key_size_bytes) + value;
        Link link = value.empty() ? load_suffix(row.data()) : load_index_entry(row.data());
        VertexId source = invert_vertex_hash(section.get_vertex_hash());
        if (section.get_kind() == SectionKind::Reverse) std::swap(source, link.neighbor);
        copies[source].at(static_cast<size_t>(section.get_kind())).insert(link);
      }
      for (const auto& [source, links] : copies) {
        SCOPED_TRACE(fmt::format("seed={} burst_index={} source={}", seed, burst_index, source));
        const auto& [index, forward, reverse] = links;
        const Section section({test_type, Direction::Out, source});
        const KeyRange& range = cluster.find_shard(section.get_start_key()).route.descriptor.range;
        ASSERT_EQ(forward, reverse);
        if (!index.empty() || !is_list_undivided(range, section)) ASSERT_EQ(index, forward);
      }
    }
  }
}

// No row stays cached for long, so the request is proposed in several parts.
TEST_F(WriteObserverTest, BulkAddCompletesWithATinyCacheAndCountsEachEdgeOnce) {
  constexpr uint64_t edge_count = 6000;
  while (list_shards().size() > 1) merge_with_next(*list_shards().front());
  std::vector<BulkEdge> edges;
  for (uint64_t index = 0; index < edge_count; ++index) {
    edges.push_back({VertexId{index}, VertexId{index + 1}, time_ms});
    if (index % 3 == 0) ASSERT_TRUE(add_edge(make_edge(index, index + 1), time_ms).value());
  }
  PendingResult<uint64_t> added_count;
  draw_service().add_edges(test_type, edges, get_deadline(), store_result(added_count));
  while (!added_count) {
    evict_keys();
    simulation.run_for(5ms);
  }
  EXPECT_EQ(added_count->value(), edge_count / 3 * 2);
  EXPECT_EQ(count_rows(), 2 * edge_count);
}

}  // namespace
}  // namespace hivegraph::graph
