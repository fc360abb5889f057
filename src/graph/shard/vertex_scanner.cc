#include "graph/shard/vertex_scanner.h"

#include <absl/container/btree_set.h>

#include "base/codec.h"

namespace hivegraph::graph {
namespace {

template <SectionKind kind>
bool is_list_start(std::string_view key) {
  return key.size() == section_key_size_bytes && Section::from_key(key).get_kind() == kind;
}

// Returns the section that `request` enumerates for `hash`, which has `type` if any type is
// allowed.
Section select_section(const VertexScanRequest& request, uint64_t hash, EdgeType type) {
  return {hash, request.includes_all_types != 0 ? type : request.type,
          Section::get_list_kind(request.direction)};
}

Section get_last_section(const VertexScanRequest& request, uint64_t hash) {
  return select_section(request, hash, EdgeType{UINT16_MAX});
}

// Returns the first section of the enumeration that starts at or after `key`. It must exist.
Section find_next_section(const VertexScanRequest& request, std::string_view key) {
  const uint64_t hash = Section::from_key(key).get_vertex_hash();
  const Section section = select_section(request, hash, Section::from_key(key).get_type());
  if (section.get_start_key() >= key) return section;
  if (section == get_last_section(request, hash)) return select_section(request, hash + 1, {});
  return select_section(request, hash,
                        static_cast<EdgeType>(static_cast<int>(section.get_type()) + 1));
}

// A page must not omit a closed type instead, because that can have edges from before its run.
bool refuse_closed_scan(ShardState& state, const VertexScanRequest& request,
                        const kv::Responder& responder) {
  const absl::Status status = state.bulk.check_open(
      request.includes_all_types != 0 ? std::nullopt : std::optional(request.type));
  if (!status.ok()) state.shard.send_error(responder, status);
  return !status.ok();
}

}  // namespace

void VertexScanner::start_scan(const kv::Request& received) {
  const auto request = load_value<VertexScanRequest>(received.payload.data());
  const kv::Responder& responder = received.responder;
  if (refuse_closed_scan(state_, request, responder)) return;
  const auto undone_lists = std::make_shared<ListSet>();
  std::erase_if(state_.undone_lists, [](const auto& lists) { return lists.expired(); });
  if (request.direction == Direction::Out) state_.undone_lists.push_back(undone_lists);
  kv::ScanOptions options{
      .range = {std::string(request.get_first_section().get_start_key()),
                std::string(get_last_section(request, request.last_hash).get_start_key()) + '\0'},
      .max_row_count = request.limit,
      .key_filter = request.direction == Direction::Out ? is_list_start<SectionKind::Forward>
                                                        : is_list_start<SectionKind::Reverse>,
      .responder = responder,
      .deadline = received.deadline};
  // The next page starts behind the rows of a partition of the change stream, which can be large.
  for (const ChangePartition& partition : state_.changes.get_partitions()) {
    const std::string start_key = get_storage_range(partition.get_state().index).start;
    if (options.range.contains(start_key)) options.range.end = start_key;
  }
  state_.shard.scan_keys(std::move(options), [=, this](const kv::ScanResult& result) {
    if (refuse_closed_scan(state_, request, responder)) return;
    state_.shard.send_reply(responder, encode(build_page(request, result, *undone_lists)));
  });
}

VertexPage VertexScanner::build_page(const VertexScanRequest& request, const kv::ScanResult& result,
                                     const ListSet& undone_lists) const {
  absl::btree_set<std::string> start_keys;
  const auto add_if_covered = [&](const Section& section) {
    if (section == select_section(request, section.get_vertex_hash(), section.get_type()) &&
        section.get_start_key() >= request.get_first_section().get_start_key() &&
        section.get_start_key() < result.next_key) {
      start_keys.emplace(section.get_start_key());
    }
  };
  for (const auto& [key, value] : result.rows) add_if_covered(Section::from_key(key));
  // The prefix does not tell whether a list is empty if it is split, or if a write was undecided
  // during the scan.
  absl::btree_set<std::string> unconfirmed_keys;
  const auto add_unconfirmed = [&](const Section& section) {
    add_if_covered(section);
    unconfirmed_keys.emplace(section.get_start_key());
  };
  const std::string& shard_end = state_.shard.get_descriptor().range.end;
  if (shard_end.size() == position_key_size_bytes) add_unconfirmed(Section::from_key(shard_end));
  for (const ListId& list : undone_lists) add_unconfirmed(Section(list));
  for (const Intent* intent : state_.intents.list_intents()) {
    if (request.direction == Direction::Out && intent->phase != IntentPhase::Committed) {
      add_unconfirmed(Section(intent->edge.get_forward_list()));
    }
  }

  std::optional<Section> next_section;
  if (get_last_section(request, request.last_hash).get_start_key() >= result.next_key) {
    next_section = find_next_section(request, result.next_key);
  }
  VertexPage page;
  for (const std::string& key : start_keys) {
    const Section section = Section::from_key(key);
    if (page.vertices.size() == request.limit) {
      next_section = section;
      break;
    }
    page.vertices.push_back(invert_vertex_hash(section.get_vertex_hash()));
    if (request.includes_all_types != 0) page.types.push_back(section.get_type());
    if (unconfirmed_keys.contains(key)) {
      page.unconfirmed_lists.push_back(
          {section.get_type(), request.direction, page.vertices.back()});
    }
  }
  if (next_section) {
    page.next_cursor = next_section->get_vertex_hash();
    page.next_type = next_section->get_type();
  }
  return page;
}

}  // namespace hivegraph::graph
