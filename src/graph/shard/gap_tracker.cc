#include "graph/shard/gap_tracker.h"

#include <algorithm>

#include "graph/read_messages.h"

namespace hivegraph::graph {
namespace {

constexpr Duration seal_timeout = 1s;

}  // namespace

void GapTracker::extend_gap(const ListId& list, ScanOrder order, Link gap_start) {
  Gap& gap = get_gap(order);
  if (context_.reactor.get_time() < gap.next_probe_time) return;
  gap.next_probe_time = MonotonicTime::max();
  request_seal(list, order, gap_start);
}

void GapTracker::truncate_gap(ScanOrder order, Link gap_start, const LinkRange& revoked) {
  const Link gap_end = get_gap_end(order, gap_start);
  Gap& gap = get_gap(order);
  ++gap.revocation_count;
  gap.end = std::clamp(revoked.get_start(order), std::min(gap_start, gap_end),
                       std::max(gap_start, gap_end));
}

void GapTracker::request_seal(const ListId& list, ScanOrder order, Link gap_start) {
  const bool is_ascending = order == ScanOrder::Ascending;
  const auto request =
      ReadRequest::for_list(is_ascending ? ReadKind::AscendingSeal : ReadKind::Seal, list,
                            LinkRange().get_remainder(get_gap_end(order, gap_start), order));
  const Link last_position = is_ascending ? get_predecessor(gap_start) : get_successor(gap_start);
  std::string payload(view_bytes(request));
  payload += Section(list).get_position_key(last_position).view();
  auto on_reply = [this, list, order, gap_start,
                   revocation_count = get_gap(order).revocation_count](
                      const absl::StatusOr<std::string_view>& reply) {
    Gap& gap = get_gap(order);
    const std::optional<Link> next = reply.ok() ? ReadReply(*reply).next : std::nullopt;
    // The revocation of a seal can overtake the reply that grants it.
    if (!next || revocation_count != gap.revocation_count) {
      gap.next_probe_time = context_.reactor.get_time() + context_.options.gap_probe_interval;
      return;
    }
    gap.end = next;
    request_seal(list, order, gap_start);
  };
  context_.router.send_request(
      request.get_key().view(), payload,
      {kv::RequestKind::Read, kv::Priority::Critical, context_.reactor.get_time() + seal_timeout},
      lifetime_.guard_callback(std::move(on_reply)));
}

}  // namespace hivegraph::graph
