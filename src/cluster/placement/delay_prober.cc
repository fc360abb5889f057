#include "cluster/placement/delay_prober.h"

#include "base/containers.h"
#include "cluster/gossip.h"

namespace hivegraph::cluster {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration period_duration = 1s;
constexpr Duration mean_sample_interval = 50ms;
constexpr Duration summary_lifetime = 2s;
constexpr size_t probed_peer_count = 2;
constexpr Duration max_log_wait = 250ms;
// A random read occupies a disk about as long as this many sequential bytes do.
constexpr uint64_t read_cost_bytes = 16 * kibibyte;
// Fewer reads in a period delay too few requests to count in full.
constexpr uint64_t min_read_count = 10;
// The reactor submits a read and collects its completion, and can be late for both.
constexpr int iterations_per_read = 2;

// Returns the part of a reactor's lateness that other processes or the hypervisor cause. A process
// that gets most of its cores is delayed by its own work, which would overload its peers too.
double estimate_external_fraction(double cpu_share) {
  constexpr double starved_share = 0.25;
  constexpr double busy_share = 0.75;
  return std::clamp((busy_share - cpu_share) / (busy_share - starved_share), 0.0, 1.0);
}

}  // namespace

Task<MeasuredPeriod> DelayProber::measure_period(bool may_idle) {
  const Counters start = co_await read_counters();
  const bool is_idle =
      std::exchange(activity_count_, start.activity_count) == start.activity_count && may_idle;
  if (is_idle) co_await sleep_for(context_.reactor, period_duration);
  std::vector<Sample> samples;
  do {
    samples.push_back(co_await take_sample(is_idle ? std::vector<NodeId>() : choose_peers()));
  } while (context_.reactor.get_time() < start.time + period_duration);
  const Counters end = co_await read_counters();
  co_return summarize_period(samples, start, end);
}

Task<DelayProber::Counters> DelayProber::read_counters() {
  Counters counters{.time = context_.reactor.get_time(),
                    .process = context_.runtime.read_process_usage(),
                    .activity_count = stores_.node_store.get_log().get_end_position()};
  for (size_t index = 0; index < context_.runtime.get_reactor_count(); ++index) {
    const ReadWaits waits = context_.runtime.get_reactor(index).get_scheduler().get_read_waits();
    counters.read_waits.count += waits.count;
    counters.read_waits.duration += waits.duration;
  }
  counters.activity_count += counters.read_waits.count;
  co_await stores_.visit_stores(
      [&](kv::Store& store) { counters.activity_count += store.get_lookup_count(); });
  co_return counters;
}

double DelayProber::compute_cpu_share(Duration cpu_time, Duration elapsed) const {
  return Seconds(cpu_time) / elapsed / static_cast<double>(context_.runtime.get_reactor_count());
}

MeasuredPeriod DelayProber::summarize_period(const std::vector<Sample>& samples,
                                             const Counters& start, const Counters& end) const {
  const Duration elapsed = end.time - start.time;
  const uint64_t read_count = end.read_waits.count - start.read_waits.count;
  const uint64_t disk_bytes =
      end.process.disk_bytes - start.process.disk_bytes + (read_count * read_cost_bytes);
  const ResourceLoads loads{
      .cpu_share = compute_cpu_share(end.process.cpu_time - start.process.cpu_time, elapsed),
      .disk_bytes_per_second = static_cast<double>(disk_bytes) / Seconds(elapsed).count()};

  ResourceDelays delays;
  ResourceDelays external;
  const auto count = std::ssize(samples);
  const auto log_count = std::ranges::count_if(
      samples, [](const Sample& sample) { return sample.log_delay.has_value(); });
  for (const Sample& sample : samples) {
    const double fraction = estimate_external_fraction(std::max(sample.cpu_share, loads.cpu_share));
    delays.scheduling += sample.lateness / count;
    delays.network += sample.added_round_trip / count;
    if (sample.log_delay) delays.log += *sample.log_delay / log_count;
    external.scheduling += duration_cast<Duration>(fraction * sample.lateness / count);
    external.network += duration_cast<Duration>(fraction * sample.added_round_trip / count);
  }
  const Duration read_duration = end.read_waits.duration - start.read_waits.duration;
  const Duration read_wait =
      read_duration / static_cast<int64_t>(std::max(read_count, min_read_count));
  delays.reads = std::max(read_wait - (iterations_per_read * delays.scheduling), Duration::zero());
  external.reads = delays.reads;
  external.log = std::max(delays.log - delays.scheduling, Duration::zero());
  return {{delays, loads},
          external,
          Seconds(read_duration) / elapsed,
          context_.client_load.has_backlog(end.time)};
}

