#include "cluster/placement/slowness_monitor.h"

#include "base/logging.h"
#include "cluster/placement/candidacy.h"

namespace hivegraph::cluster {
namespace {

constexpr double leader_share_step = 0.25;  // For each period.
// A transfer pauses its shard for a round trip, and with it every pipelined connection. From this
// delay of the network on, all leaders leave together, so that those pauses overlap.
constexpr double min_simultaneous_pressure = 10;
constexpr size_t nodes_per_evacuation = 6;
constexpr Duration max_claim_retry_delay = 3s;

std::string format_delays(const ResourceDelays& delays) {
  const auto to_ms = [](Duration delay) {
    return std::chrono::duration<double, std::milli>(delay).count();
  };
  return fmt::format(
      "{:.1f} ms for scheduling, {:.1f} ms for the log, {:.1f} ms for reads and {:.1f} ms for the "
      "network",
      to_ms(delays.scheduling), to_ms(delays.log), to_ms(delays.reads), to_ms(delays.network));
}

}  // namespace

SlownessMonitor::SlownessMonitor(NodeContext& context, PeerClient& peer_client,
                                 ReactorStores& stores, MetadataCache& cache)
    : context_(context),
      peer_client_(peer_client),
      stores_(stores),
      cache_(cache),
      prober_(context, peer_client, stores, cache) {
  peer_client.set_handler(report_delays_method,
                          [this](NodeId, DelayQuery query) { return report_delays(query); });
}

ResultTask<DelayReport> SlownessMonitor::report_delays(DelayQuery query) {
  const MonotonicTime now = context_.reactor.get_time();
  if (query != DelayQuery::Probe) {
    detector_.shorten_hold(now, query == DelayQuery::UrgentEvacuationClaim);
  }
  UsageSummary summary = detector_.get_summary();
  summary.client_cost = context_.client_load.compute_node_cost();
  summary.has_client_backlog = context_.client_load.has_backlog(now);
  co_return DelayReport{summary, claims_evacuation_};
}

Task<> SlownessMonitor::monitor_periodically() {
  while (context_.phase == NodePhase::Running) {
    const bool may_idle = context_.slowness == Slowness::None &&
                          detector_.get_summary().median_delays.compute_pressure() < 1;
    const MeasuredPeriod period = co_await prober_.measure_period(may_idle);
    const auto& [delays, loads] = period.usage;
    if (delays.compute_pressure() > 1) {
      log_debug("the delays are {}, at {:.2f} of the cores and {:.0f} disk bytes/s",
                format_delays(delays), loads.cpu_share, loads.disk_bytes_per_second);
    }
    const std::vector<UsageSummary> peers = prober_.list_peer_summaries();
    detector_.add_period(period, peers, context_.reactor.get_time());
    std::vector<uint32_t> peer_costs(peers.size());
    std::ranges::transform(peers, peer_costs.begin(), &UsageSummary::client_cost);
    context_.client_load.update_cluster_cost(std::move(peer_costs));
    condition_.pressure = delays.compute_pressure();
    publish_slowness(detector_.is_urgent() ? delays : detector_.get_summary().median_delays);
    co_await update_leader_share();
  }
}

void SlownessMonitor::publish_slowness(const ResourceDelays& delays) {
  const Slowness slowness = detector_.get_slowness();
  if (context_.slowness.exchange(slowness) == slowness) return;
  publish_candidacy(context_, stores_);
  if (slowness == Slowness::None) {
    log_info("this node is no longer slow");
  } else {
    log_warning("this node is slower than its peers in {}: the delays are {}", format_as(slowness),
                format_delays(delays));
  }
}

Task<> SlownessMonitor::update_leader_share() {
  if (detector_.get_slowness() == Slowness::None) {
    claims_evacuation_ = false;
    condition_.leader_share = 1;
  } else if (detector_.is_delay_ongoing()) {
    if (!claims_evacuation_) co_await claim_evacuation();
    if (!claims_evacuation_) co_return;
    const bool has_long_round_trips = detector_.get_slowness() == Slowness::Network &&
                                      condition_.pressure >= min_simultaneous_pressure;
    const double step = detector_.is_urgent() || has_long_round_trips ? 1 : leader_share_step;
    condition_.leader_share = std::max(condition_.leader_share - step, 0.0);
  }
}

Task<> SlownessMonitor::claim_evacuation() {
  if (context_.reactor.get_time() < next_claim_time_) co_return;
  std::vector<NodeId> peers;
  for (const NodeRecord& node : cache_.get_view()->nodes) {
    if (node.state != NodeState::Removed && node.id != context_.self.id) peers.push_back(node.id);
  }
  const size_t max_claim_count = std::max<size_t>((peers.size() + 1) / nodes_per_evacuation, 1);
  std::erase_if(peers, [this](NodeId id) { return peer_client_.endpoint.is_peer_down(id); });
  claims_evacuation_ = true;
  const auto reports =
      co_await run_concurrently<absl::StatusOr<DelayReport>>(std::move(peers), [this](NodeId id) {
        return peer_client_.call_peer(id, report_delays_method,
                                      detector_.is_urgent() ? DelayQuery::UrgentEvacuationClaim
                                                            : DelayQuery::EvacuationClaim);
      });
  const size_t claim_count = std::ranges::count_if(
      reports, [](const auto& report) { return report.ok() && report->claims_evacuation; });
  claims_evacuation_ = claim_count < max_claim_count;
  if (claims_evacuation_) {
    log_warning("this node transfers its leaders, because it is slow");
  } else {
    log_debug("this node keeps its leaders, because {} others transfer theirs", claim_count);
    next_claim_time_ = context_.reactor.get_time() +
                       Duration(context_.reactor.generate_random() % max_claim_retry_delay.count());
  }
}

}  // namespace hivegraph::cluster
