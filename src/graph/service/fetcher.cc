#include "graph/service/fetcher.h"

#include <algorithm>
#include <cmath>

namespace hivegraph::graph {
namespace {

constexpr rpc::MessageType relay_message_type{96};
// When a shared fetch fails or takes this long, its reads retry without delaying later ones.
constexpr Duration shared_fetch_timeout = 250ms;
// A larger page that continues a scan yields to interactive requests.
constexpr size_t max_interactive_limit = 1000;
constexpr double min_router_count = 18;
constexpr double max_router_count = 160;  // Sampling cannot measure the rate for a greater count.

// A leader receives the reads of all routers. A fetch also takes longer in a larger cluster, so
// that more reads share it. See journal/scaling.md.
double compute_hot_rate(const ReactorContext& context) {
  const double ratio =
      min_router_count / std::clamp(static_cast<double>(context.router.get_router_count()),
                                    min_router_count, max_router_count);
  return context.options.hot_reads_per_second * ratio * std::sqrt(ratio);
}

}  // namespace

Fetcher::Fetcher(ReactorContext& context) : context_(context), relays_(context) {
  context.endpoint.set_call_handler(
      relay_message_type,
      [this](rpc::Address, std::string_view payload, rpc::CallResponder responder) {
        relay_fetch(payload, std::move(responder));
      });
}

void Fetcher::sample_read(const ListId& list) {
  const uint64_t period = context_.options.read_sampling_period;
  reads_until_sample_ = compute_sampling_interval(period, context_.reactor.generate_random());
  hot_rate_ = compute_hot_rate(context_);
  read_rates_.add_events(list, period, context_.reactor.get_time());
}

bool Fetcher::is_hot(const ListId& list) const {
  return read_rates_.get_max_rate() >= hot_rate_ && read_rates_.get_rate(list) >= hot_rate_;
}

std::vector<HotList> Fetcher::get_hot_lists(size_t max_list_count) {
  read_rates_.advance_window(context_.reactor.get_time());
  std::vector<HotList> lists = read_rates_.estimate_busiest_lists(max_list_count);
  for (HotList& entry : lists) entry.relay_count = relays_.get_relay_count(entry.list);
  return lists;
}

void Fetcher::fetch(const ReadRequest& request, MonotonicTime deadline,
                    kv::ResponseCallback on_reply, kv::CallbackObjects objects) {
  // A coalesced read can wait for two fetches.
  const Duration max_wait = 2 * (context_.options.relay_timeout + shared_fetch_timeout) + 50ms;
  if (is_hot(request.get_list()) && deadline > context_.reactor.get_time() + max_wait) {
    join_group(request, /*is_relayed=*/false, {deadline, std::move(on_reply)});
  } else {
    send_to_leader(request, deadline, std::move(on_reply), objects);
  }
}

void Fetcher::send_to_leader(const ReadRequest& request, MonotonicTime deadline,
                             kv::ResponseCallback on_reply, kv::CallbackObjects objects) {
  const bool is_deep_scan = request.limit > max_interactive_limit && !request.starts_at_list_end();
  const kv::Priority priority = is_deep_scan ? kv::Priority::Bulk : kv::Priority::Interactive;
  context_.router.send_request(request.get_key().view(), view_bytes(request),
                               {kv::RequestKind::Read, priority, deadline, objects},
                               std::move(on_reply));
}

void Fetcher::relay_fetch(std::string_view payload, rpc::CallResponder responder) {
  auto on_reply = [this, responder = std::move(responder),
                   start_time = context_.reactor.get_time()](
                      const absl::StatusOr<std::string_view>& reply) mutable {
    if (!reply.ok()) return responder(reply.status());
    responder(trace::encode_relayed_reply(*reply, start_time, context_.reactor.get_time()));
  };
  join_group(ByteReader(payload).read_value<ReadRequest>(), /*is_relayed=*/true,
             {.on_done = std::move(on_reply)});
}

Fetcher::GroupKey Fetcher::make_group_key(const ReadRequest& request, bool is_relayed) {
  GroupKey key{};
  store_value(store_value(key.data(), request), static_cast<uint8_t>(is_relayed));
  return key;
}

void Fetcher::join_group(ReadRequest request, bool is_relayed, Waiter waiter) {
  const size_t fetch_count = std::exchange(request.fetch_count, 0);
  std::unique_ptr<Group>& group = groups_[make_group_key(request, is_relayed)];
  const bool is_new = group == nullptr;
  if (is_new) {
    if (free_groups_.empty()) free_groups_.push_back(std::make_unique<Group>());
    group = std::move(free_groups_.back());
    free_groups_.pop_back();
    group->request = request;
    group->is_relayed = is_relayed;
    group->tracer = {};
  }
  group->waiting.push_back(std::move(waiter));
  group->waiting_fetch_count += fetch_count;
  // Deferred, so that the reads of this reactor iteration share the fetch.
  if (is_new) {
    context_.reactor.defer(Phase::Process,
                           [this, created = group.get()] { start_fetch(*created); });
  }
}

void Fetcher::start_fetch(Group& group) {
  std::swap(group.sharing, group.waiting);
  context_.statistics.coalesced_read_count += group.sharing.size() - 1;
  ReadRequest request = group.request;
  request.fetch_count = static_cast<uint16_t>(
      std::clamp<size_t>(std::exchange(group.waiting_fetch_count, 0), 1, UINT16_MAX));
  // A read that no other shares, such as a page of one scan, gains nothing from a relay.
  group.is_common = group.is_relayed || request.starts_at_list_end() || group.sharing.size() > 1;
  if (!group.is_common) request.fetch_count = 0;
  const std::optional<rpc::Address> relay = group.is_common && !group.is_relayed
                                                ? relays_.choose_relay(request.get_list())
                                                : std::nullopt;
  if (!relay) {
    send_shared_fetch(group, request);
    return;
  }
  ++context_.statistics.relayed_fetch_count;
  context_.endpoint.call(
      *relay, relay_message_type, view_bytes(request), context_.options.relay_timeout,
      rpc::Channel::Default,
      [this, &group, request, node = relay->node,
       start_time = context_.reactor.get_time()](const absl::StatusOr<std::string_view>& reply) {
        trace::Trace trace(start_time);
        const trace::ResponseScope scope(trace);
        if (reply.ok()) {
          ByteReader input(*reply);
          trace.append_reply(input, context_.reactor.get_time(), node);
          finish_fetch(group, input.get_remaining());
          return;
        }
        trace.end_stage(trace::Stage::Hop, context_.reactor.get_time(), node);
        ++context_.statistics.relay_timeout_count;
        relays_.report_failure(node);
        send_shared_fetch(group, request);
      });
}

void Fetcher::send_shared_fetch(Group& group, const ReadRequest& request) {
  send_to_leader(request, context_.reactor.get_time() + shared_fetch_timeout,
                 [this, &group](const absl::StatusOr<std::string_view>& reply) {
                   finish_fetch(group, reply);
                 });
}

// The retry is shared too: one for each read would keep a leader overloaded once it has been slow.
void Fetcher::retry_fetch(const ReadRequest& request, std::vector<Waiter> waiters) {
  const MonotonicTime deadline = get_earliest_deadline(waiters);
  auto on_reply = [this, request, waiters = std::move(waiters)](
                      const absl::StatusOr<std::string_view>& reply) mutable {
    waiters = complete_waiters(std::move(waiters), reply, context_.reactor.get_time());
    if (!waiters.empty()) retry_fetch(request, std::move(waiters));
  };
  send_to_leader(request, deadline, std::move(on_reply));
}

void Fetcher::finish_fetch(Group& group, const absl::StatusOr<std::string_view>& reply) {
  if (reply.ok() && group.is_common) {
    relays_.set_relay_count(group.request.get_list(), ReadReply(*reply).relay_count);
  }
  const trace::Trace trace = group.tracer.finish_fetch(context_.reactor.get_time());
  const trace::ResponseScope scope(trace);
  // A callback can join this group again, which changes only `waiting`.
  if (reply.ok() || group.is_relayed) {
    for (Waiter& waiter : group.sharing) waiter.on_done(reply);
  } else {
    retry_fetch(group.request, std::move(group.sharing));
  }
  group.sharing.clear();
  if (group.waiting.empty()) {
    free_groups_.push_back(
        std::move(groups_.extract(make_group_key(group.request, group.is_relayed)).mapped()));
  } else {
    context_.reactor.defer(Phase::Process, [this, &group] { start_fetch(group); });
  }
}

}  // namespace hivegraph::graph
