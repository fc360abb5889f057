#include "graph/shard/read_executor.h"

#include <algorithm>
#include <vector>

#include "base/codec.h"
#include "graph/newest_links.h"

namespace hivegraph::graph {
namespace {

constexpr size_t default_max_properties_bytes = 256 * kibibyte;
constexpr size_t prefetch_group_size = 16;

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
      storage_(state.get_storage()),
      request_(load_value<ReadRequest>(request.payload.data())),
      request_suffix_(request.payload.substr(sizeof(ReadRequest))),
      responder_(request.responder),
      read_index_(request.read_index),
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
  BlockList list(storage_, Section(request_.get_list()));
  if (!list.load_header()) return ReadResult::NeedsLoad;
  if (request_.kind == ReadKind::Page) return read_page(list);
  if (request_.kind == ReadKind::AscendingPage) return send_copied_page(list);
  if (request_.kind == ReadKind::Seal) return seal_part(list);
  return request_.kind == ReadKind::Count ? count_links(list) : describe_part(list);
}

bool ReadExecutor::has_undecided_intents() const {
  return request_.direction == Direction::Out && find_undecided_links().has_links(request_.range);
}

const UndecidedLinks& ReadExecutor::find_undecided_links() const {
  return state_.undecided_links.find_links(state_.intents, request_.get_list());
}

std::optional<Link> ReadExecutor::find_next_part(const BlockList& list) const {
  const std::optional<Link> start = list.get_section().parse_position_key(storage_.range.end);
  return start && *start >= request_.range.oldest ? start : std::nullopt;
}

std::optional<Link> ReadExecutor::find_part_after_gap(const BlockList& list) const {
  const std::optional<Link> gap_start = find_next_part(list);
  if (!gap_start) return std::nullopt;
  // A sealable sub-partition leaves that to the earlier one whose gap it can join.
  if (!sealer_.is_sealable(list)) gap_tracker_.extend_gap(request_.get_list(), *gap_start);
  const Link gap_end = gap_tracker_.get_gap_end(*gap_start);
  return gap_end >= request_.range.oldest ? std::optional(gap_end) : std::nullopt;
}

std::optional<Link> ReadExecutor::find_newer_part(const BlockList& list) const {
  const std::optional<Link> start = list.get_section().parse_position_key(storage_.range.start);
  if (!start || *start >= request_.range.newest) return std::nullopt;
  return get_successor(*start);
}

ReadResult ReadExecutor::seal_part(const BlockList& list) {
  const Sealer::SealStatus status = sealer_.request_seal(list, request_suffix_);
  if (status == Sealer::SealStatus::Pending) return ReadResult::NeedsSeal;
  allocate_reply(status == Sealer::SealStatus::Granted ? find_next_part(list) : std::nullopt, 0);
  return ReadResult::Replied;
}

// After a merge, the shard can end in another list than the seal's. Truncating that gap is safe.
ReadResult ReadExecutor::revoke_seal() {
  const std::string& end_key = storage_.range.end;
  if (const auto gap_start = Section::from_key(end_key).parse_position_key(end_key)) {
    gap_tracker_.truncate_gap(*gap_start, request_.range.newest);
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
  for (size_t index = spans.size(); index > 0; --index) {
    output = store_bytes(output, spans[index - 1].get_bytes());
  }
  return output;
}

bool ReadExecutor::find_page(const BlockList& list, StoredPage& page) const {
  // One more link than the limit shows whether the scan continues.
  BlockList::Spans& spans = page.spans;
  const size_t limit = request_.limit;
  const std::optional<size_t> link_count = list.read_links(request_.range, limit + 1, spans);
  if (!link_count) return false;
  if (*link_count > limit) {
    spans.back() = spans.back().slice(1, spans.back().size());
    if (spans.back().empty()) spans.pop_back();
    page.next = get_predecessor(spans.back()[0]);
  } else {
    page.next = find_part_after_gap(list);
  }
  page.size_bytes = std::min(*link_count, limit) * link_size_bytes;
  return true;
}

ReadResult ReadExecutor::read_page(const BlockList& list) {
  if (has_undecided_intents()) return send_copied_page(list);
  StoredPage page;
  if (!find_page(list, page)) return ReadResult::NeedsLoad;
  page.store_links(allocate_reply(page.next, page.size_bytes));
  // A request that continues a list in pages of several blocks is most likely part of a scan.
  if (request_.limit > storage_.max_block_link_count && page.next &&
      request_.range.newest != LinkRange().newest) [[unlikely]] {
    load_next_page(list, *page.next);
  }
  return ReadResult::Replied;
}

// Overlaps the disk reads of the next page with the client's round trip.
void ReadExecutor::load_next_page(const BlockList& list, Link start) const {
  if (!list.get_section().is_position_inside(start, storage_.range)) return;
  LinkRange range = request_.range;
  range.newest = start;
  BlockList::Spans spans;
  list.read_links(range, request_.limit + 1, spans);
}

// Waiting for uncached properties could starve, because a small cache may never hold them all.
bool ReadExecutor::find_properties(const BlockList::Spans& spans, ByteBuffer& properties) const {
  uint64_t remaining_bytes = request_suffix_.empty() ? default_max_properties_bytes
                                                     : load_value<uint64_t>(request_suffix_.data());
  std::array<Key, prefetch_group_size> keys;
  std::array<std::string_view, prefetch_group_size> key_views;
  for (const LinkSpan& span : spans) {
    for (size_t end = span.size(); end > 0;) {
      const std::span group = std::span(key_views).first(std::min(end, prefetch_group_size));
      for (size_t index = 0; index < group.size(); ++index) {
        keys[index] = get_properties_key({request_.type, request_.vertex, span[--end].neighbor});
        group[index] = keys[index].view();
      }
      storage_.data.prefetch(group);
      for (const std::string_view key : group) {
        const auto value = storage_.data.find(key);
        if (!value || value->size() > remaining_bytes) return false;
        remaining_bytes -= value->size();
        properties.append_string(*value);
      }
    }
  }
  return true;
}

ReadResult ReadExecutor::read_property_page() {
  ForwardList list(storage_, Section(request_.get_list()));
  if (!list.is_undivided() || has_undecided_intents()) return send_empty_reply();
  StoredPage page;
  if (!list.load_headers() || !find_page(list.get_links(), page)) return ReadResult::NeedsLoad;
  ByteBuffer properties;
  if (list.may_have_properties() && !find_properties(page.spans, properties)) {
    return send_empty_reply();
  }
  char* output = allocate_reply(page.next, sizeof(uint32_t) + page.size_bytes + properties.size());
  output = store_value(output, static_cast<uint32_t>(page.size_bytes));
  store_bytes(page.store_links(output), properties.view());
  return ReadResult::Replied;
}

ReadResult ReadExecutor::copy_page(const BlockList& list, CopiedPage& page) const {
  const ScanOrder order = request_.get_order();
  std::optional<RevertedPage> reverted =
      find_undecided_links().revert_page(list, request_.range, request_.limit, order, read_index_);
  if (!reverted) return ReadResult::NeedsLoad;
  if (reverted->is_blocked) return ReadResult::NeedsOutcome;
  page.links = std::move(reverted->links);
  if (reverted->has_more) {
    page.next = get_next_link(page.links.back(), order);
  } else {
    page.next = order == ScanOrder::Ascending ? find_newer_part(list) : find_part_after_gap(list);
  }
  return ReadResult::Replied;
}

ReadResult ReadExecutor::send_copied_page(const BlockList& list) {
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
  std::vector<std::string_view> header_keys;
  header_keys.reserve(keys.size());
  for (const Key& key : keys) header_keys.push_back(key.view().substr(0, section_key_size_bytes));
  storage_.data.prefetch(header_keys);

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
    BlockList list(storage_, Section(request_.get_list()));
    if (request_.limit > 0 && storage_.range.contains(keys[index].view()) && list.load_header()) {
      const ReadResult list_result = copy_page(list, page);
      if (result != ReadResult::Replied) result = list_result;
      if (list_result == ReadResult::Replied) {
        for (const Link link : page.links) newest.add_link({link, request_.vertex});
        remaining_link_count -= page.links.size();
      } else {
        remaining_link_count -= request_.limit;  // Bounds the blocks that load at once.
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

// The range also starts inside the sub-partition if that has merged with one already counted.
std::optional<ReadExecutor::LinkInterval> ReadExecutor::find_link_interval(
    const BlockList& list) const {
  const auto [newest, oldest] = request_.range;
  const std::optional<size_t> end = list.count_links_up_to(newest);
  const std::optional<size_t> begin = oldest == min_link || find_next_part(list)
                                          ? 0
                                          : list.count_links_up_to(get_predecessor(oldest));
  if (!begin || !end) return std::nullopt;
  return LinkInterval{*begin, *end};
}

ReadResult ReadExecutor::count_links(const BlockList& list) {
  const std::optional<LinkInterval> interval = find_link_interval(list);
  if (!interval) return ReadResult::NeedsLoad;
  const UndecidedLinks::Summary undecided = find_undecided_links().summarize_range(request_.range);
  if (undecided.min_log_index <= read_index_) return ReadResult::NeedsOutcome;
  const uint64_t link_count =
      interval->end - interval->begin - undecided.add_count + undecided.removal_count;
  store_value(allocate_reply(find_next_part(list), sizeof(uint64_t)), link_count);
  return ReadResult::Replied;
}

ReadResult ReadExecutor::describe_part(const BlockList& list) {
  const std::optional<LinkInterval> interval = find_link_interval(list);
  if (!interval) return ReadResult::NeedsLoad;
  const auto [begin, end] = *interval;
  const kv::ShardDescriptor& descriptor = state_.shard.get_descriptor();
  PartDescription description{{descriptor.id, end - begin, local_node_}};
  for (const raft::Member& member : descriptor.configuration.members) {
    if (member.role == raft::MemberRole::Learner) continue;
    description.sub_partition.replicas.push_back(member.peer.node);
  }
  const size_t min_sample_distance = (end - begin) / (request_.limit + 1) + 1;
  size_t next_sample_index = begin + min_sample_distance;
  size_t older_link_count = 0;
  for (size_t index = 0; index < list.get_directory_size(); ++index) {
    older_link_count += list.get_block_link_count(index);
    if (older_link_count >= end) break;
    if (older_link_count < next_sample_index) continue;
    next_sample_index = older_link_count + min_sample_distance;
    description.samples.push_back({list.get_block_bound(index), end - older_link_count});
  }
  description.samples.push_back({request_.range.newest, 0});
  std::reverse(description.samples.begin(), description.samples.end());
  const std::string body = encode(description);
  store_bytes(allocate_reply(find_next_part(list), body.size()), body);
  return ReadResult::Replied;
}

ReadResult ReadExecutor::read_index() {
  ForwardList list(storage_, Section(request_.get_list()));
  if (!list.load_headers()) return ReadResult::NeedsLoad;
  auto entries = list.read_index_entries(request_.get_edge().target, request_.limit + 1);
  if (!entries) return ReadResult::NeedsLoad;
  std::optional<Link> next = find_next_part(list.get_index());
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

ReadResult ReadExecutor::find_index_entry(const EdgeId& edge, IndexEntry& entry) const {
  const Intent* intent = state_.intents.find_intent(edge, [](const Intent& candidate) {
    return candidate.records.index_entry && is_undecided(candidate);
  });
  if (intent == nullptr) {
    ForwardList list(storage_, Section(edge.get_forward_list()));
    if (!list.load_headers() || !list.find_time(edge.target, entry.time_ms)) {
      return ReadResult::NeedsLoad;
    }
    entry.may_have_properties = list.may_have_properties();
  } else if (must_wait_for(*intent)) {
    return ReadResult::NeedsOutcome;
  } else if (!intent->is_add) {
    entry = {intent->time_ms, intent->has_properties};
  }
  return ReadResult::Replied;
}

ReadResult ReadExecutor::find_edge(const EdgeId& edge, std::optional<EdgeValue>& value) const {
  IndexEntry entry;
  const ReadResult result = find_index_entry(edge, entry);
  if (result != ReadResult::Replied || !entry.time_ms) return result;
  std::optional<std::string_view> properties = std::string_view();
  if ((request_.kind == ReadKind::GetEdge || request_.kind == ReadKind::GetEdges) &&
      entry.may_have_properties) {
    properties = storage_.data.find(get_properties_key(edge).view());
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
  ForwardList list(storage_, Section(request_.get_list()));
  const bool is_one_list = request_.get_list().direction == Direction::Out && list.load_headers();
  ByteBuffer body;
  size_t neighbor_count = 0;
  std::optional<ReadResult> first_result;
  while (!neighbors.empty()) {
    if (is_one_list && neighbor_count++ % prefetch_group_size == 0) {
      list.prefetch_index_entries(
          neighbors.get_remaining().substr(0, prefetch_group_size * sizeof(VertexId)));
    }
    const EdgeId edge = get_list_edge(request_.get_list(), neighbors.read_value<VertexId>());
    const Section index(hash_vertex(edge.source), edge.type, SectionKind::Index);
    std::optional<EdgeValue> value;
    const ReadResult result = index.is_position_inside({.neighbor = edge.target}, storage_.range)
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
