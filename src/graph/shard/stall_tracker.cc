#include "graph/shard/stall_tracker.h"

#include "graph/read_messages.h"

namespace hivegraph::graph {
namespace {

constexpr Duration probe_timeout = 5s;
constexpr Duration probe_interval = 50ms;

}  // namespace

void StallTracker::report_stall(const Key& key) {
  const kv::Route* route = context_.router.get_routes().find_route(key.view());
  if (route == nullptr || stalls_.contains(route->descriptor.id)) return;
  const ShardId shard = route->descriptor.id;
  stalls_[shard] = {context_.reactor.get_time(), key,
                    context_.reactor.create_timer([this, shard] { send_probe(shard); })};
  send_probe(shard);
}

void StallTracker::send_probe(ShardId shard) {
  context_.router.send_request(
      stalls_.at(shard).probe_key.view(), view_bytes(ReadRequest{.kind = ReadKind::Probe}),
      {kv::RequestKind::Read, kv::Priority::Critical, context_.reactor.get_time() + probe_timeout},
      [this, shard](const absl::StatusOr<std::string_view>& reply) {
        if (reply.ok()) {
          stalls_.erase(shard);
        } else {
          stalls_.at(shard).probe_timer->schedule_after(probe_interval);
        }
      });
}

std::optional<Duration> StallTracker::find_stall_duration(const Key& key) const {
  const kv::Route* route = context_.router.get_routes().find_route(key.view());
  const auto stall = route == nullptr ? stalls_.end() : stalls_.find(route->descriptor.id);
  if (stall == stalls_.end()) return std::nullopt;
  return context_.reactor.get_time() - stall->second.start_time;
}

}  // namespace hivegraph::graph
