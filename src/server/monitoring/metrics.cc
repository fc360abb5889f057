#include "server/monitoring/metrics.h"

#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>
#include <span>

#include "server/commands/commands.h"

namespace hivegraph::server {
namespace {

// A name that ends in "_total" is a counter, and any other a gauge.
struct Metric {
  // How the values of the reactors give that of the node.
  enum class Aggregation : uint8_t { Sum, Maximum };

  std::string_view name;
  uint64_t value;
  std::string_view help;
  Aggregation aggregation = Aggregation::Sum;
};

std::vector<Metric> list_engine_metrics(const kv::StoreStatistics& store) {
  const slices::StoreMetrics& counters = store.engine_metrics;
  const slices::StoreUsage& usage = store.engine_usage;
  constexpr auto maximum = Metric::Aggregation::Maximum;
  return {
      {"cache_bytes", store.cache_bytes, "Memory of the cached pages."},
      {"cache_capacity_bytes", store.cache_capacity_bytes, "Memory that the cache may use now."},
      {"cache_hits_total", store.cache_hit_count, "Pages found in the cache."},
      {"cache_loads_total", counters.loaded_page_count, "Pages read from disk for a request."},
      {"cache_preloads_total", counters.prefetched_page_count, "Pages read to warm the cache."},
      {"cache_evictions_total", store.cache_eviction_count, "Pages evicted for lack of memory."},
      {"load_waits_total", counters.miss_count, "Reads that waited for the disk."},
      {"open_slices", usage.open_slice_count, "Slices whose page table and deltas are in memory."},
      {"open_slice_bytes", usage.open_bytes, "Memory of their page tables and indexed deltas."},
      {"slice_opens_total", counters.opened_slice_count, "Page tables and deltas read from disk."},
      {"slice_evictions_total", counters.closed_slice_count, "Slices closed for lack of memory."},
      {"folded_pages_total", counters.folded_page_count,
       "Pages merged with their deltas in memory."},
      {"base_bytes", usage.base_bytes, "Estimated size of the replicas' bases."},
      {"delta_bytes", usage.delta_bytes, "Size of the deltas that await a rewrite."},
      {"unsaved_delta_bytes", usage.unsaved_bytes, "Memory of the deltas that await a checkpoint."},
      {"checkpoints_total", counters.checkpoint_count, "Checkpoints written."},
      {"rewrites_total", counters.rewrite_count, "Merges of deltas into new bases."},
      {"delta_resaves_total", counters.resave_count, "Slices whose deltas were saved again."},
      {"scrubbed_bytes_total", counters.scrubbed_bytes, "Stored bytes checked for damage."},
      {"scrub_passes_total", counters.scrub_pass_count,
       "Complete checks of one reactor's replicas."},
      {"engine_memory_bytes", store.engine_memory_bytes, "Memory of the engine, with its cache."},
      {"engine_committed_bytes_total", counters.written_delta_bytes,
       "Bytes of delta files written."},
      {"engine_manifest_bytes_total", counters.written_manifest_bytes,
       "Bytes of manifests written."},
      {"engine_compacted_bytes_total", counters.written_base_bytes, "Bytes written by rewrites."},
      {"rewrite_backlog_percent", static_cast<uint64_t>(std::lround(100 * store.backlog)),
       "How far the most delayed reactor's rewrites lag. At 100, writes slow down.", maximum},
      {"engine_overloaded", store.is_overloaded,
       "1 while the writes of a reactor wait for a checkpoint or for rewrites.", maximum},
      {"engine_waiting_for_space", store.is_waiting_for_space,
       "1 while rewrites pause for lack of disk space.", maximum},
      {"engine_busy", !store.is_engine_idle, "1 while a rewrite, scrub or prefetch is due.",
       maximum},
  };
}

std::vector<Metric> list_reactor_metrics(const ReactorSample& sample) {
  const FrontendStatistics& frontend = sample.frontend;
  const kv::StoreStatistics& store = sample.store;
  const graph::GraphStatistics& graph = sample.graph;
  std::vector<Metric> metrics = {
      {"connected_clients", frontend.connection_count, "Open client connections."},
      {"client_memory_bytes", frontend.request_memory_bytes + frontend.input_memory_bytes,
       "Memory of client requests, replies and input buffers."},
      {"dropped_connections_total", frontend.dropped_connection_count,
       "Client connections closed by the node."},
      {"memory_waits_total", frontend.memory_wait_count, "Large requests that queued for memory."},
      {"credit_retries_total", frontend.credit_retry_count,
       "Reads repeated because their reply exceeded the reserved memory."},
      {"slow_requests_total", frontend.slow_request_count, "Requests over --slow-request-ms."},
      {"replicas", store.replica_count, "Replicas on this node."},
      {"leaders", store.leader_count, "Shards that this node leads."},
      {"leaderless_replicas", sample.leaderless_replica_count, "Replicas that know no leader."},
      {"degraded_shards", sample.degraded_shard_count,
       "Shards led here with a replica that is down or far behind."},
      {"unrepaired_shards", sample.unrepaired_shard_count,
       "Shards led here that await `verify --repair`."},
      {"damaged_replicas", store.damaged_replica_count, "Damaged replicas that await a snapshot."},
      {"damage_detections_total", store.detected_damage_count, "Replicas found to be damaged."},
      {"raft_log_bytes", store.raft_log_size_bytes, "Memory of Raft entries."},
      {"retained_log_bytes", store.retained_log_size_bytes,
       "Disk space of the entries that absent or lagging replicas lack."},
      {"received_log_bytes_total", store.received_log_bytes, "Retained entries received."},
      {"elections_total", store.election_count, "Elections won."},
      {"splits_total", store.split_count, "Shard splits."},
      {"merges_total", store.merge_count, "Shard merges."},
      {"installed_snapshots_total", store.installed_snapshot_count, "Snapshots received."},
      {"shard_refusals_total", store.refused_request_count, "Requests refused by a full shard."},
      {"coalesced_reads_total", graph.coalesced_read_count, "Reads that shared a fetch."},
      {"relayed_fetches_total", graph.relayed_fetch_count, "Fetches sent through a relay."},
      {"relay_timeouts_total", graph.relay_timeout_count, "Fetches that a relay did not answer."},
      {"intent_waits_total", graph.intent_wait_count, "Reads that waited for a write's outcome."},
      {"aborted_intents_total", graph.aborted_intent_count, "Writes settled as not applied."},
      {"delayed_writes_total", graph.delayed_write_count,
       "Writes queued behind another write or a stalled shard."},
  };
  std::ranges::copy(list_engine_metrics(store), std::back_inserter(metrics));
  return metrics;
}

std::vector<Metric> list_node_metrics(const NodeSample& sample) {
  std::vector<Metric> totals = list_reactor_metrics(sample.reactors.front());
  for (const ReactorSample& reactor : std::span(sample.reactors).subspan(1)) {
    const std::vector<Metric> metrics = list_reactor_metrics(reactor);
    for (size_t index = 0; index < totals.size(); ++index) {
      uint64_t& total = totals[index].value;
      const auto [name, value, help, aggregation] = metrics[index];
      total = aggregation == Metric::Aggregation::Sum ? total + value : std::max(total, value);
    }
  }
  const rpc::TransportStatistics& transport = sample.transport;
  const std::initializer_list<Metric> node_metrics = {
      {"serving", sample.is_serving, "1 while the node serves."},
      {"decommissioned", sample.is_decommissioned, "1 once the node has been decommissioned."},
      {"remaining_capacity_percent", sample.get_remaining_capacity_percent(),
       "Estimated unused capacity of the busiest reactor."},
      {"memory_limit_bytes", sample.memory_limit_bytes, "The limit set by --memory-mib."},
      {"used_disk_bytes", sample.process.used_disk_bytes, "Size of the data directory."},
      {"free_disk_bytes", sample.process.free_disk_bytes, "Free space of its file system."},
      {"disk_full", sample.is_disk_full, "1 while its shards refuse new data."},
      {"superseded_histories", sample.superseded_history_count,
       "Replicas and stores in superseded/, whose writes the cluster may lack."},
      {"slow", sample.is_slow, "1 while the node is too slow to lead shards."},
      {"tls_certificate_expiry_timestamp_seconds",
       static_cast<uint64_t>(sample.certificate_expiry_time.time_since_epoch() / 1s),
       "Unix time of the first expiry in the certificate chain; 0 without TLS."},
      {"reload_failures_total", sample.reload_failure_count,
       "Failed reloads of certificates or users."},
      {"connected_peers", transport.connected_peer_count, "Nodes with an open connection."},
      {"peer_failures_total", transport.peer_down_count, "Times that a peer became unreachable."},
      {"peer_sent_messages_total", transport.sent_message_count, "Messages sent to peers."},
      {"peer_sent_batches_total", transport.sent_batch_count, "Batches that carried them."},
      {"peer_sent_bytes_total", transport.sent_size_bytes, "Bytes sent to peers."},
      {"peer_received_bytes_total", transport.received_size_bytes, "Bytes received from peers."},
      {"engine_disk_bytes", sample.process.engine_disk_bytes,
       "Size of the base, delta and manifest files."},
  };
  totals.insert(totals.end(), node_metrics);
  return totals;
}

LatencyHistogram sum_latencies(const NodeSample& sample, const CommandSpec& command) {
  LatencyHistogram total;
  for (const ReactorSample& reactor : sample.reactors) {
    total += reactor.frontend.command_latencies[get_command_table().get_index(command)];
  }
  return total;
}

std::string format_header(std::string_view name, std::string_view type, std::string_view help) {
  return fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
}

std::string format_scalar(std::string_view name, auto value, std::string_view help) {
  return format_header(name, name.ends_with("_total") ? "counter" : "gauge", help) +
         fmt::format("{} {}\n", name, value);
}

double to_seconds(Duration duration) { return static_cast<double>(duration.count()) / 1e9; }

// `label` has the form name="value".
std::string format_histogram(std::string_view name, std::string_view label,
                             const LatencyHistogram& histogram) {
  std::string text;
  uint64_t count = 0;
  for (size_t index = 0; index < histogram.counts.size(); ++index) {
    count += histogram.counts[index];
    const std::string bound = index + 1 == histogram.counts.size()
                                  ? "+Inf"
                                  : fmt::to_string(to_seconds(LatencyHistogram::get_bound(index)));
    text += fmt::format("{}_bucket{{{},le=\"{}\"}} {}\n", name, label, bound, count);
  }
  return text + fmt::format("{0}_sum{{{1}}} {2}\n{0}_count{{{1}}} {3}\n", name, label,
                            histogram.sum_seconds, count);
}

std::string format_latencies(const NodeSample& sample) {
  constexpr std::string_view name = "hivegraph_command_duration_seconds";
  std::string text = format_header(name, "histogram", "Time from reading a command to its result.");
  for (const CommandSpec& command : get_command_table().get_commands()) {
    const LatencyHistogram histogram = sum_latencies(sample, command);
    if (!command.is_refusable() && histogram.get_total_count() == 0) continue;
    text += format_histogram(name, fmt::format("command=\"{}\"", command.name), histogram);
  }
  return text;
}

std::string format_request_durations(const NodeSample& sample) {
  constexpr std::string_view name = "hivegraph_request_duration_seconds";
  LatencyHistogram reads;
  LatencyHistogram writes;
  for (const ReactorSample& reactor : sample.reactors) {
    reads += reactor.read_durations;
    writes += reactor.write_durations;
  }
  return format_header(name, "histogram", "Time of a data command from the socket to its reply.") +
         format_histogram(name, "kind=\"read\"", reads) +
         format_histogram(name, "kind=\"write\"", writes);
}

std::string format_stage_durations(const trace::StageProfile& profile) {
  constexpr std::string_view name = "hivegraph_stage_duration_seconds";
  std::string text = format_header(name, "histogram", "Time of sampled requests in each stage.");
  for (size_t index = 0; index < trace::stage_count; ++index) {
    text += format_histogram(name, fmt::format("stage=\"{}\"", trace::stage_names[index]),
                             profile.get_histogram(static_cast<trace::Stage>(index)));
  }
  return text;
}

std::string format_reactor_states(const ReactorMeter::StateDurations& durations) {
  constexpr std::string_view name = "hivegraph_reactor_seconds_total";
  std::string text = format_header(name, "counter", "Elapsed time of the reactors in each state.");
  for (size_t index = 0; index < reactor_state_names.size(); ++index) {
    text += fmt::format("{}{{state=\"{}\"}} {}\n", name, reactor_state_names[index],
                        to_seconds(durations[index]));
  }
  return text;
}

std::string format_error_counts(const NodeSample& sample) {
  constexpr std::string_view name = "hivegraph_errors_total";
  std::string text = format_header(name, "counter", "Error replies by prefix.");
  for (size_t index = 0; index < error_prefixes.size(); ++index) {
    uint64_t count = 0;
    for (const ReactorSample& reactor : sample.reactors) {
      count += reactor.frontend.error_counts[index];
    }
    text += fmt::format("{}{{prefix=\"{}\"}} {}\n", name, error_prefixes[index], count);
  }
  return text;
}

}  // namespace

std::string format_prometheus_metrics(const NodeSample& sample, const NodeProfile& profile) {
  std::string text = format_latencies(sample) + format_request_durations(sample) +
                     format_stage_durations(profile.stages) +
                     format_reactor_states(profile.state_durations) + format_error_counts(sample);
  for (const Metric& metric : list_node_metrics(sample)) {
    text += format_scalar(fmt::format("hivegraph_{}", metric.name), metric.value, metric.help);
  }
  const ProcessUsage& process = sample.process;
  text += format_scalar("process_cpu_seconds_total",
                        process.user_cpu_seconds + process.system_cpu_seconds, "CPU time used.");
  text +=
      format_scalar("process_resident_memory_bytes", process.resident_bytes, "Resident memory.");
  return text;
}

Json describe_profile(const NodeProfile& profile) {
  Json description{{"unix_seconds", to_seconds(profile.time.time_since_epoch())},
                   {"stages", trace::stage_names}};
  for (const bool is_write : {false, true}) {
    const trace::StageProfile::Bands& bands = profile.stages.get_bands(is_write);
    Json& output = description[is_write ? "writes" : "reads"] = Json::array();
    for (size_t index = 0; index < bands.size(); ++index) {
      const auto& [count, sums_us] = bands[index];
      if (count != 0) output.push_back({{"band", index}, {"count", count}, {"stage_us", sums_us}});
    }
  }
  for (size_t index = 0; index < reactor_state_names.size(); ++index) {
    description["reactor_seconds"][std::string(reactor_state_names[index])] =
        to_seconds(profile.state_durations[index]);
  }
  description["reactor_cpu_seconds"] = to_seconds(profile.reactor_cpu_time);
  description["process_cpu_seconds"] = to_seconds(profile.process_cpu_time);
  return description;
}

std::string format_info(const NodeSample& sample) {
  std::string text = "# Server\r\n";
  const auto add_field = [&text](std::string_view name, const auto& value) {
    text += fmt::format("{}:{}\r\n", name, value);
  };
  add_field("hivegraph_version", HIVEGRAPH_VERSION);
  // Stock clients read these four to choose a handshake and to see that they may send commands.
  add_field("redis_version", "7.0.0");
  add_field("redis_mode", "standalone");
  add_field("role", "master");
  add_field("loading", 0);
  add_field("process_id", getpid());
  add_field("node_id", format_as(sample.node));
  add_field("cluster_id", sample.cluster_id);
  add_field("uptime_in_seconds", sample.uptime / 1s);
  add_field("reactor_count", sample.reactors.size());
  text += "\r\n# Stats\r\n";
  add_field("used_cpu_user", fmt::format("{:.6f}", sample.process.user_cpu_seconds));
  add_field("used_cpu_sys", fmt::format("{:.6f}", sample.process.system_cpu_seconds));
  add_field("used_memory_rss", sample.process.resident_bytes);
  uint64_t command_count = 0;
  for (const CommandSpec& command : get_command_table().get_commands()) {
    command_count += sum_latencies(sample, command).get_total_count();
  }
  add_field("total_commands_processed", command_count);
  for (const Metric& metric : list_node_metrics(sample)) add_field(metric.name, metric.value);
  return text;
}

}  // namespace hivegraph::server
