// Checks every reply against the history of its edges while shards split at arbitrary positions,
// merge, pause and change leaders, and while requests are duplicated and cluster time jumps.
#include "graph/testing/graph_fixture.h"

namespace hivegraph::graph {
namespace {

constexpr uint64_t vertex_count = 7;
using EdgeTime = std::optional<uint64_t>;  // Nullopt if the edge is absent.

// Each edge has one sequential writer, so its states form a sequence.
struct EdgeHistory {
  std::vector<EdgeTime> states{std::nullopt};  // The last can be of a write in flight.
  size_t observed_index = 0;                   // The latest state that a reply has shown.
  bool is_writing = false;
};

class RandomizedRun : public TestCluster {
 public:
  explicit RandomizedRun(uint64_t seed) : TestCluster(make_options(), seed) {
    for (uint64_t index = 0; index < vertex_count * vertex_count; ++index) {
      histories_[make_edge(index / vertex_count, index % vertex_count)];
    }
    request_filter = [this](const kv::ReceivedRequest& request) {
      // At most once a step, because each loss makes the routers resend many requests.
      if (!simulation.draw_boolean(0.05) || !std::exchange(may_lose_request_, false)) return true;
      // As after a lost connection: the router resends, and the first attempt arrives much later.
      resend_requests(find_shard(request.request.key));
      deliver_later(request, simulation.draw_delay({2ms, 400ms}));
      return false;
    };
  }

  void run_step() {
    may_lose_request_ = true;
    const EdgeId edge = draw_edge();
    const Duration timeout = simulation.draw_delay({1ms, 500ms});
    if (!histories_[edge].is_writing) start_write(edge, simulation.draw_boolean(0.6), timeout);
    start_page_read(edge.get_forward_list());
    start_page_read(draw_edge().get_reverse_list());
    start_edge_read(draw_edge());
    if (simulation.draw_boolean(0.1)) inject_fault();
    simulation.run_for(simulation.draw_delay({0ms, 2ms}));
  }

  void remove_all_edges() {
    for (TestShard* shard : list_shards()) set_paused(*shard, false);
    request_filter = nullptr;
    simulation.run_for(10s);
    for (auto& [edge, history] : histories_) {
      ASSERT_FALSE(history.is_writing);
      start_write(edge, /*is_add=*/false, /*timeout=*/1s);
    }
    simulation.run_for(1s);
  }

  size_t checked_count = 0;

 private:
  static GraphOptions make_options() {
    GraphOptions options = small_options;
    options.max_write_lifetime = 150ms;
    options.stalled_commit_timeout = 30ms;
    options.gap_probe_interval = 2ms;
    options.hot_reads_per_second = 20;
    options.read_sampling_period = 1;
    options.fetches_per_second_per_relay = 40;
    return options;
  }

  static void set_paused(TestShard& shard, bool is_paused) {
    shard.is_paused = is_paused;
    shard.wake_reads();
  }

  EdgeId draw_edge() {
    const uint64_t source = simulation.draw_below(vertex_count);
    return make_edge(source, simulation.draw_below(vertex_count));
  }
  uint64_t draw_time() { return simulation.draw_below(3); }

  void inject_fault() {
    const std::vector<TestShard*> shards = list_shards();
    for (TestShard* shard : shards)
      set_paused(*shard, shard->is_paused && simulation.draw_boolean(0.8));
    TestShard& shard = *shards[simulation.draw_below(shards.size())];
    const uint64_t fault = simulation.draw_below(16);
    if (fault < 6) {
      const EdgeId edge = draw_edge();
      split_shard(get_edge_key(edge, draw_time(), static_cast<SectionKind>(fault % 3)).view());
    } else if (fault < 11) {
      merge_with_next(shard);
    } else if (fault < 13) {
      replace_leader(shard);
    } else if (fault == 13) {
      set_paused(shard, true);
    } else if (fault == 14) {
      evict_keys();
    } else {
      network.cluster_time_offset += simulation.draw_delay({0ms, 400ms});
    }
  }

  void check_observation(const EdgeId& edge, size_t min_index, EdgeTime time_ms) {
    EdgeHistory& history = histories_[edge];
    const auto state = std::find(history.states.begin() + min_index, history.states.end(), time_ms);
    ASSERT_NE(state, history.states.end()) << fmt::format("edge {}->{}", edge.source, edge.target);
    history.observed_index =
        std::max<size_t>(history.observed_index, state - history.states.begin());
    ++checked_count;
  }

