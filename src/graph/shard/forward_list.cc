#include "graph/shard/forward_list.h"

#include <absl/container/btree_set.h>

#include <algorithm>

namespace hivegraph::graph {
namespace {

// The links of the list that is not indexed, or else the last index row read.
thread_local ByteBuffer list_rows;

// Returns the first link in `suffixes` to `target`.
std::optional<Link> find_link(std::string_view suffixes, VertexId target) {
  constexpr size_t neighbor_offset = link_size_bytes - sizeof(VertexId);
  const uint64_t stored_target = __builtin_bswap64(~static_cast<uint64_t>(target));
  for (size_t offset = 0; offset < suffixes.size(); offset += link_size_bytes) {
    if (load_value<uint64_t>(&suffixes[offset + neighbor_offset]) == stored_target) {
      return load_suffix(&suffixes[offset]);
    }
  }
  return std::nullopt;
}

}  // namespace

ForwardList::ForwardList(storage::RowReader& reader, const KeyRange& range,
                         const IntentTable& intents, const ListId& list)
    : reader_(reader),
      intents_(intents),
      list_(list),
      index_section_(hash_vertex(list.vertex), list.type, SectionKind::Index),
      is_undivided_(is_list_undivided(range, index_section_)) {}

bool ForwardList::load_list() {
  if (!is_undivided_) return true;
  const std::optional<bool> has_entries = SectionRows(reader_, index_section_).has_links();
  if (!has_entries) return false;
  if (*has_entries) return true;
  list_rows.clear();
  const SectionRows links(reader_, index_section_.get_sibling(SectionKind::Forward));
  if (!links.read_rows({}, ScanOrder::Descending, SIZE_MAX, list_rows)) return false;
  is_indexed_ = !list_rows.empty() && has_only_divided_writes();
  return true;
}

std::vector<Link> ForwardList::list_divided_writes() const {
  std::vector<Link> links;
  intents_.visit_list_intents(list_.type, list_.vertex, [&](const Intent& intent) {
    if (intent.records.index_entry != intent.records.link) links.push_back(intent.get_link());
  });
  return links;
}

// Store versions 1 to 6 could add other links beside such writes, and left that list unindexed.
bool ForwardList::has_only_divided_writes() const {
  std::vector<Link> links = list_divided_writes();
  std::ranges::sort(links);
  for (size_t offset = 0; offset < list_rows.size(); offset += link_size_bytes) {
    if (!std::ranges::binary_search(links, load_suffix(list_rows.data() + offset))) return false;
  }
  return true;
}

bool ForwardList::awaits_divided_write() const {
  return get_link_suffixes().empty() && !list_divided_writes().empty();
}

// Apply corrects the links by the intents that it finds, so only the writes whose intents will be
// gone by then need a correction here.
std::string ForwardList::build_index_command() const {
  absl::btree_set<Link> links;
  for (ByteReader suffixes(get_link_suffixes()); !suffixes.empty();) {
    links.insert(load_suffix(suffixes.read_bytes(link_size_bytes).data()));
  }
  intents_.visit_list_intents(list_.type, list_.vertex, [&](const Intent& intent) {
    if (!intent.is_undo_proposed || intent.is_repair || !intent.records.index_entry) return;
    if (intent.is_add) {
      links.erase(intent.get_link());
    } else {
      links.insert(intent.get_link());
    }
  });
  ByteBuffer suffixes;
  for (const Link link : links) store_suffix(suffixes.extend(link_size_bytes), link);
  return format_index_command(list_, suffixes.view());
}

std::string_view ForwardList::get_link_suffixes() const {
  HIVEGRAPH_CHECK(!is_indexed_, "the links of an indexed list are not loaded");
  return list_rows.view();
}

bool ForwardList::find_time(VertexId target, std::optional<uint64_t>& time_ms) const {
  time_ms.reset();
  if (!is_indexed_) {
    if (const std::optional<Link> link = find_link(list_rows.view(), target))
      time_ms = link->time_ms;
    return true;
  }
  list_rows.clear();
  const Link position{.neighbor = target};
  const std::optional<size_t> row_count =
      SectionRows(reader_, index_section_)
          .read_rows({position, position}, ScanOrder::Descending, /*limit=*/1, list_rows);
  if (row_count == 1) time_ms = load_index_entry(list_rows.data()).time_ms;
  return row_count.has_value();
}

std::optional<std::vector<Link>> ForwardList::read_index_entries(VertexId max_target,
                                                                 size_t limit) const {
  std::vector<Link> entries;
  if (is_indexed_) {
    if (!SectionRows(reader_, index_section_)
             .read_links({.newest = {.neighbor = max_target}}, ScanOrder::Descending, limit,
                         entries)) {
      return std::nullopt;
    }
    return entries;
  }
  for (size_t offset = 0; offset < list_rows.size(); offset += link_size_bytes) {
    const Link link = load_suffix(list_rows.data() + offset);
    if (link.neighbor <= max_target) entries.push_back(link);
  }
  std::ranges::sort(entries, std::greater(), &Link::neighbor);
  entries.resize(std::min(entries.size(), limit));
  return entries;
}

}  // namespace hivegraph::graph
