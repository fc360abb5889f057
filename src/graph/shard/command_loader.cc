#include "graph/shard/command_loader.h"

#include <absl/container/inlined_vector.h>

#include "graph/layout/forward_list.h"
#include "graph/write_messages.h"

namespace hivegraph::graph {
namespace {

// The number of edges whose memory accesses overlap.
constexpr size_t batch_size = 16;

struct Access {
  Section section;
  Link link;
  WriteStep step;
  bool is_add;
};
using AccessBatch = absl::InlinedVector<Access, batch_size>;

bool load_reverse_keys(const ListStorage& storage, const Access& access) {
  if (!storage.range.contains(access.section.get_position_key(access.link).view())) return true;
  BlockList list(storage, access.section);
  return list.load_header() && list.load_block_of(access.link);
}

bool load_forward_keys(const ListStorage& storage, const Access& access) {
  ForwardList list(storage, access.section);
  if (!list.load_headers()) return false;
  if (list.get_links().get_directory_size() + list.get_index().get_directory_size() == 0)
    return true;
  Link link = access.link;
  if (access.step == WriteStep::Begin && !access.is_add) {
    if (!list.get_local_records(link).index_entry) return true;
    std::optional<uint64_t> time_ms;
    if (!list.find_time(link.neighbor, time_ms)) return false;
    if (!time_ms) return true;
    link.time_ms = *time_ms;
  }
  ForwardRecords records = list.get_local_records(link);
  if (access.step == WriteStep::Prepare) records.index_entry = false;
  return list.load_blocks_of(link, records);
}

// Empties `batch`.
bool load_batch(const ListStorage& storage, AccessBatch& batch) {
  if (batch.size() > 1) {
    absl::InlinedVector<std::string_view, batch_size> keys;
    for (const Access& access : batch) keys.push_back(access.section.get_start_key());
    storage.data.prefetch(keys);
  }
  bool is_loaded = true;
  for (const Access& access : batch) {
    const bool is_reverse = access.section.get_kind() == SectionKind::Reverse;
    is_loaded &=
        is_reverse ? load_reverse_keys(storage, access) : load_forward_keys(storage, access);
  }
  batch.clear();
  return is_loaded;
}

Access make_access(const WriteHeader& header, const EdgeRecord& record) {
  const EdgeId edge = record.get_edge(header.type);
  const bool is_reverse = get_step_section(header.step) == SectionKind::Reverse;
  return {Section(is_reverse ? edge.get_reverse_list() : edge.get_forward_list()),
          is_reverse ? record.get_reverse_link() : record.get_forward_link(), header.step,
          header.is_add != 0};
}

}  // namespace

bool load_command_keys(const ListStorage& storage, std::span<const std::string_view> commands) {
  AccessBatch batch;
  bool is_loaded = true;
  for (const std::string_view bytes : commands) {
    const auto step = load_value<WriteStep>(bytes.data());
    if (step == WriteStep::Confirm || step == WriteStep::ConfirmById) continue;
    const WriteCommand command(bytes);
    for (size_t index = 0; index < command.get_header().edge_count; ++index) {
      batch.push_back(make_access(command.get_header(), command.get_record(index)));
      if (batch.size() == batch_size) is_loaded &= load_batch(storage, batch);
    }
  }
  return load_batch(storage, batch) && is_loaded;
}

}  // namespace hivegraph::graph
