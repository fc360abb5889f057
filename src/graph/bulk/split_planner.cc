#include "graph/bulk/split_planner.h"

#include <cmath>
#include <numeric>

#include "graph/shard/split_policy.h"

namespace hivegraph::graph {
namespace {

// A part is cut if it is expected to exceed this share of its limit, which leaves room for the
// error of the sample, into parts that are well below it.
constexpr double max_fill_ratio = 0.85;
constexpr double planned_fill_ratio = 0.7;
// Fewer sampled rows say too little about the size of a list or a shard.
constexpr size_t min_sampled_row_count = 8;
// As in slices::ShardSize.
constexpr double packed_row_bytes = 16;

// Calls `visit` with the rows of each section.
void visit_sections(auto rows, auto visit) {
  for (auto first = rows.begin(); first != rows.end();) {
    const Section section = first->get_section();
    // Most sections have one sampled row, so a binary search would be slower.
    const auto end = std::find_if(first + 1, rows.end(),
                                  [&](const auto& row) { return row.get_section() != section; });
    visit(std::span(std::exchange(first, end), end));
  }
}

// Returns the share of `size` that the first cut leaves on its left, or zero if it needs no cut.
double compute_left_share(double size, double limit) {
  if (size <= max_fill_ratio * limit) return 0;
  const double part_count = std::ceil(size / (planned_fill_ratio * limit));
  return std::floor(part_count / 2) / part_count;
}

}  // namespace

SplitPlanner::SplitPlanner(const GraphOptions& options, size_t split_size_bytes,
                           std::span<const EdgeSample> samples)
    : options_(options), split_size_bytes_(split_size_bytes) {
  for (const auto& [type, weight, edges] : samples) {
    for (const auto& [source, target, time_ms] : edges) {
      for (const SectionKind kind : {SectionKind::Forward, SectionKind::Reverse}) {
        rows_.push_back({get_edge_key({type, source, target}, time_ms, kind), weight});
      }
    }
  }
  sort_rows();
  std::vector<Row> index_rows;
  visit_sections(Rows(rows_), [&](Rows links) {
    const Section section = links.front().get_section();
    if (section.get_kind() != SectionKind::Forward || links.size() < min_sampled_row_count ||
        links.size() * links.front().weight < options.min_indexed_link_count) {
      return;
    }
    for (const auto& [key, weight] : links) {
      const Link link = section.parse_position_key(key.view()).value_or(max_link);
      index_rows.push_back(
          {section.get_sibling(SectionKind::Index).get_position_key(link), weight});
    }
  });
  rows_.insert(rows_.end(), index_rows.begin(), index_rows.end());
  sort_rows();
}

void SplitPlanner::sort_rows() {
  std::ranges::sort(rows_, {}, [](const Row& row) { return row.key.view(); });
}

std::vector<std::string> SplitPlanner::choose_split_keys(std::span<const std::string> boundaries,
                                                         size_t split_multiple) const {
  std::vector<std::string> keys;
  auto first = rows_.begin();
  for (size_t index = 1; index < boundaries.size(); ++index) {
    const auto end = std::partition_point(
        first, rows_.end(), [&](const Row& row) { return row.key.view() < boundaries[index]; });
    const Rows rows(std::exchange(first, end), end);
    if (rows.size() < min_sampled_row_count) continue;
    std::string key = choose_list_cut(rows, boundaries, split_multiple);
    if (key.empty()) key = choose_size_cut(rows, split_multiple);
    if (key > boundaries[index - 1]) keys.push_back(std::move(key));
  }
  return keys;
}

size_t SplitPlanner::count_planned_shards(std::vector<std::string> boundaries,
                                          size_t split_multiple) const {
  while (true) {
    const std::vector<std::string> keys = choose_split_keys(boundaries, split_multiple);
    if (keys.empty()) return boundaries.size() - 1;
    boundaries.insert(boundaries.end(), keys.begin(), keys.end());
    std::ranges::sort(boundaries);
  }
}

size_t SplitPlanner::predict_split_multiple(const std::vector<std::string>& boundaries,
                                            size_t reactor_count) const {
  const auto compute_multiple = [&](size_t shard_count) {
    return kv::compute_split_multiple(shard_count, reactor_count, options_.max_split_multiple);
  };
  size_t min_multiple = compute_multiple(boundaries.size() - 1);
  for (size_t max_multiple = options_.max_split_multiple; min_multiple < max_multiple;) {
    const size_t multiple = std::midpoint(max_multiple, min_multiple);
    if (compute_multiple(count_planned_shards(boundaries, multiple)) >= multiple) {
      min_multiple = multiple;
    } else {
      max_multiple = multiple - 1;
    }
  }
  return min_multiple;
}

// Takes the median of the oversized lists, so that a shard with many needs few rounds.
std::string SplitPlanner::choose_list_cut(Rows rows, std::span<const std::string> boundaries,
                                          size_t split_multiple) const {
  std::vector<std::string_view> keys;
  visit_sections(rows, [&](Rows links) {
    if (links.size() < min_sampled_row_count) return;
    const Section section = links.front().get_section();
    const auto first_cut = std::ranges::upper_bound(boundaries, section.get_start_key());
    const auto cuts_end = std::partition_point(first_cut, boundaries.end(), [&](const auto& key) {
      return key.starts_with(section.get_start_key());
    });
    const size_t limit = compute_max_link_count(options_, split_multiple, cuts_end - first_cut + 1);
    const auto count = static_cast<double>(links.size());
    const double share = compute_left_share(count * static_cast<double>(links.front().weight),
                                            static_cast<double>(limit));
    if (share > 0) keys.push_back(links[static_cast<size_t>(share * count)].key.view());
  });
  return keys.empty() ? "" : std::string(keys[keys.size() / 2]);
}

// Cuts between the vertices' lists, as SplitPolicy does for short ones.
std::string SplitPlanner::choose_size_cut(Rows rows, size_t split_multiple) const {
  const auto add_weight = [](double sum, const Row& row) {
    return sum + static_cast<double>(row.weight);
  };
  const double row_count = std::accumulate(rows.begin(), rows.end(), 0.0, add_weight);
  const double left_count =
      row_count * compute_left_share(row_count * packed_row_bytes,
                                     static_cast<double>(split_size_bytes_ * split_multiple));
  if (left_count == 0) return "";
  auto row = rows.begin();
  for (double count = 0; count < left_count && row + 1 != rows.end(); ++row) {
    count = add_weight(count, *row);
  }
  const auto get_list_start = [](const Row& sampled) {
    const Section section = sampled.get_section();
    const bool is_forward = section.get_kind() == SectionKind::Forward;
    return is_forward ? section.get_sibling(SectionKind::Index) : section;
  };
  // A cut before the first row would divide nothing.
  row = std::find_if(row, rows.end(), [&](const Row& sampled) {
    return get_list_start(sampled) != get_list_start(rows.front());
  });
  return row == rows.end() ? "" : std::string(get_list_start(*row).get_start_key());
}

}  // namespace hivegraph::graph
