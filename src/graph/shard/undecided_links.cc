#include "graph/shard/undecided_links.h"

#include <algorithm>
#include <iterator>

namespace hivegraph::graph {
namespace {

constexpr size_t group_size = 256;
constexpr size_t min_cached_intent_count = 16;

// Returns the part of `range` that a scan reads up to `last`, inclusive.
LinkRange get_range_through(const LinkRange& range, Link last, ScanOrder order) {
  return order == ScanOrder::Ascending ? LinkRange{last, range.oldest}
                                       : LinkRange{range.newest, last};
}

// Returns the rest of `range`, which can be empty.
LinkRange get_range_after(const LinkRange& range, Link last, ScanOrder order) {
  const bool is_ascending = order == ScanOrder::Ascending;
  if (last == (is_ascending ? range.newest : range.oldest)) return {min_link, max_link};
  const Link next = get_next_link(last, order);
  return is_ascending ? LinkRange{range.newest, next} : LinkRange{next, range.oldest};
}

}  // namespace

void UndecidedLinks::Summary::add_summary(const Summary& other) {
  min_log_index = std::min(min_log_index, other.min_log_index);
  add_count += other.add_count;
  removal_count += other.removal_count;
}

UndecidedLinks::UndecidedLinks(std::vector<Entry> entries)
    : entries_(std::move(entries)), group_summaries_(entries_.size() / group_size) {
  std::ranges::sort(entries_, {}, &Entry::link);
  for (size_t index = 0; index < group_summaries_.size() * group_size; ++index) {
    group_summaries_[index / group_size].add_summary(entries_[index].get_summary());
  }
}

std::span<const UndecidedLinks::Entry> UndecidedLinks::select_entries(
    const LinkRange& range) const {
  const auto begin = std::ranges::lower_bound(entries_, range.oldest, {}, &Entry::link);
  return {begin, std::ranges::upper_bound(begin, entries_.end(), range.newest, {}, &Entry::link)};
}

UndecidedLinks::Summary UndecidedLinks::summarize_entries(std::span<const Entry> entries) const {
  Summary summary;
  size_t index = entries.data() - entries_.data();
  for (const size_t end = index + entries.size(); index < end;) {
    const bool is_group = index % group_size == 0 && index + group_size <= end;
    summary.add_summary(is_group ? group_summaries_[index / group_size]
                                 : entries_[index].get_summary());
    index += is_group ? group_size : 1;
  }
  return summary;
}

Link UndecidedLinks::skip_added_links(const SectionRows& list, Link start, const LinkRange& range,
                                      ScanOrder order) const {
  const bool is_ascending = order == ScanOrder::Ascending;
  const std::span<const Entry> entries = select_entries(get_range_after(range, start, order));
  Link last = start;
  for (size_t count = 1; count <= entries.size(); count *= 2) {
    const std::span<const Entry> skipped =
        is_ascending ? entries.first(count) : entries.last(count);
    if (summarize_entries(skipped).removal_count != 0) break;
    const Link link = (is_ascending ? skipped.back() : skipped.front()).link;
    if (list.count_links({std::max(start, link), get_successor(std::min(start, link))}) != count)
      break;
    last = link;
  }
  return last;
}

std::optional<RevertedPage> UndecidedLinks::revert_page(const SectionRows& list,
                                                        const LinkRange& range, size_t limit,
                                                        ScanOrder order,
                                                        raft::Index read_index) const {
  const bool is_ascending = order == ScanOrder::Ascending;
  const auto is_awaited = [&](const LinkRange& part) {
    return summarize_range(part).min_log_index <= read_index;
  };
  std::vector<Link> links;
  LinkRange remaining = range;
  // One more link than the limit shows whether the scan continues.
  for (size_t step_count = limit + 1; !remaining.empty(); step_count *= 2) {
    std::vector<Link> stored;
    if (!list.read_links(remaining, order, step_count, stored)) return std::nullopt;
    const bool is_last_step = stored.size() < step_count;
    const Link range_end = is_ascending ? range.newest : range.oldest;
    const Link last = is_last_step ? range_end : stored.back();

    std::vector<Link> changed;
    for (const Entry& entry : select_entries(get_range_through(remaining, last, order))) {
      changed.push_back(entry.link);
    }
    if (!is_ascending) std::ranges::reverse(changed);
    if (links.empty() && changed.empty()) {
      links = std::move(stored);
    } else {
      std::ranges::set_symmetric_difference(
          stored, changed, std::back_inserter(links),
          [order](Link left, Link right) { return is_before(left, right, order); });
    }
    if (is_last_step || links.size() > limit) break;
    const Link skipped = skip_added_links(list, last, range, order);
    if (links.size() < limit && is_awaited(get_range_through(range, skipped, order))) break;
    remaining = get_range_after(range, skipped, order);
  }
  bool has_more = links.size() > limit;
  if (has_more) links.resize(limit);
  if (is_awaited(range)) {
    if (links.size() < limit || is_awaited(get_range_through(range, links.back(), order))) {
      return RevertedPage{.is_blocked = true};
    }
    has_more = true;
  }
  return RevertedPage{std::move(links), has_more};
}

const UndecidedLinks& UndecidedLinkCache::find_links(const IntentTable& intents,
                                                     const ListId& list) {
  static const UndecidedLinks no_links;
  if (list.direction == Direction::In || intents.empty()) return no_links;
  if (const auto cached = lists_.find(list); cached != lists_.end()) return cached->second;
  std::vector<UndecidedLinks::Entry> entries;
  const size_t visited_count =
      intents.visit_list_intents(list.type, list.vertex, [&](const Intent& intent) {
        if (intent.records.link && is_undecided(intent)) {
          entries.push_back({intent.get_link(), intent.log_index, intent.is_add});
        }
      });
  UndecidedLinks& links = visited_count >= min_cached_intent_count ? lists_[list] : uncached_links_;
  return links = UndecidedLinks(std::move(entries));
}

}  // namespace hivegraph::graph
