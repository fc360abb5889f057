// What a forced recovery makes of the rows and the log of a graph shard.
#include "graph/graph_node.h"
#include "graph/layout/link_rows.h"
#include "graph/shard/commands.h"
#include "graph/testing/graph_fixture.h"
#include "kv/persistence/replica_extractor.h"
#include "kv/replica/entry_format.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::graph {
namespace {

using testing::ElementsAre;

// Lists forward links and index entries.
struct RowPrinter final : slices::RowSink {
  bool add_row(std::string_view key, std::string_view /*value*/) override {
    const Section section = Section::from_key(key);
    lines.push_back(fmt::format("{} {}->{}",
                                section.get_kind() == SectionKind::Index ? "index" : "out",
                                invert_vertex_hash(section.get_vertex_hash()),
                                load_suffix(&key[section_key_size_bytes]).neighbor));
    return true;
  }

  std::vector<std::string> lines;
};

class DetachedReplayTest : public testing::Test {
 protected:
  static Section get_section(uint64_t source) {
    return Section(make_edge(source, 0).get_forward_list());
  }

  // Appends an add whose leader has observed that the edge is absent. Its time is its target.
  void append_add(uint64_t source, uint64_t target) {
    ByteBuffer command;
    command.append_value(BeginHeader{.type = test_type,
                                     .edge_count = 1,
                                     .first_sequence = entries_.size() + 1,
                                     .expiry = ClusterTime(5s)});
    command.append_value(BeginEdge{{VertexId{source}, VertexId{target}, target}});
    ByteBuffer body;
    body.append_string(command.view());
    entries_.push_back(
        {{1, entries_.size() + 2},
         raft::EntryKind::Command,
         kv::format_entry_payload({ClusterTime(), kv::PayloadKind::Commands, body.view()})});
  }

  // Returns the packed rows of each part that has any.
  std::vector<std::vector<std::string>> extract_rows(const std::vector<KeyRange>& ranges) {
    GraphNode graph(1, small_options);
    kv::StoreOptions options;
    options.key_spaces[key_space_prefix] = graph.get_state_machine_factory();
    kv::StoredReplica stored{.record = {.name = {ShardId{1}}, .raft = {.entries = entries_}},
                             .rows = slices::create_empty_image(ShardId{1}, Lane{}, shard_range_)};
    stored.record.set_state({{ShardId{1}, shard_range_, 1}}, raft::initial_position);
    kv::RetiredStore store;
    store.add_replica(std::move(stored));
    store.replicas.front().lost_ranges[storage::RowFamily::Packed] = lost_ranges_;
    const kv::ReplicaExtractor extractor(runtime_.get_reactor(0), directory_->get_read_executor(),
                                         options, *directory_, store);
    std::vector<std::vector<std::string>> rows;
    bool is_done = false;
    const auto print_parts = [&](const absl::StatusOr<std::vector<kv::ExtractedPart>>& parts) {
      for (const kv::ExtractedPart& part : parts.value()) {
        EXPECT_EQ(part.state.source_position, entries_.back().position);
        RowPrinter printer;
        EXPECT_TRUE(slices::scan_intact_rows(*directory_,
                                             part.rows.slices[storage::RowFamily::Packed],
                                             part.rows.range, printer)
                        .ok());
        if (!printer.lines.empty()) rows.push_back(printer.lines);
      }
      is_done = true;
    };
    spawn_task(extractor.extract_parts(ranges, &is_lossy_), print_parts);
    EXPECT_TRUE(simulation_.run_until([&] { return is_done; }, 10s));
    return rows;
  }

  const KeyRange shard_range_ = kv::get_key_space_range(key_space_prefix);
  simulation::Simulation simulation_{1};
  simulation::SimulatedRuntime runtime_{simulation_.add_machine("node"), /*reactor_count=*/1};
  std::unique_ptr<slices::SliceDirectory> directory_ =
      slices::SliceDirectory::open(runtime_, {"/slices"}).value();
  std::vector<raft::Entry> entries_;
  slices::KeyRanges lost_ranges_;
  bool is_lossy_ = false;
};

TEST_F(DetachedReplayTest, ContinuesBeyondAWriteOfALostListAndOmitsThatWholeList) {
  append_add(9, 100);
  append_add(1, 2);
  append_add(9, 101);
  const std::string lost_key(get_section(9).get_position_key({50, VertexId{50}}).view());
  lost_ranges_ = {{lost_key, lost_key + '\0'}};
  EXPECT_THAT(extract_rows({shard_range_}), ElementsAre(ElementsAre("out 1->2")));
  EXPECT_TRUE(is_lossy_);
}

TEST_F(DetachedReplayTest, BoundInsideAShortListGivesItAnIndex) {
  append_add(1, 2);
  append_add(1, 3);
  const std::string key(get_section(1).get_position_key({2, VertexId{2}}).view());
  EXPECT_THAT(
      extract_rows({{shard_range_.start, key}, {key, shard_range_.end}}),
      ElementsAre(ElementsAre("index 1->3", "index 1->2", "out 1->3"), ElementsAre("out 1->2")));
  EXPECT_FALSE(is_lossy_);
}

}  // namespace
}  // namespace hivegraph::graph
