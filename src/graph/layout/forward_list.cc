#include "graph/layout/forward_list.h"

#include <absl/container/inlined_vector.h>

namespace hivegraph::graph {
namespace {

// On the links of an undivided list. A divided list always has an index.
constexpr uint8_t indexed_flag = 1;
// On the index if it is stored, or else on the links.
constexpr uint8_t properties_flag = 2;

}  // namespace

ForwardList::ForwardList(const ListStorage& storage, const Section& section)
    : data_(storage.data),
      range_(storage.range),
      max_block_link_count_(storage.max_block_link_count),
      index_(storage, section.get_sibling(SectionKind::Index)),
      links_(storage, section.get_sibling(SectionKind::Forward)),
      is_undivided_(section.is_vertex_inside(range_) ||
                    (range_.start <= index_.get_section().get_start_key() &&
                     section.get_sibling(SectionKind::Reverse).get_start_key() <= range_.end)) {}

bool ForwardList::load_headers() {
  if (is_undivided_) {
    if (!links_.load_header()) return false;
    is_indexed_ = (links_.get_flags() & indexed_flag) != 0;
    return !is_indexed_ || index_.load_header();
  }
  is_indexed_ = true;
  const bool has_links = !links_.get_section().overlaps(range_) || links_.load_header();
  return (!index_.get_section().overlaps(range_) || index_.load_header()) && has_links;
}

ForwardRecords ForwardList::get_local_records(Link link) const {
  const auto is_local = [&](const BlockList& list) {
    return is_undivided_ || list.get_section().is_position_inside(link, range_);
  };
  return {.index_entry = is_local(index_), .link = is_local(links_)};
}

bool ForwardList::find_time(VertexId target, std::optional<uint64_t>& time_ms) const {
  time_ms.reset();
  if (is_indexed_) {
    const auto position = index_.find_link({.neighbor = target});
    if (position && position->is_found) time_ms = position->block[position->link_index].time_ms;
    return position.has_value();
  }
  const LinkSpan block = links_.get_newest_block();
  for (size_t index = 0, count = block.size(); index < count; ++index) {
    if (block[index].neighbor == target) {
      time_ms = block[index].time_ms;
      break;
    }
  }
  return true;
}

void ForwardList::prefetch_index_entries(std::string_view packed_targets) const {
  if (!is_indexed_) return;
  absl::InlinedVector<Key, 16> block_keys;
  for (ByteReader targets(packed_targets); !targets.empty();) {
    const Link link{.neighbor = targets.read_value<VertexId>()};
    if (!index_.get_section().is_position_inside(link, range_)) continue;
    if (const auto key = index_.prefetch_newest_block(link)) block_keys.push_back(*key);
  }
  absl::InlinedVector<std::string_view, 16> keys;
  for (const Key& key : block_keys) keys.push_back(key.view());
  data_.prefetch(keys);
}

std::optional<std::vector<Link>> ForwardList::read_index_entries(VertexId max_target,
                                                                 size_t limit) const {
  std::vector<Link> entries;
  if (is_indexed_) {
    BlockList::Spans spans;
    if (!index_.read_links({.newest = {.neighbor = max_target}}, limit, spans)) return std::nullopt;
    for (const LinkSpan& span : spans) span.append_reversed(entries);
    return entries;
  }
  links_.get_newest_block().append_reversed(entries);
  std::erase_if(entries, [&](Link link) { return link.neighbor > max_target; });
  std::ranges::sort(entries, std::greater(), &Link::neighbor);
  entries.resize(std::min(entries.size(), limit));
  return entries;
}

bool ForwardList::set_presence(Link link, ForwardRecords records, bool is_present) {
  if (!is_indexed_) {
    if (!links_.set_presence(link, is_present)) return false;
    if (links_.get_link_count() == max_block_link_count_) build_index();
    return true;
  }
  std::optional<BlockList::Position> index_position;
  if (records.index_entry) {
    index_position = index_.prepare_change(link, is_present);
    if (!index_position) return false;
  }
  if (records.link && !links_.set_presence(link, is_present)) return false;
  if (index_position) index_.set_presence(*index_position, link, is_present);
  mark_indexed();
  return true;
}

bool ForwardList::may_have_properties() const {
  return ((is_indexed_ ? index_ : links_).get_flags() & properties_flag) != 0;
}

void ForwardList::mark_properties() {
  BlockList& list = is_indexed_ ? index_ : links_;
  list.set_flags(list.get_flags() | properties_flag);
}

void ForwardList::build_index() {
  if (is_indexed_ || links_.get_link_count() == 0) return;
  index_.initialize_empty();
  const LinkSpan block = links_.get_newest_block();
  for (size_t index = 0; index < block.size(); ++index) {
    HIVEGRAPH_CHECK(index_.set_presence(block[index], true), "a new index block is not cached");
  }
  index_.set_flags(links_.get_flags());
  is_indexed_ = true;
  mark_indexed();
}

void ForwardList::mark_indexed() {
  if (!is_undivided_) return;
  HIVEGRAPH_CHECK(is_indexed_ || index_.load_header(), "the index header is not cached");
  is_indexed_ = links_.get_link_count() > 0 || index_.get_link_count() > 0;
  links_.set_flags(is_indexed_ ? indexed_flag : 0);
}

}  // namespace hivegraph::graph
