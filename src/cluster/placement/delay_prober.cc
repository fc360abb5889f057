#include "cluster/placement/delay_prober.h"

#include "base/containers.h"
#include "base/logging.h"
#include "cluster/gossip.h"
#include "cluster/message_types.h"
#include "cluster/placement/candidacy.h"

namespace hivegraph::cluster {
namespace {

constexpr PeerMethod<std::monostate, ResourceDelays> report_delays_method{
    message_types::report_delays, 1s};

constexpr Duration period_duration = 1s;
constexpr Duration mean_sample_interval = 50ms;
constexpr size_t probed_peer_count = 2;
constexpr Duration max_log_wait = 250ms;
// A reactor above this CPU share is delayed by its own work. Moving all of that work to its peers
// would overload them too.
constexpr double max_sampled_cpu_share = 0.75;

}  // namespace

DelayProber::DelayProber(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                         MetadataCache& cache)
    : context_(context), peer_client_(peer_client), stores_(stores), cache_(cache) {
  peer_client.set_handler(report_delays_method,
                          [this](NodeId, std::monostate) { return report_delays(); });
}

ResultTask<ResourceDelays> DelayProber::report_delays() const {
  co_return unfiltered_history_.get_reference_delays();
}

Task<> DelayProber::probe_periodically() {
  while (context_.phase == NodePhase::Running) {
    const bool is_idle =
        !co_await has_new_activity() && !detector_.get_persistent_delays().are_significant();
    const std::vector<NodeId> peers = is_idle ? std::vector<NodeId>() : choose_peers();
    const MonotonicTime end_time = context_.reactor.get_time() + period_duration;
    if (is_idle) co_await sleep_for(context_.reactor, period_duration);
    const size_t first_sample_index = sample_count_;
    ResourceDelays delays = co_await sample_delays(peers);
    while (context_.reactor.get_time() < end_time) delays.raise_to(co_await sample_delays(peers));

    // A busy reactor has some samples with a low CPU share, in which other threads used its core.
    if (2 * std::exchange(busy_sample_count_, 0) > sample_count_ - first_sample_index) {
      delays.scheduling = delays.network = {};
    }
    unfiltered_history_.add_period(std::exchange(unfiltered_delays_, {}));
    detector_.add_period(delays);
    const Slowness slowness = detector_.update_slowness(peer_delays_, context_.reactor.get_time());
    if (context_.slowness.exchange(slowness) == slowness) continue;
    publish_candidacy(context_, stores_);
    if (slowness == Slowness::None) {
      log_info("this node is no longer slow");
      continue;
    }
    const ResourceDelays medians = detector_.get_persistent_delays();
    log_warning(
        "this node transfers its leaders because its {} is slower than its peers': the delays are "
        "{} ms for scheduling, {} ms for the log and {} ms for the network",
        format_as(slowness), medians.scheduling / 1ms, medians.log / 1ms, medians.network / 1ms);
  }
}

Task<bool> DelayProber::has_new_activity() {
  uint64_t activity_count = stores_.node_store.get_log().get_end_position();
  co_await stores_.visit_stores(
      [&](kv::Store& store) { activity_count += store.get_lookup_count(); });
  co_return std::exchange(activity_count_, activity_count) != activity_count;
}

std::vector<NodeId> DelayProber::choose_peers() {
  std::vector<NodeId> peers = list_gossip_peers(*cache_.get_view(), context_.self.id);
  absl::erase_if(min_round_trips_,
                 [&](const auto& entry) { return !contains(peers, entry.first); });
  std::erase_if(peers, [this](NodeId peer) { return peer_client_.endpoint.is_peer_down(peer); });
  while (peers.size() > probed_peer_count) {
    peers[context_.reactor.generate_random() % peers.size()] = peers.back();
    peers.pop_back();
  }
  return peers;
}

Task<ResourceDelays> DelayProber::sample_delays(std::vector<NodeId> peers) {
  const size_t index = sample_count_++ % context_.runtime.get_reactor_count();
  Reactor& reactor = context_.runtime.get_reactor(index);
  co_await switch_to(reactor);
  // A random interval cannot synchronize with a periodic stall.
  const Duration interval = (mean_sample_interval / 2) +
                            Duration(reactor.generate_random() % mean_sample_interval.count());
  const MonotonicTime start_time = reactor.get_time();
  const Duration start_cpu_time = reactor.read_thread_cpu_time();
  co_await sleep_for(reactor, interval);
  const Duration elapsed = reactor.get_time() - start_time;
  const bool is_busy =
      reactor.read_thread_cpu_time() - start_cpu_time > max_sampled_cpu_share * elapsed;
  ResourceDelays delays;
  co_await switch_to(context_.reactor);

  delays.log = co_await measure_log_delay();
  const auto samples = co_await run_concurrently<std::optional<PeerSample>>(
      std::move(peers), std::bind_front(&DelayProber::probe_peer, this));
  peer_delays_.clear();
  Duration added_round_trip = Duration::max();
  for (const std::optional<PeerSample>& sample : samples) {
    if (!sample) continue;
    peer_delays_.push_back(sample->delays);
    added_round_trip = std::min(added_round_trip, sample->added_round_trip);
  }
  delays.scheduling = elapsed - interval;
  // One slow link does not show which of its nodes is the cause.
  if (peer_delays_.size() == probed_peer_count) delays.network = added_round_trip;
  unfiltered_delays_.raise_to(delays);
  if (is_busy) {
    ++busy_sample_count_;
    delays.scheduling = delays.network = {};
  }
  co_return delays;
}

Task<Duration> DelayProber::measure_log_delay() {
  const storage::Log& log = stores_.node_store.get_log();
  const storage::LogPosition position = log.get_end_position();
  const MonotonicTime start_time = context_.reactor.get_time();
  Duration delay{};
  while (log.get_durable_position() < position && delay < max_log_wait) {
    delay = context_.reactor.get_time() - start_time;
    co_await sleep_for(context_.reactor, 2ms + (delay / 4));
  }
  co_return delay;
}

Task<std::optional<DelayProber::PeerSample>> DelayProber::probe_peer(NodeId peer) {
  const MonotonicTime start_time = context_.reactor.get_time();
  const absl::StatusOr<ResourceDelays> delays =
      co_await peer_client_.call_peer(peer, report_delays_method, {});
  if (!delays.ok()) co_return std::nullopt;
  const Duration round_trip = context_.reactor.get_time() - start_time;
  Duration& min_round_trip = min_round_trips_.try_emplace(peer, round_trip).first->second;
  min_round_trip = std::min(min_round_trip, round_trip);
  co_return PeerSample{*delays, round_trip - min_round_trip};
}

}  // namespace hivegraph::cluster