  void start_write(const EdgeId& edge, bool is_add, Duration timeout) {
    EdgeHistory& history = histories_[edge];
    const EdgeTime before = history.states.back();
    const uint64_t time_ms = before.value_or(draw_time());
    history.states.push_back(is_add ? EdgeTime(time_ms) : std::nullopt);
    history.is_writing = true;
    const auto on_done = [=, this, &history](const absl::StatusOr<bool>& changed) {
      if (changed.ok()) {
        EXPECT_EQ(*changed, before != history.states.back());
        finish_write(history, history.states.back());
      } else if (absl::IsUnknown(changed.status())) {
        simulation.schedule_after(200ms, [=, this] { resolve_write(edge); });
      } else {
        finish_write(history, before);
      }
    };
    const MonotonicTime deadline = get_deadline(timeout);
    if (is_add) {
      draw_service().add_edge(edge, time_ms, std::string(time_ms, 'p'), deadline, on_done);
    } else {
      draw_service().remove_edge(edge, deadline, on_done);
    }
  }

  void resolve_write(const EdgeId& edge) {
    draw_service().get_edge(
        edge, kv::unlimited_credit, get_deadline(), [=, this](const auto& value) {
          if (!value.ok()) return resolve_write(edge);
          const EdgeTime time_ms = *value ? EdgeTime((*value)->time_ms) : std::nullopt;
          check_observation(edge, histories_[edge].observed_index, time_ms);
          finish_write(histories_[edge], time_ms);
        });
  }

  static void finish_write(EdgeHistory& history, EdgeTime state) {
    const size_t last_index = history.states.size() - 1;
    EXPECT_TRUE(state == history.states.back() || history.observed_index < last_index)
        << "a read observed a write that did not commit";
    history.states.back() = state;
    history.observed_index = last_index;
    history.is_writing = false;
  }

  void start_edge_read(const EdgeId& edge) {
    const size_t min_index = histories_[edge].observed_index;
    draw_service().get_edge(
        edge, kv::unlimited_credit, get_deadline(), [=, this](const auto& value) {
          if (!value.ok()) return;
          if (*value) EXPECT_EQ((*value)->properties, std::string((*value)->time_ms, 'p'));
          check_observation(edge, min_index, *value ? EdgeTime((*value)->time_ms) : std::nullopt);
        });
  }

  void start_page_read(const ListId& list) {
    std::vector<size_t> min_indexes(vertex_count);
    for (uint64_t id = 0; id < vertex_count; ++id) {
      min_indexes[id] = histories_[get_list_edge(list, VertexId{id})].observed_index;
    }
    draw_service().read_page({list}, get_deadline(), [=, this](const absl::StatusOr<Page>& page) {
      if (!page.ok()) return;
      check_page(list, *page, min_indexes);
    });
  }

  void check_page(const ListId& list, const Page& page, const std::vector<size_t>& min_indexes) {
    std::vector<EdgeTime> times(vertex_count);
    for (size_t index = 0; index < page.size(); ++index) {
      times.at(format_as(page.get_link(index).neighbor)) = page.get_link(index).time_ms;
    }
    for (uint64_t id = 0; id < vertex_count; ++id) {
      check_observation(get_list_edge(list, VertexId{id}), min_indexes[id], times[id]);
    }
  }

  std::map<EdgeId, EdgeHistory> histories_;
  bool may_lose_request_ = false;
};

// `--gtest_random_seed=N` selects other seeds.
TEST(RandomizedGraphTest, EveryEdgeIsLinearizableAcrossBothDirections) {
  constexpr uint64_t seed_count = 30;
  const uint64_t first_seed = seed_count * GTEST_FLAG_GET(random_seed);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomizedRun run(seed);
    for (size_t step = 0; step < 1500 && !HasFailure(); ++step) run.run_step();
    run.remove_all_edges();
    EXPECT_GT(run.checked_count, 10'000);
    EXPECT_EQ(run.count_rows(), 0);
  }
}

}  // namespace
}  // namespace hivegraph::graph
