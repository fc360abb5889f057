#include "bulk/backup/edge_overlay.h"

#include <algorithm>
#include <optional>

#include "base/mix_bits.h"
#include "bulk/edge_sorter.h"

namespace hivegraph::bulk {
namespace {

// With three bits of one word for each edge, about 1% of the unchanged edges pass the filter. More
// changes than the greatest size suits only make it sort more of them.
constexpr uint64_t changes_per_filter_word = 4;
constexpr uint64_t max_filter_word_count = 64 * mebibyte / sizeof(uint64_t);
// No stored edge has this time.
constexpr uint64_t removal_time = unspecified_time;

}  // namespace

EdgeOverlay::EdgeOverlay(uint64_t expected_change_count, size_t run_size_bytes)
    : run_size_bytes_(run_size_bytes),
      filter_(
          std::min(1 + (expected_change_count / changes_per_filter_word), max_filter_word_count)) {}

EdgeOverlay::FilterBits EdgeOverlay::locate_bits(const TimedEdge& edge) const {
  const uint64_t hash = mix_bits(mix_bits(edge.source) + edge.target);
  const auto get_bit = [&](int shift) { return uint64_t{1} << ((hash >> shift) % 64); };
  return {((hash >> 32) * filter_.size()) >> 32, get_bit(0) | get_bit(6) | get_bit(12)};
}

void EdgeOverlay::add_change(const Change& change) {
  auto entry = changes_by_type_.find(change.name);
  if (entry == changes_by_type_.end()) {
    entry = changes_by_type_.try_emplace(std::string(change.name), file_).first;
  }
  EdgeRecord record{change.edge, change.value};
  if (change.operation == ChangeOperation::Remove) record.edge.time_ms = removal_time;
  entry->second.push_record(record);
  const auto [word_index, mask] = locate_bits(change.edge);
  filter_[word_index] |= mask;
}

absl::Status EdgeOverlay::merge_edges(std::string_view edge_type,
                                      absl::FunctionRef<absl::Status(EdgeVisitor)> read_scan,
                                      EdgeVisitor visit_edge) {
  const auto changes = changes_by_type_.find(edge_type);
  if (changes == changes_by_type_.end()) return read_scan(visit_edge);
  // The sorter keeps the order of an edge's records, so its changes follow the scanned ones.
  EdgeSorter sorter(file_, run_size_bytes_);
  RETURN_IF_ERROR(read_scan([&](const EdgeRecord& record) {
    const auto [word_index, mask] = locate_bits(record.edge);
    if ((filter_[word_index] & mask) != mask) return visit_edge(record);
    sorter.add_record(record);
    return absl::OkStatus();
  }));
  while (const std::optional<EdgeRecord> record = changes->second.pop_record()) {
    sorter.add_record(*record);
  }
  changes_by_type_.erase(changes);

  absl::Status status;
  TimedEdge last_edge{.time_ms = removal_time};
  std::string last_properties;
  const auto visit_last_edge = [&] {
    if (last_edge.time_ms != removal_time) status = visit_edge({last_edge, last_properties});
  };
  sorter.drain_records([&](const EdgeRecord& record) {
    if (record.edge.source != last_edge.source || record.edge.target != last_edge.target) {
      visit_last_edge();
    }
    last_edge = record.edge;
    last_properties = record.properties;
    return status.ok();
  });
  if (status.ok()) visit_last_edge();
  return status;
}

}  // namespace hivegraph::bulk
