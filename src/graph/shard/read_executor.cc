#include "graph/shard/read_executor.h"

#include <algorithm>
#include <vector>

#include "base/codec.h"
#include "graph/newest_links.h"

namespace hivegraph::graph {
namespace {

constexpr size_t default_max_properties_bytes = 256 * kibibyte;
// A page waits for all stored pages with properties of its list, if they are that few.
constexpr size_t awaited_bytes_per_link = 8 * kibibyte;
constexpr size_t max_awaited_properties_bytes = 32 * kibibyte;
constexpr size_t prefetch_group_size = 16;

// Stays in the CPU cache.
thread_local ByteBuffer page_rows;

// Appends an element of the reply to GetEdges, and deducts its properties from `remaining_bytes`.
void append_edge_value(const EdgeValue& value, uint64_t& remaining_bytes, ByteBuffer& body) {
  if (value.properties.size() > remaining_bytes) {
    body.append_value(EdgePresence::Oversized);
    body.append_value(static_cast<uint32_t>(value.properties.size()));
    return;
  }
  remaining_bytes -= value.properties.size();
  body.append_value(EdgePresence::Present);
  body.append_value(value.time_ms);
  body.append_string(value.properties);
}

}  // namespace

ReadExecutor::ReadExecutor(ShardState& state, Sealer& sealer, GapTracker& gap_tracker,
                           const kv::Request& request, uint8_t relay_count, NodeId local_node)
    : state_(state),
      sealer_(sealer),
      gap_tracker_(gap_tracker),
      rows_(state.shard.get_rows()),
      range_(state.shard.get_descriptor().range),
      request_(load_value<ReadRequest>(request.payload.data())),
      request_suffix_(request.payload.substr(sizeof(ReadRequest))),
      responder_(request.responder),
      read_index_(request.read_index),
      count_cursor_(request.count_cursor),
      relay_count_(relay_count),
      local_node_(local_node) {}

ReadResult ReadExecutor::execute_read() {
  if (request_.kind == ReadKind::CheckEdge || request_.kind == ReadKind::GetEdge)
    return read_edge();
  if (request_.kind == ReadKind::Probe) return send_empty_reply();
  if (request_.kind == ReadKind::PropertyPage) return read_property_page();
  if (request_.kind == ReadKind::CheckEdges || request_.kind == ReadKind::GetEdges)
    return read_edges();
  if (request_.kind == ReadKind::Index) return read_index();
  if (request_.kind == ReadKind::RevokeSeal) return revoke_seal();
  if (request_.kind == ReadKind::MergePage) return merge_pages();
  const SectionRows list(rows_, Section(request_.get_list()));
  if (request_.kind == ReadKind::Page) return read_page(list);
  if (request_.kind == ReadKind::AscendingPage) return send_copied_page(list);
  if (request_.kind == ReadKind::Seal || request_.kind == ReadKind::AscendingSeal)
    return seal_part(list);
  return request_.kind == ReadKind::Count ? count_links(list) : describe_part(list);
}

bool ReadExecutor::has_undecided_intents() const {
  return request_.direction == Direction::Out && find_undecided_links().has_links(request_.range);
}

const UndecidedLinks& ReadExecutor::find_undecided_links() const {
  return state_.undecided_links.find_links(state_.intents, request_.get_list());
}

std::optional<Link> ReadExecutor::find_adjacent_part(const Section& section,
                                                     ScanOrder order) const {
  if (order == ScanOrder::Descending) return section.parse_position_key(range_.end);
  const Link start = section.parse_position_key(range_.start).value_or(max_link);
  return start == max_link ? std::nullopt : std::optional(get_successor(start));
}

std::optional<Link> ReadExecutor::clip_to_request(std::optional<Link> next) const {
  return next && !request_.range.get_remainder(*next, request_.get_order()).empty() ? next
                                                                                    : std::nullopt;
}

std::optional<Link> ReadExecutor::find_next_part(const SectionRows& list) const {
  return clip_to_request(find_adjacent_part(list.get_section(), request_.get_order()));
}

std::optional<Link> ReadExecutor::find_part_after_gap(const SectionRows& list) const {
  const std::optional<Link> gap_start = find_next_part(list);
  if (!gap_start) return std::nullopt;
  const ScanOrder order = request_.get_order();
  // A sealable sub-partition leaves that to the earlier one whose gap it can join.
  if (sealer_.is_sealable(list) != true)
    gap_tracker_.extend_gap(request_.get_list(), order, *gap_start);
  return clip_to_request(gap_tracker_.get_gap_end(order, *gap_start));
}

ReadResult ReadExecutor::seal_part(const SectionRows& list) {
  const Sealer::SealStatus status = sealer_.request_seal(list, request_suffix_);
  if (status == Sealer::SealStatus::Pending) return ReadResult::NeedsSeal;
  allocate_reply(status == Sealer::SealStatus::Granted ? find_next_part(list) : std::nullopt, 0);
  return ReadResult::Replied;
}

// After a merge, the shard can end in another list than the seal's. Truncating that gap is safe.
ReadResult ReadExecutor::revoke_seal() {
  for (const ScanOrder order : {ScanOrder::Descending, ScanOrder::Ascending}) {
    const Section section =
        Section::from_key(order == ScanOrder::Ascending ? range_.start : range_.end);
    if (const std::optional<Link> gap_start = find_adjacent_part(section, order)) {
      gap_tracker_.truncate_gap(order, *gap_start, request_.range);
    }
  }
  return send_empty_reply();
}

char* ReadExecutor::allocate_reply(std::optional<Link> next, size_t body_size_bytes) {
  ReadReplyHeader header{relay_count_, static_cast<uint8_t>(next.has_value())};
  if (next) store_link(header.next.data(), *next);
  return store_value(state_.shard.allocate_reply(responder_, sizeof(header) + body_size_bytes),
                     header);
}

ReadResult ReadExecutor::send_empty_reply() {
  allocate_reply(std::nullopt, 0);
  return ReadResult::Replied;
}

char* ReadExecutor::StoredPage::store_links(char* output) const {
  return store_reversed_complement(output, suffixes);
}

bool ReadExecutor::find_page(const SectionRows& list, StoredPage& page) const {
  // One more link than the limit shows whether the scan continues.
  const size_t limit = request_.limit;
  page_rows.clear();
  const std::optional<size_t> link_count =
      list.read_rows(request_.range, ScanOrder::Descending, limit + 1, page_rows);
  if (!link_count) return false;
  page.suffixes = page_rows.view().substr(0, limit * link_size_bytes);
  page.next = *link_count > limit
                  ? get_predecessor(load_suffix(&page.suffixes[(limit - 1) * link_size_bytes]))
                  : find_part_after_gap(list);
  return true;
}

ReadResult ReadExecutor::read_page(const SectionRows& list) {
  if (has_undecided_intents()) return send_copied_page(list);
  StoredPage page;
  if (!find_page(list, page)) return ReadResult::NeedsLoad;
  page.store_links(allocate_reply(page.next, page.suffixes.size()));
  // A request that continues a list in pages longer than a short list is most likely part of a
  // scan.
  if (request_.limit > state_.options.min_indexed_link_count && page.next &&
      request_.range.newest != LinkRange().newest) [[unlikely]] {
    load_next_page(list, *page.next);
  }
  return ReadResult::Replied;
}

// Overlaps the disk reads of the next page with the client's round trip.
void ReadExecutor::load_next_page(const SectionRows& list, Link start) const {
  if (!list.get_section().is_position_inside(start, range_)) return;
  LinkRange range = request_.range;
  range.newest = start;
  page_rows.clear();
  list.read_rows(range, ScanOrder::Descending, request_.limit + 1, page_rows);
}

// Waiting for uncached properties could starve, because a small cache may never hold them all.
bool ReadExecutor::find_properties(const StoredPage& page, ByteBuffer& properties) const {
  uint64_t remaining_bytes = request_suffix_.empty() ? default_max_properties_bytes
                                                     : load_value<uint64_t>(request_suffix_.data());
  std::array<Key, prefetch_group_size> keys;
  std::array<std::string_view, prefetch_group_size> key_views;
  for (ByteReader suffixes(page.suffixes); !suffixes.empty();) {
    size_t count = 0;
    for (; count < prefetch_group_size && !suffixes.empty(); ++count) {
      const Link link = load_suffix(suffixes.read_bytes(link_size_bytes).data());
      keys[count] = get_properties_key({request_.type, request_.vertex, link.neighbor});
      key_views[count] = keys[count].view();
    }
    const std::span group = std::span(key_views).first(count);
    rows_.prefetch_rows(group);
    for (const std::string_view key : group) {
      const auto value = rows_.find_row(key);
      if (!value || value->size() > remaining_bytes) return false;
      remaining_bytes -= value->size();
      properties.append_string(*value);
    }
  }
  return true;
}

ReadResult ReadExecutor::read_property_page() {
  const SectionRows list(rows_, Section(request_.get_list()));
  if (!is_list_undivided(range_, list.get_section()) || has_undecided_intents()) {
    return send_empty_reply();
  }
  StoredPage page;
  if (!find_page(list, page)) return ReadResult::NeedsLoad;
  ByteBuffer properties;
  if (state_.property_types.contains(request_.type) && !page.suffixes.empty()) {
    const size_t link_count = page.suffixes.size() / link_size_bytes;
    const std::optional<storage::PrefixState> state = rows_.load_prefix(
        list.get_section().get_sibling(SectionKind::Index).get_start_key(),
        std::min(max_awaited_properties_bytes, link_count * awaited_bytes_per_link));
    if (!state) return ReadResult::NeedsLoad;
    if (*state != storage::PrefixState::Empty && !find_properties(page, properties)) {
      return send_empty_reply();
    }
  }
  char* output =
      allocate_reply(page.next, sizeof(uint32_t) + page.suffixes.size() + properties.size());
  output = store_value(output, static_cast<uint32_t>(page.suffixes.size()));
  store_bytes(page.store_links(output), properties.view());
  return ReadResult::Replied;
}

ReadResult ReadExecutor::copy_page(const SectionRows& list, CopiedPage& page) const {
  const ScanOrder order = request_.get_order();
  std::optional<RevertedPage> reverted =
      find_undecided_links().revert_page(list, request_.range, request_.limit, order, read_index_);
  if (!reverted) return ReadResult::NeedsLoad;
  if (reverted->is_blocked) return ReadResult::NeedsOutcome;
  page.links = std::move(reverted->links);
  if (reverted->has_more) {
    page.next = get_next_link(page.links.back(), order);
  } else {
    page.next = find_part_after_gap(list);
  }
  return ReadResult::Replied;
}

ReadResult ReadExecutor::send_copied_page(const SectionRows& list) {
  CopiedPage page;
  const ReadResult result = copy_page(list, page);
  return result == ReadResult::Replied ? send_links(page.next, std::move(page.links)) : result;
}

// The request waits only if none of its lists can be read. Waiting for all of them could starve,
// because a small cache may never hold them at once.
ReadResult ReadExecutor::merge_pages() {
  std::vector<VertexLink> starts;
  std::vector<Key> keys;
  for (ByteReader input(request_suffix_); !input.empty();) {
    const VertexLink start = starts.emplace_back(input.read_value<VertexLink>());
    request_.vertex = start.vertex;
    keys.push_back(Section(request_.get_list()).get_position_key(start.link));
  }
  std::vector<std::string_view> prefixes;
  prefixes.reserve(keys.size());
  for (const Key& key : keys) prefixes.push_back(key.view().substr(0, section_key_size_bytes));
  rows_.prefetch_rows(prefixes);

  const size_t limit = request_.limit;
  NewestLinks newest(limit, request_.range.oldest);
  ByteBuffer unread_starts;
  size_t remaining_link_count = max_merge_read_link_count;
  ReadResult result = ReadResult::NeedsLoad;
  for (size_t index = 0; index < starts.size(); ++index) {
    request_.vertex = starts[index].vertex;
    request_.range = {starts[index].link, newest.get_min_link()};
    request_.limit = static_cast<uint16_t>(std::min(limit, remaining_link_count));
    if (request_.range.empty()) continue;
    CopiedPage page{.next = request_.range.newest};
    const SectionRows list(rows_, Section(request_.get_list()));
    if (request_.limit > 0 && range_.contains(keys[index].view())) {
      const ReadResult list_result = copy_page(list, page);
      if (result != ReadResult::Replied) result = list_result;
      if (list_result == ReadResult::Replied) {
        for (const Link link : page.links) newest.add_link({link, request_.vertex});
        remaining_link_count -= page.links.size();
      } else {
        remaining_link_count -= request_.limit;  // Bounds the rows that load at once.
      }
    }
    if (page.next) unread_starts.append_value(VertexLink{*page.next, request_.vertex});
  }
  if (result != ReadResult::Replied) return result;
  const std::span<const VertexLink> links = newest.get_links();
  char* output =
      allocate_reply(std::nullopt, sizeof(uint32_t) + links.size_bytes() + unread_starts.size());
  output = store_value(output, static_cast<uint32_t>(links.size_bytes()));
  for (const VertexLink& link : links) output = store_value(output, link);
  store_bytes(output, unread_starts.view());
  return ReadResult::Replied;
}

ReadResult ReadExecutor::count_links(const SectionRows& list) {
  // The correction for undecided links is valid only for rows that are counted at the same instant.
  storage::CountCursor* const cursor = has_undecided_intents() ? nullptr : count_cursor_;
  const std::optional<uint64_t> stored_count = list.count_links(request_.range, cursor);
  if (!stored_count) return ReadResult::NeedsLoad;
  const UndecidedLinks::Summary undecided = find_undecided_links().summarize_range(request_.range);
  if (undecided.min_log_index <= read_index_) return ReadResult::NeedsOutcome;
  const uint64_t link_count = *stored_count - undecided.add_count + undecided.removal_count;
  store_value(allocate_reply(find_next_part(list), sizeof(uint64_t)), link_count);
  return ReadResult::Replied;
}

ReadResult ReadExecutor::describe_part(const SectionRows& list) {
  const std::optional<uint64_t> link_count = list.count_links(request_.range);
  const auto samples = list.sample_links(request_.range, request_.limit);
  if (!link_count || !samples) return ReadResult::NeedsLoad;
  const kv::ShardDescriptor& descriptor = state_.shard.get_descriptor();
  PartDescription description{{descriptor.id, *link_count, local_node_}};
  // This read awaits no intent, but must not show a link that can still be rejected.
  state_.intents.visit_list_intents(request_.type, request_.vertex, [&](const Intent& intent) {
    if (request_.direction == Direction::Out && !intent.may_commit() && is_undecided(intent) &&
        intent.records.link && request_.range.contains(intent.get_link())) {
      --description.sub_partition.link_count;
    }
  });
  for (const raft::Member& member : descriptor.configuration.members) {
    if (member.role == raft::MemberRole::Learner) continue;
    description.sub_partition.replicas.push_back(member.peer.node);
  }
  description.samples.push_back({request_.range.newest, 0});
  for (const auto& [bound, newer_link_count] : *samples) {
    if (newer_link_count < description.sub_partition.link_count) {
      description.samples.push_back({bound, newer_link_count});
    }
  }
  const std::string body = encode(description);
  store_bytes(allocate_reply(find_next_part(list), body.size()), body);
  return ReadResult::Replied;
}

ReadResult ReadExecutor::read_index() {
  ForwardList list = open_list(request_.get_edge().get_forward_list());
  if (!list.load_list()) return ReadResult::NeedsLoad;
  auto entries = list.read_index_entries(request_.get_edge().target, request_.limit + 1);
  if (!entries) return ReadResult::NeedsLoad;
  std::optional<Link> next =
      find_next_part({rows_, Section(request_.get_list()).get_sibling(SectionKind::Index)});
  if (entries->size() > request_.limit) {
    next = entries->back();
    entries->pop_back();
  }
  return send_links(next, *std::move(entries));
}

ReadResult ReadExecutor::send_links(std::optional<Link> next, std::vector<Link> links) {
  char* output = allocate_reply(next, links.size() * link_size_bytes);
  std::ranges::reverse(links);
  for (const Link link : links) output = store_link(output, link);
  return ReadResult::Replied;
}

ReadResult ReadExecutor::find_index_entry(const EdgeId& edge, IndexEntry& entry) {
  const Intent* intent = state_.intents.find_index_intent(edge);
  if (intent == nullptr || !is_undecided(*intent)) {
    if ((!loaded_list_ || loaded_list_->get_id() != edge.get_forward_list()) &&
        !loaded_list_.emplace(open_list(edge.get_forward_list())).load_list()) {
      loaded_list_.reset();
      return ReadResult::NeedsLoad;
    }
    if (!loaded_list_->find_time(edge.target, entry.time_ms)) return ReadResult::NeedsLoad;
    entry.may_have_properties = state_.property_types.contains(edge.type);
  } else if (must_wait_for(*intent)) {
    return ReadResult::NeedsOutcome;
  } else if (!intent->is_add) {
    entry = {intent->time_ms, intent->has_properties};
  }
  return ReadResult::Replied;
}

ReadResult ReadExecutor::find_edge(const EdgeId& edge, std::optional<EdgeValue>& value) {
  IndexEntry entry;
  const ReadResult result = find_index_entry(edge, entry);
  if (result != ReadResult::Replied || !entry.time_ms) return result;
  std::optional<std::string_view> properties = std::string_view();
  if ((request_.kind == ReadKind::GetEdge || request_.kind == ReadKind::GetEdges) &&
      entry.may_have_properties) {
    properties = rows_.find_row(get_properties_key(edge).view());
  }
  if (!properties) return ReadResult::NeedsLoad;
  value = {*entry.time_ms, *properties};
  return ReadResult::Replied;
}

ReadResult ReadExecutor::read_edge() {
  std::optional<EdgeValue> value;
  const ReadResult result = find_edge(request_.get_edge(), value);
  if (result != ReadResult::Replied) return result;
  if (!value) return send_empty_reply();
  if (request_.limit != 0 && value->properties.size() > request_.limit) {
    allocate_reply(request_.range.newest, 0);
    return ReadResult::Replied;
  }
  char* output = allocate_reply(std::nullopt, sizeof(uint64_t) + value->properties.size());
  store_bytes(store_value(output, value->time_ms), value->properties);
  return ReadResult::Replied;
}

ReadResult ReadExecutor::read_edges() {
  const bool with_properties = request_.kind == ReadKind::GetEdges;
  ByteReader neighbors(request_suffix_);
  uint64_t remaining_bytes = with_properties ? neighbors.read_value<uint64_t>() : 0;
  ByteBuffer body;
  std::optional<ReadResult> first_result;
  while (!neighbors.empty()) {
    const EdgeId edge = get_list_edge(request_.get_list(), neighbors.read_value<VertexId>());
    const Section index(hash_vertex(edge.source), edge.type, SectionKind::Index);
    std::optional<EdgeValue> value;
    const ReadResult result = index.is_position_inside({.neighbor = edge.target}, range_)
                                  ? find_edge(edge, value)
                                  : ReadResult::NeedsLoad;
    if (!first_result) first_result = result;
    if (result != ReadResult::Replied) {
      body.append_value(EdgePresence::Undetermined);
    } else if (!value || !with_properties) {
      body.append_value(value ? EdgePresence::Present : EdgePresence::Absent);
    } else {
      append_edge_value(*value, remaining_bytes, body);
    }
  }
  // The caller repeats the undetermined edges together, so each of its rounds must make progress.
  // Meanwhile the other edges load too, but waiting for all of them could starve.
  if (with_properties && first_result != ReadResult::Replied) return first_result.value();
  store_bytes(allocate_reply(std::nullopt, body.size()), body.view());
  return ReadResult::Replied;
}

}  // namespace hivegraph::graph
