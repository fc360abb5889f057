#include "graph/shard/vertex_scanner.h"

#include <absl/container/btree_set.h>

#include "base/codec.h"

namespace hivegraph::graph {
namespace {

template <SectionKind kind>
bool is_list_start(std::string_view key) {
  return key.size() == section_key_size_bytes && Section::from_key(key).get_kind() == kind;
}

}  // namespace

void VertexScanner::start_scan(const kv::Request& request) {
  scan_headers(load_value<VertexScanRequest>(request.payload.data()), request.responder);
}

void VertexScanner::scan_headers(const VertexScanRequest& request, const kv::Responder& responder) {
  const uint64_t undone_removal_count = state_.undone_removal_count;
  kv::ScanOptions options{
      .range = {std::string(request.get_section(request.first_hash).get_start_key()),
                std::string(request.get_section(request.last_hash).get_start_key()) + '\0'},
      .max_row_count = request.limit,
      .key_filter = request.direction == Direction::Out ? is_list_start<SectionKind::Forward>
                                                        : is_list_start<SectionKind::Reverse>};
  state_.shard.scan_keys(std::move(options), [=, this](const kv::ScanResult& result) {
    // The scan can have missed a list whose only link had a removal that has aborted since.
    if (state_.undone_removal_count != undone_removal_count)
      return scan_headers(request, responder);
    state_.shard.send_reply(responder, encode(build_page(request, result)));
  });
}

VertexPage VertexScanner::build_page(const VertexScanRequest& request,
                                     const kv::ScanResult& result) const {
  absl::btree_set<uint64_t> hashes;
  const auto add_if_covered = [&](const Section& section) {
    const uint64_t hash = section.get_vertex_hash();
    if (section == request.get_section(hash) && hash >= request.first_hash &&
        section.get_start_key() < result.next_key) {
      hashes.insert(hash);
    }
  };
  for (const auto& [key, value] : result.rows) add_if_covered(Section::from_key(key));
  // A list can be non-empty without a header: if it is split, or if a removal is undecided.
  const std::string& shard_end = state_.shard.get_descriptor().range.end;
  if (shard_end.size() == position_key_size_bytes) add_if_covered(Section::from_key(shard_end));
  for (const Intent* intent : state_.intents.list_intents()) {
    if (!intent->is_add && intent->phase != IntentPhase::Committed) {
      add_if_covered(Section(intent->edge.get_forward_list()));
    }
  }

  VertexPage page;
  for (const uint64_t hash : hashes) page.vertices.push_back(invert_vertex_hash(hash));
  const auto is_covered = [&](uint64_t hash) {
    return request.get_section(hash).get_start_key() < result.next_key;
  };
  if (!is_covered(request.last_hash)) {
    const uint64_t hash = Section::from_key(result.next_key).get_vertex_hash();
    page.next_cursor = is_covered(hash) ? hash + 1 : hash;
  }
  if (page.vertices.size() > request.limit) {
    page.next_cursor = hash_vertex(page.vertices[request.limit]);
    page.vertices.resize(request.limit);
  }
  return page;
}

}  // namespace hivegraph::graph
