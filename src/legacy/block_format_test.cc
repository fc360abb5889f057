#include "legacy/block_format.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "base/codec.h"
#include "graph/layout/link_rows.h"
#include "kv/replica/row_adapter.h"
#include "legacy/block_list.h"
#include "legacy/testing/cache_fixture.h"

namespace hivegraph::graph::legacy {
namespace {

const Section links_section(/*vertex_hash=*/42, EdgeType{1}, SectionKind::Forward);
const Section index_section = links_section.get_sibling(SectionKind::Index);

// Each command is a MutationBatch.
class BatchStateMachine final : public kv::StateMachine {
 public:
  void apply_command(std::string_view command, const kv::Responder* /*responder*/,
                     storage::MutationBatch& batch) override {
    storage::MutationBatch(command).visit_mutations(
        [&](const storage::Mutation& mutation) { batch.add_mutation(mutation); });
  }
  absl::Cord save_state() override { return {}; }
  void load_state(std::string_view /*state*/) override {}
  void split(std::string_view /*key*/, StateMachine& /*right*/) override {}
  void merge(StateMachine& /*right*/) override {}
  kv::Progress execute_read(const kv::Request& /*request*/) override { return kv::Progress::Done; }
  void receive_write(const kv::Request& /*request*/) override {}
};

// Adjacent shards in one cache, and the same rows in a TestStorage.
class ModelledShards : public CacheFixture {
 public:
  explicit ModelledShards(size_t max_block_link_count) {
    options_.packed_row_formats[key_space_prefix] = create_block_format(max_block_link_count);
    states.emplace_back().descriptor.range = kv::get_key_space_range(key_space_prefix);
  }

  // The cache is shared, so a new adapter stands for a restart from `state`.
  kv::RowAdapter open_rows(kv::ShardState& state) {
    kv::ShardData shard_data(cache);
    shard_data.set_generation(data.get_generation());
    return {std::move(shard_data), options_, state};
  }

  kv::Progress apply_batch(kv::ShardState& state, const storage::MutationBatch& batch) {
    ByteBuffer body;
    body.append_string(batch.get_bytes());
    return open_rows(state).apply_entry(machine_, {{}, kv::PayloadKind::Commands, body.view()},
                                        /*responders=*/{}, {});
  }

  void write_row(const Section& section, Link link, bool is_present) {
    storage::MutationBatch batch;
    write_link_row(batch, section, link, is_present);
    model_.apply_batch(batch);
    kv::ShardState& state = *find_state(get_row_key(section, link).view());
    wait_until([&] { return apply_batch(state, batch) == kv::Progress::Done; });
  }

  void remove_all_rows() {
    for (const auto& [key, value] : TestStorage::Rows(model_.packed_rows)) {
      write_row(Section::from_key(key), load_suffix(&key[section_key_size_bytes]), false);
    }
  }

  void split_range(std::string_view key) {
    const auto left = find_state(key);
    if (left->descriptor.range.start == key) return;
    wait_until([&] {
      return open_rows(*left).add_boundary(machine_, key, /*is_prepared=*/true) ==
             kv::Progress::Done;
    });
    const KeyRange right{std::string(key), std::exchange(left->descriptor.range.end, key)};
    states.insert(left + 1, {.descriptor = {.range = right}});
  }

  void merge_ranges(size_t random_index) {
    if (states.size() == 1) return;
    const auto left = states.begin() + static_cast<ptrdiff_t>(random_index % (states.size() - 1));
    const KeyRange& right = left[1].descriptor.range;
    wait_until([&] { return open_rows(*left).remove_boundary(right) == kv::Progress::Done; });
    left->descriptor.range.end = right.end;
    states.erase(left + 1);
  }

  void check_reads(const Section& section, const LinkRange& range, ScanOrder order, size_t limit) {
    for (kv::ShardState& state : states) {
      kv::RowAdapter adapter = open_rows(state);
      TestRowReader model(model_, state.descriptor.range);
      const SectionRows actual(adapter, section);
      const SectionRows expected(model, section);
      std::vector<Link> actual_links;
      std::vector<Link> expected_links;
      wait_until([&] { return actual.read_links(range, order, limit, actual_links); });
      model_.wait_until([&] { return expected.read_links(range, order, limit, expected_links); });
      RC_ASSERT(actual_links == expected_links);

      std::optional<uint64_t> link_count;
      std::optional<std::vector<SectionRows::Sample>> samples;
      wait_until([&] {
        return (link_count = actual.count_links(range)) &&
               (samples = actual.sample_links(range, limit));
      });
      RC_ASSERT(link_count == expected.count_links(range));
      RC_ASSERT(samples.value().size() <= limit);
      for (const auto& [bound, newer_link_count] : samples.value()) {
        RC_ASSERT(newer_link_count == expected.count_links({range.newest, get_successor(bound)}));
      }
    }
  }

  std::vector<kv::ShardState> states;

 private:
  std::vector<kv::ShardState>::iterator find_state(std::string_view key) {
    return std::ranges::find_if(
        states, [&](const kv::ShardState& state) { return state.descriptor.range.contains(key); });
  }

  kv::StoreOptions options_;
  BatchStateMachine machine_;
  TestStorage model_;
};

uint64_t generate_below(uint64_t bound) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<uint64_t>(0, bound));
}

