#include "graph/shard/command_loader.h"

#include <boost/container/static_vector.hpp>

namespace hivegraph::graph {
namespace {

// The number of edges whose loads overlap.
constexpr size_t lookahead_edge_count = 256;

template <typename T>
using Batch = boost::container::static_vector<T, CommandLoader::batch_size>;

struct Access {
  Section section;
  Link link;
  WriteStep step;
  bool is_add;
};

struct BlockAccess {
  BlockList list;
  Link link;
  std::optional<Key> block_key;
};

Access make_access(const WriteHeader& header, const EdgeRecord& record) {
  const EdgeId edge = record.get_edge(header.type);
  const bool is_reverse = get_step_section(header.step) == SectionKind::Reverse;
  return {Section(is_reverse ? edge.get_reverse_list() : edge.get_forward_list()),
          is_reverse ? record.get_reverse_link() : record.get_forward_link(), header.step,
          header.is_add != 0};
}

void prefetch_tables(const ShardState& state, const WriteHeader& header, const EdgeRecord& record) {
  state.outcomes.prefetch_outcome(get_outcome_key(header, record));
  if (header.step == WriteStep::Begin) state.intents.prefetch_buckets(record.get_edge(header.type));
}

void visit_confirmed_ids(std::string_view command, auto visit) {
  if (load_value<WriteStep>(command.data()) != WriteStep::ConfirmById) return;
  for (ByteReader ids(command.substr(1)); !ids.empty();) visit(ids.read_value<IntentId>());
}

void load_reverse_header(const ListStorage& storage, const Access& access,
                         Batch<BlockAccess>& blocks) {
  if (!access.section.is_position_inside(access.link, storage.range)) return;
  BlockList list(storage, access.section);
  if (!list.load_header()) return;
  list.prefetch_directory();
  blocks.push_back({list, access.link});
}

void load_forward_keys(const ListStorage& storage, const Access& access) {
  ForwardList list(storage, access.section);
  if (!list.load_headers()) return;
  if (list.get_links().get_directory_size() + list.get_index().get_directory_size() == 0) {
    prefetch_bytes(list.get_links().get_newest_block().get_bytes());
    return;
  }
  Link link = access.link;
  if (access.step != WriteStep::Prepare && list.get_local_records(link).index_entry) {
    list.get_index().prefetch_block(link);
    if (!access.is_add) {
      std::optional<uint64_t> time_ms;
      if (!list.find_time(link.neighbor, time_ms) || !time_ms) return;
      link.time_ms = *time_ms;
    }
  }
  if (list.get_local_records(link).link && list.get_links().prefetch_newest_block(link)) {
    list.get_links().prefetch_block(link);
  }
}

void load_batch(const ListStorage& storage, const Batch<Access>& batch) {
  Batch<std::string_view> keys;
  for (const Access& access : batch) keys.push_back(access.section.get_start_key());
  storage.data.prefetch({keys.data(), keys.size()});

  Batch<BlockAccess> blocks;
  for (const Access& access : batch) {
    if (access.section.get_kind() == SectionKind::Reverse) {
      load_reverse_header(storage, access, blocks);
    } else {
      load_forward_keys(storage, access);
    }
  }
  keys.clear();
  for (auto& [list, link, block_key] : blocks) {
    block_key = list.prefetch_newest_block(link);
    if (block_key) keys.push_back(block_key->view());
  }
  if (keys.empty()) return;
  storage.data.prefetch({keys.data(), keys.size()});
  for (const auto& [list, link, block_key] : blocks) {
    if (block_key) list.prefetch_block(link);
  }
}

}  // namespace

size_t CommandLoader::load_edges(const WriteCommand& command, size_t edge_index,
                                 size_t max_edge_count) const {
  const ListStorage storage = state_.get_storage();
  Batch<Access> batch;
  size_t edge_count = 0;
  const auto add_edges = [&](const WriteCommand& source, size_t index) {
    const WriteHeader& header = source.get_header();
    for (; index < header.edge_count && edge_count < max_edge_count; ++index, ++edge_count) {
      if (header.step == WriteStep::Confirm) continue;
      if (batch.size() == batch_size) load_batch(storage, std::exchange(batch, {}));
      const EdgeRecord record = source.get_record(index);
      prefetch_tables(state_, header, record);
      batch.push_back(make_access(header, record));
    }
  };
  add_edges(command, edge_index);
  for (size_t index = 1; index < commands_.size() && edge_count < max_edge_count; ++index) {
    if (load_value<WriteStep>(commands_[index].data()) == WriteStep::ConfirmById) continue;
    add_edges(WriteCommand(commands_[index]), 0);
  }
  load_batch(storage, batch);
  return edge_count;
}

void CommandLoader::load_commands(std::span<const std::string_view> commands) {
  for (begin_commands(commands); !commands_.empty(); finish_command()) {
    if (load_value<WriteStep>(commands_.front().data()) == WriteStep::ConfirmById) continue;
    load_edges(WriteCommand(commands_.front()), 0, lookahead_edge_count);
    break;
  }
  commands_ = {};
}

void CommandLoader::begin_memory_prefetch(std::span<const std::string_view> commands,
                                          ByteBuffer& keys) const {
  for (const std::string_view bytes : commands) {
    visit_confirmed_ids(bytes, [this](IntentId id) { state_.intents.prefetch_bucket(id); });
    if (load_value<WriteStep>(bytes.data()) > WriteStep::Commit) continue;
    const WriteCommand command(bytes);
    if (command.get_header().edge_count == 0) continue;
    const EdgeRecord record = command.get_record(0);
    prefetch_tables(state_, command.get_header(), record);
    keys.append_string(make_access(command.get_header(), record).section.get_start_key());
  }
}

void CommandLoader::finish_memory_prefetch(std::span<const std::string_view> commands) const {
  for (const std::string_view bytes : commands) {
    visit_confirmed_ids(bytes, [this](IntentId id) { state_.intents.prefetch_intent(id); });
  }
}

void CommandLoader::handle_blocked_edge(const WriteCommand& command, size_t edge_index) {
  // If the same edge blocked last time, the loads that were started then are still in progress.
  if (attempt_count_ > 1) load_edges(command, edge_index, lookahead_edge_count);
  attempt_count_ = 0;
  prepared_edge_count_ = 1;
  commands_ = {};
}

}  // namespace hivegraph::graph
