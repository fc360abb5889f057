#include "graph/layout/boundaries.h"

#include "graph/layout/forward_list.h"

namespace hivegraph::graph {
namespace {

// Returns whether a boundary at `key` divides the keys of a forward list and its index.
bool divides_forward_list(std::string_view key) {
  const SectionKind kind = Section::from_key(key).get_kind();
  return kind == SectionKind::Forward ||
         (kind == SectionKind::Index && key.size() == position_key_size_bytes);
}

}  // namespace

bool add_boundary(const ListStorage& storage, std::string_view key) {
  const Section section = Section::from_key(key);
  const std::optional<Link> bound = section.parse_position_key(key);
  HIVEGRAPH_CHECK(bound || key.size() <= section_key_size_bytes,
                  "a split key of {} bytes is not a permitted boundary", key.size());
  if (divides_forward_list(key)) {
    ForwardList list(storage, section);
    if (!list.load_headers()) return false;
    // If this changes anything, all keys of both sections are cached and the rest succeeds.
    list.build_index();
  }
  if (!bound) return true;
  BlockList list(storage, section);
  return list.load_header() && list.split_at(*bound);
}

bool remove_boundary(const ListStorage& left, const KeyRange& right_range) {
  const std::string_view key = right_range.start;
  const Section section = Section::from_key(key);
  const ListStorage right{left.data, right_range, left.max_block_link_count};
  const bool is_forward = divides_forward_list(key);
  if (is_forward &&
      !(ForwardList(left, section).load_headers() && ForwardList(right, section).load_headers())) {
    return false;
  }
  if (section.parse_position_key(key)) {
    BlockList newer(left, section);
    BlockList older(right, section);
    if (!newer.load_header() || !older.load_header()) return false;
    newer.merge_with(older);
  }
  if (is_forward) {
    const KeyRange merged_range{left.range.start, right_range.end};
    ForwardList list({left.data, merged_range, left.max_block_link_count}, section);
    HIVEGRAPH_CHECK(list.load_headers(), "the headers of a merged list are not cached");
    list.mark_indexed();
  }
  return true;
}

KeyRange extend_to_whole_lists(const KeyRange& range) {
  constexpr size_t prefix_size_bytes = section_key_size_bytes - sizeof(SectionKind);
  const auto get_reverse_start = [](std::string_view key) {
    return std::string(Section::from_key(key).get_sibling(SectionKind::Reverse).get_start_key());
  };
  KeyRange result{range.start.substr(0, prefix_size_bytes), range.end.substr(0, prefix_size_bytes)};
  if (range.start >= get_reverse_start(range.start)) result.start = get_reverse_start(range.start);
  if (result.end == range.end) return result;
  if (range.end <= get_reverse_start(range.end)) {
    result.end = get_reverse_start(range.end);
  } else {
    result.end.resize(result.end.find_last_not_of('\xff') + 1);
    ++result.end.back();
  }
  return result;
}

}  // namespace hivegraph::graph
