#include "graph/shard/command_loader.h"

namespace hivegraph::graph {

size_t CommandLoader::add_edges(const WriteCommand& command, size_t first_index,
                                size_t max_edge_count) {
  const WriteHeader& header = command.get_header();
  if (header.step == WriteStep::Confirm) return 0;
  const bool is_reverse = get_step_section(header.step) == SectionKind::Reverse;
  const size_t edge_count = std::min(header.edge_count - first_index, max_edge_count);
  for (size_t index = first_index; index < first_index + edge_count; ++index) {
    const EdgeRecord record = command.get_record(index);
    const EdgeId edge = record.get_edge(header.type);
    outcomes_.prefetch_outcome(get_outcome_key(header, record));
    batch_.push_back({Section(is_reverse ? edge.get_reverse_list() : edge.get_forward_list()),
                      is_reverse ? record.get_reverse_link() : record.get_forward_link(),
                      header.step, header.is_add != 0});
    if (batch_.size() == batch_size) load_batch();
  }
  return edge_count;
}

void CommandLoader::load_batch() {
  absl::InlinedVector<std::string_view, batch_size> keys;
  for (const Access& access : batch_) keys.push_back(access.section.get_start_key());
  storage_.data.prefetch(keys);
  for (const Access& access : batch_) {
    if (access.section.get_kind() == SectionKind::Reverse) {
      load_reverse_keys(access);
    } else {
      load_forward_keys(access);
    }
  }
  batch_.clear();
}

void CommandLoader::load_reverse_keys(const Access& access) const {
  if (!storage_.range.contains(access.section.get_position_key(access.link).view())) return;
  BlockList list(storage_, access.section);
  if (list.load_header()) list.prefetch_block(access.link);
}

void CommandLoader::load_forward_keys(const Access& access) const {
  ForwardList list(storage_, access.section);
  if (!list.load_headers() ||
      list.get_links().get_directory_size() + list.get_index().get_directory_size() == 0) {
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
  if (list.get_local_records(link).link) list.get_links().prefetch_block(link);
}

}  // namespace hivegraph::graph