TEST(BlockFormatTest, MatchesSortedRowsThroughEditsSplitsMergesAndEvictions) {
  EXPECT_TRUE(rc::check([] {
    ModelledShards shards(4 + generate_below(8));
    const uint64_t neighbor_count = 2 + generate_below(1 + generate_below(100));
    const auto generate_link = [&] {
      return Link{generate_below(6), VertexId{generate_below(neighbor_count)}};
    };
    for (size_t step_count = generate_below(500); step_count > 0; --step_count) {
      const Section& section = generate_below(2) == 0 ? links_section : index_section;
      const uint64_t action = generate_below(24);
      if (action < 2) shards.split_range(section.get_position_key(generate_link()).view());
      if (action == 2) shards.split_range(links_section.get_start_key());
      if (action >= 3 && action < 7) shards.merge_ranges(generate_below(100));
      if (action >= 7) shards.write_row(section, generate_link(), /*is_present=*/action < 18);
      const LinkRange range{section.get_sort_key(generate_link()),
                            section.get_sort_key(generate_link())};
      shards.check_reads(section, generate_below(4) == 0 ? LinkRange{} : range,
                         static_cast<ScanOrder>(generate_below(2)), 1 + generate_below(30));
      shards.check_reads(section, {range.newest, range.newest}, ScanOrder::Descending, 1);
      if (generate_below(3) == 0) shards.evict_keys();
    }
    shards.remove_all_rows();
    RC_ASSERT(shards.read_values().empty());
  }));
}

TEST(BlockFormatTest, StoresSmallListAsOneValue) {
  ModelledShards shards(256);
  for (uint64_t index = 0; index < 255; ++index) {
    shards.write_row(links_section, {index, VertexId{index}}, /*is_present=*/true);
  }
  EXPECT_EQ(shards.read_values().size(), 1);
}

TEST(BlockFormatTest, BlockCountFollowsRemainingLinksAfterPurge) {
  constexpr uint64_t link_count = 20'000;
  constexpr size_t block_size = 32;
  for (const auto is_kept : {+[](uint64_t index) { return index < link_count / 10; },
                             +[](uint64_t index) { return index >= link_count / 10 * 9; },
                             +[](uint64_t index) { return index % 10 == 0; }}) {
    ModelledShards shards(block_size);
    const auto write_edge = [&](uint64_t index, bool is_present) {
      for (const Section& section : {links_section, index_section}) {
        shards.write_row(section, {index, VertexId{index}}, is_present);
      }
    };
    for (uint64_t index = 0; index < link_count; ++index) write_edge(index, true);
    for (uint64_t step = 0; step < link_count; ++step) {
      if (const uint64_t index = step * 7919 % link_count; !is_kept(index))
        write_edge(index, false);
    }
    // The links and the index each fill their blocks to a quarter or more.
    EXPECT_LE(shards.read_values().size(), 2 * (link_count / 10) / (block_size / 4));
  }
}

// Adds and then removes links of 600 lists, each in one entry, and returns the stored values. If
// `is_interrupted`, the replica restarts with a cold cache whenever the entry has advanced.
std::map<std::string, std::string> apply_bulk_entries(bool is_interrupted) {
  ModelledShards shards(4);
  size_t restart_count = 0;
  for (const uint64_t removed_count : {0, 3}) {
    storage::MutationBatch batch;
    for (uint64_t id = 0; id < 600 * 7; ++id) {
      const Section section(id % 600, EdgeType{1}, SectionKind::Reverse);
      write_link_row(batch, section, {id, VertexId{id}}, /*is_present=*/id / 600 >= removed_count);
    }
    shards.evict_keys();
    kv::ShardState& state = shards.states.front();
    size_t saved_size_bytes = SIZE_MAX;
    while (shards.apply_batch(state, batch) == kv::Progress::Blocked) {
      // A list whose mutations are pending must not be read without them.
      ByteReader pending(state.pending_mutations);
      const Section section = Section::from_key(storage::MutationBatch::read_mutation(pending).key);
      shards.wait_until([&] { return shards.cache.get_statistics().pending_load_count == 0; });
      kv::RowAdapter adapter = shards.open_rows(state);
      EXPECT_EQ(SectionRows(adapter, section).has_links(), std::nullopt);
      if (!is_interrupted || state.pending_mutations.size() >= saved_size_bytes) continue;
      saved_size_bytes = state.pending_mutations.size();
      shards.evict_keys();
      state = decode_trusted<kv::ShardState>(encode(state));
      ++restart_count;
    }
  }
  EXPECT_EQ(restart_count > 0, is_interrupted);
  return shards.read_values();
}

TEST(BlockFormatTest, EntryResumesFromCheckpointsWithColdCache) {
  const auto expected = apply_bulk_entries(/*is_interrupted=*/false);
  EXPECT_GE(expected.size(), 600);
  EXPECT_TRUE(apply_bulk_entries(/*is_interrupted=*/true) == expected);
}

TEST(BlockFormatTest, ValueHashIgnoresOnlyThePropertiesFlagOfAHeader) {
  const auto hash_value = create_block_format(4)->get_value_hasher();
  const auto hash_header = [&](uint32_t link_count, uint32_t flags) {
    return hash_value(std::string(view_bytes(BlockList::Summary{link_count, 0, flags}))
                          .append(link_size_bytes, 'x'));
  };
  EXPECT_EQ(hash_header(1, 0), hash_header(1, 2));
  EXPECT_NE(hash_header(1, 0), hash_header(1, 1));
  EXPECT_NE(hash_header(5, 0), hash_header(5, 2));  // Its size is not that of a header.
}

}  // namespace
}  // namespace hivegraph::graph::legacy
