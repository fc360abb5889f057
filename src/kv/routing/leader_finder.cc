#include "kv/routing/leader_finder.h"

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

constexpr Duration min_query_interval = 1ms;
constexpr Duration max_query_interval = 20ms;
constexpr Duration unreachable_query_interval = 100ms;
constexpr Duration unreachable_timeout = 5s;
constexpr Duration report_delay = 1s;
constexpr Duration idle_search_timeout = 30s;
// By then the replicas have also noticed a leader that failed, so a failover uses no proxy.
constexpr Duration proxy_delay = 400ms;

}  // namespace

LeaderFinder::LeaderFinder(Reactor& reactor, rpc::Endpoint& endpoint, RouteTable& routes,
                           Callback<uint64_t> on_found, Callback<NodeId, ShardId> on_deposed)
    : reactor_(reactor),
      endpoint_(endpoint),
      routes_(routes),
      on_found_(std::move(on_found)),
      on_deposed_(std::move(on_deposed)),
      query_timer_(reactor.create_timer([this] { send_queries(); })) {
  endpoint.set_message_handler(
      message_types::leader_report,
      [this](rpc::Address source, std::string_view message) { receive_report(source, message); });
}

bool LeaderFinder::wait_for_leader(ShardId shard, std::string_view key, uint64_t attempt_id,
                                   MonotonicTime start_time) {
  const MonotonicTime now = reactor_.get_time();
  const auto [iterator, is_new] = searches_.try_emplace(shard);
  Search& search = iterator->second;
  if (is_new) {
    // The request's age can come from a pause of this process, so only part of it counts.
    search = {.key = std::string(key),
              .start_time = std::max(start_time, now - unreachable_timeout / 2),
              .query_interval = min_query_interval,
              .earliest_proxy_time = now + proxy_delay};
    query_timer_->schedule_at(now);
  }
  search.last_request_time = now;
  if (now - search.start_time >= unreachable_timeout) return false;
  search.attempt_ids.push_back(attempt_id);
  return true;
}

NodeId LeaderFinder::find_proxy(ShardId shard) {
  const auto entry = searches_.find(shard);
  if (entry == searches_.end()) return NodeId{};
  Search& search = entry->second;
  if (search.proxy != NodeId{} && endpoint_.is_peer_down(search.proxy)) clear_proxy(search);
  search.last_request_time = reactor_.get_time();
  return search.proxy;
}

void LeaderFinder::update_proxy(Search& search, NodeId reporter, const LeaderReport& report) {
  if (!report.can_proxy || !report.route) {
    if (reporter == search.proxy) clear_proxy(search);
  } else if (search.proxy == NodeId{} && reactor_.get_time() >= search.earliest_proxy_time &&
             endpoint_.is_peer_down(report.route->leader)) {
    search.proxy = reporter;
    for (const uint64_t attempt_id : std::exchange(search.attempt_ids, {})) on_found_(attempt_id);
  }
}

// The shard was reachable until now, so its requests may wait for `unreachable_timeout` again.
void LeaderFinder::clear_proxy(Search& search) {
  search.proxy = NodeId{};
  search.start_time = reactor_.get_time();
}

bool LeaderFinder::has_moved(ShardId shard, const Search& search) const {
  const Route* route = routes_.find_route(search.key);
  return route != nullptr && route->descriptor.id != shard;
}

void LeaderFinder::send_queries() {
  const MonotonicTime now = reactor_.get_time();
  MonotonicTime next_query_time = MonotonicTime::max();
  std::vector<ShardId> finished_shards;
  for (auto& [shard, search] : searches_) {
    if (has_moved(shard, search) || now - search.last_request_time > idle_search_timeout) {
      finished_shards.push_back(shard);
      continue;
    }
    if (search.next_query_time <= now) {
      if (const Route* route = routes_.find_route(search.key)) {
        const std::string query = encode(LeaderQuery{shard, search.key});
        bool has_live_member = false;
        for (const raft::Member& member : route->descriptor.configuration.members) {
          has_live_member |= !endpoint_.is_peer_down(member.peer.node);
          endpoint_.send_message({member.peer.node, route->descriptor.lane},
                                 message_types::leader_query, query);
        }
        // Repair can have moved the shard while the metadata shard could not publish that.
        if (!has_live_member && now >= search.earliest_proxy_time) {
          query_other_node(search, route->descriptor.lane, query);
        }
        if (now - search.start_time >= report_delay &&
            search.reported_descriptor != route->descriptor) {
          search.reported_descriptor = route->descriptor;
          on_unreachable_(route->descriptor);
        }
      }
      search.next_query_time = now + search.query_interval;
      search.query_interval = now - search.start_time >= unreachable_timeout
                                  ? unreachable_query_interval
                                  : std::min(search.query_interval * 5 / 4, max_query_interval);
    }
    next_query_time = std::min(next_query_time, search.next_query_time);
  }
  if (next_query_time != MonotonicTime::max()) query_timer_->schedule_at(next_query_time);
  for (const ShardId shard : finished_shards) finish_search(shard);
}

void LeaderFinder::query_node(NodeId node, const Route& route) {
  const ShardDescriptor& shard = route.descriptor;
  endpoint_.send_message({node, shard.lane}, message_types::leader_query,
                         encode(LeaderQuery{shard.id, shard.range.start}));
}

void LeaderFinder::query_other_node(Search& search, Lane lane, std::string_view query) {
  absl::btree_set<NodeId>& nodes = search.unqueried_nodes;
  if (nodes.empty()) nodes = routes_.list_nodes();
  if (nodes.empty()) return;
  endpoint_.send_message({nodes.extract(nodes.begin()).value(), lane}, message_types::leader_query,
                         query);
}

void LeaderFinder::receive_report(rpc::Address source, std::string_view message) {
  const auto report = decode_trusted<LeaderReport>(message);
  if (report.route) {
    const std::string& key = report.route->descriptor.range.start;
    const RouteTarget previous = routes_.find_target(key);
    routes_.update_route(*report.route);
    if (previous.leader != NodeId{} && previous.leader != routes_.find_target(key).leader) {
      on_deposed_(previous.leader, previous.shard);
    }
  }
  const auto search = searches_.find(report.shard);
  if (search == searches_.end()) return;
  // A deposed leader can still claim to lead, but its route is older than its successor's.
  if (has_moved(report.shard, search->second) ||
      (report.is_leader && routes_.find_route(search->second.key)->leader == source.node)) {
    finish_search(report.shard);
  } else {
    update_proxy(search->second, source.node, report);
  }
}

void LeaderFinder::finish_search(ShardId shard) {
  const Search search = std::move(searches_.extract(shard).mapped());
  for (const uint64_t attempt_id : search.attempt_ids) on_found_(attempt_id);
}

}  // namespace hivegraph::kv
