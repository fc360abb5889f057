#include "graph/shard/split_policy.h"

#include <bit>

namespace hivegraph::graph {
namespace {

constexpr Duration split_delay = 10ms;
constexpr Duration split_retry_interval = 200ms;
// About this many insertions are sampled while a list grows to GraphOptions::split_link_count.
constexpr uint32_t samples_per_sub_partition = 1024;
constexpr size_t max_unspread_split_multiple = 8;

}  // namespace

size_t compute_max_link_count(const GraphOptions& options, size_t split_multiple,
                              size_t sub_partition_count) {
  const bool is_spread = sub_partition_count >= min_spread_sub_partition_count;
  return options.split_link_count *
         (is_spread ? split_multiple : std::min(split_multiple, max_unspread_split_multiple));
}

void SplitPolicy::sample_insertions(std::string_view mutation_bytes) {
  const uint64_t mask =
      std::bit_floor((state_.options.split_link_count / samples_per_sub_partition) | 1) - 1;
  for (ByteReader input(mutation_bytes); !input.empty();) {
    const storage::Mutation mutation = storage::MutationBatch::read_mutation(input);
    if (mutation.family != storage::RowFamily::Packed || mutation.is_deletion) continue;
    const Link link = load_suffix(&mutation.key[section_key_size_bytes]);
    if ((mix_bits(link.time_ms + hash_vertex(link.neighbor)) & mask) == 0) {
      add_candidate(Section::from_key(mutation.key));
    }
  }
}

void SplitPolicy::add_candidate(const Section& section) {
  candidates_.insert(section);
  if (timer_ && !timer_->is_scheduled()) timer_->schedule_after(split_delay);
}

void SplitPolicy::add_candidates(const SplitPolicy& other, const KeyRange& range) {
  for (const Section& section : other.candidates_) {
    if (section.overlaps(range)) add_candidate(section);
  }
}

void SplitPolicy::start_serving(const kv::Router& router) {
  router_ = &router;
  timer_ = state_.shard.get_reactor().create_timer([this] { request_split(); });
  // An earlier leader can have left a list half cut.
  const KeyRange& range = state_.shard.get_descriptor().range;
  for (const std::string_view boundary :
       {std::string_view(range.start), std::string_view(range.end)}) {
    if (boundary.size() == position_key_size_bytes) candidates_.insert(Section::from_key(boundary));
  }
  if (!candidates_.empty()) timer_->schedule_after(split_delay);
}

void SplitPolicy::request_split() {
  const GraphOptions& options = state_.options;
  const size_t multiple =
      kv::compute_split_multiple(router_->get_routes().get_interval_count(),
                                 router_->get_router_count(), options.max_split_multiple);
  const size_t unspread_limit =
      compute_max_link_count(options, multiple, /*sub_partition_count=*/1);
  for (; !candidates_.empty(); candidates_.erase(candidates_.begin())) {
    const Section section = *candidates_.begin();
    const std::optional<size_t> link_count = find_link_count(section);
    if (!link_count) return timer_->schedule_after(split_delay);
    if (*link_count <= unspread_limit) continue;
    timer_->schedule_after(split_retry_interval);
    if (*link_count <= compute_max_link_count(options, multiple, count_sub_partitions(section))) {
      continue;
    }
    const auto median =
        SectionRows(state_.shard.get_rows(), section).sample_links({}, /*max_count=*/1);
    if (!median) return;
    if (median->empty()) continue;
    return state_.shard.request_split(section.get_position_key(median->front().bound).view());
  }
}

size_t SplitPolicy::count_sub_partitions(const Section& section) const {
  std::string_view key = section.get_start_key();
  size_t count = 1;
  for (; count < min_spread_sub_partition_count; ++count) {
    const kv::Route* route = router_->get_routes().find_route(key);
    if (!route || !section.parse_position_key(route->descriptor.range.end)) break;
    key = route->descriptor.range.end;
  }
  return count;
}

std::optional<size_t> SplitPolicy::find_link_count(const Section& section) const {
  return SectionRows(state_.shard.get_rows(), section).estimate_link_count();
}

std::string SplitPolicy::choose_split_key(std::string_view key) const {
  if (key.size() < section_key_size_bytes) return std::string(key);
  const Section section = Section::from_key(key);
  const Section first_section = section.get_kind() == SectionKind::Forward
                                    ? section.get_sibling(SectionKind::Index)
                                    : section;
  std::string list_start(first_section.get_start_key());
  const auto bound = section.parse_position_key(key.substr(0, position_key_size_bytes));
  if (!bound) return list_start;

  // Properties can fill a shard although their list is short.
  const bool is_filled_by_properties = key.size() == properties_key_size_bytes &&
                                       list_start <= state_.shard.get_descriptor().range.start;
  const GraphOptions& options = state_.options;
  const size_t min_link_count = std::min(options.merge_link_count, options.split_link_count);
  if (!is_filled_by_properties && find_link_count(section).value_or(0) <= min_link_count) {
    return list_start;
  }
  return std::string(section.get_position_key(*bound).view());
}

bool SplitPolicy::can_merge() const {
  const auto is_removable = [&](std::string_view boundary) {
    if (boundary.size() != position_key_size_bytes) return true;
    const std::optional<size_t> link_count = find_link_count(Section::from_key(boundary));
    return link_count && 2 * *link_count < state_.options.merge_link_count;
  };
  const KeyRange& range = state_.shard.get_descriptor().range;
  return is_removable(range.start) && is_removable(range.end);
}

}  // namespace hivegraph::graph