std::vector<UsageSummary> DelayProber::list_peer_summaries() const {
  std::vector<UsageSummary> summaries;
  for (const auto& [id, peer] : peers_) {
    if (context_.reactor.get_time() < peer.summary_expiry_time) summaries.push_back(peer.summary);
  }
  return summaries;
}

std::vector<NodeId> DelayProber::choose_peers() {
  std::vector<NodeId> ids = list_gossip_peers(*cache_.get_view(), context_.self.id);
  absl::erase_if(peers_, [&](const auto& entry) { return !contains(ids, entry.first); });
  std::erase_if(ids, [this](NodeId id) { return peer_client_.endpoint.is_peer_down(id); });
  while (ids.size() > probed_peer_count) {
    ids[context_.reactor.generate_random() % ids.size()] = ids.back();
    ids.pop_back();
  }
  return ids;
}

Task<DelayProber::Sample> DelayProber::take_sample(std::vector<NodeId> peers) {
  const size_t index = sample_count_++ % context_.runtime.get_reactor_count();
  Reactor& reactor = context_.runtime.get_reactor(index);
  co_await switch_to(reactor);
  // A random interval cannot synchronize with a periodic stall.
  const Duration interval = (mean_sample_interval / 2) +
                            Duration(reactor.generate_random() % mean_sample_interval.count());
  const MonotonicTime start_time = reactor.get_time();
  const Duration thread_cpu_time = reactor.read_thread_cpu_time();
  const Duration process_cpu_time = context_.runtime.read_process_usage().cpu_time;
  co_await sleep_for(reactor, interval);
  const Duration elapsed = reactor.get_time() - start_time;
  const double thread_share = Seconds(reactor.read_thread_cpu_time() - thread_cpu_time) / elapsed;
  const double process_share =
      compute_cpu_share(context_.runtime.read_process_usage().cpu_time - process_cpu_time, elapsed);
  Sample sample{.lateness = elapsed - interval, .cpu_share = std::max(thread_share, process_share)};
  co_await switch_to(context_.reactor);

  sample.log_delay = co_await measure_log_delay();
  const auto round_trips = co_await run_concurrently<std::optional<Duration>>(
      std::move(peers), std::bind_front(&DelayProber::probe_peer, this));
  // One slow link does not show which of its nodes is the cause. A failed probe is the minimum.
  if (round_trips.size() == probed_peer_count) {
    sample.added_round_trip = std::ranges::min(round_trips).value_or(0s);
  }
  co_return sample;
}

Task<std::optional<Duration>> DelayProber::measure_log_delay() {
  const storage::Log& log = stores_.node_store.get_log();
  const storage::LogPosition position = log.get_end_position();
  const MonotonicTime start_time = context_.reactor.get_time();
  std::optional<Duration> delay;
  while (log.get_durable_position() < position && delay < max_log_wait) {
    delay = context_.reactor.get_time() - start_time;
    co_await sleep_for(context_.reactor, 2ms + (*delay / 4));
  }
  co_return delay;
}

Task<std::optional<Duration>> DelayProber::probe_peer(NodeId id) {
  const MonotonicTime start_time = context_.reactor.get_time();
  const absl::StatusOr<DelayReport> report =
      co_await peer_client_.call_peer(id, report_delays_method, DelayQuery::Probe);
  if (!report.ok()) co_return std::nullopt;
  const MonotonicTime now = context_.reactor.get_time();
  Peer& peer = peers_[id];
  peer = {std::min(peer.min_round_trip, now - start_time), report->summary, now + summary_lifetime};
  co_return now - start_time - peer.min_round_trip;
}

}  // namespace hivegraph::cluster
