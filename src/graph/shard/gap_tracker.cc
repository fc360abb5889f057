#include "graph/shard/gap_tracker.h"

#include <algorithm>

#include "graph/read_messages.h"

namespace hivegraph::graph {
namespace {

constexpr Duration seal_timeout = 1s;

}  // namespace

void GapTracker::extend_gap(const ListId& list, Link gap_start) {
  if (context_.reactor.get_time() < next_probe_time_) return;
  next_probe_time_ = MonotonicTime::max();
  request_seal(list, gap_start);
}

void GapTracker::truncate_gap(Link gap_start, Link revoked_start) {
  ++revocation_count_;
  gap_end_ = std::clamp(revoked_start, get_gap_end(gap_start), gap_start);
}

void GapTracker::request_seal(const ListId& list, Link gap_start) {
  const auto request = ReadRequest::for_list(ReadKind::Seal, list, {get_gap_end(gap_start)});
  std::string payload(view_bytes(request));
  payload += Section(list).get_position_key(get_successor(gap_start)).view();
  auto on_reply = [this, list, gap_start, revocation_count = revocation_count_](
                      const absl::StatusOr<std::string_view>& reply) {
    const std::optional<Link> next = reply.ok() ? ReadReply(*reply).next : std::nullopt;
    // The revocation of a seal can overtake the reply that grants it.
    if (!next || revocation_count != revocation_count_) {
      next_probe_time_ = context_.reactor.get_time() + context_.options.gap_probe_interval;
      return;
    }
    gap_end_ = next;
    request_seal(list, gap_start);
  };
  context_.router.send_request(
      request.get_key().view(), payload,
      {kv::RequestKind::Read, kv::Priority::Critical, context_.reactor.get_time() + seal_timeout},
      lifetime_.guard_callback(std::move(on_reply)));
}

}  // namespace hivegraph::graph
