#include "bulk/verify/verifier.h"

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/progress.h"
#include "bulk/scanner.h"
#include "bulk/verify/degree_probe.h"
#include "bulk/verify/edge_probe.h"
#include "graph/graph_service.h"

namespace hivegraph::bulk {
namespace {

using client::Direction;

constexpr size_t max_listed_finding_count = 100;
constexpr size_t max_suspect_list_count = 4096;  // For each worker.

// Sums of edge hashes, to which a forward link adds and from which a reverse link subtracts. An
// edge that only one direction holds leaves its bucket non-zero. Thread-safe.
class BalanceTable {
 public:
  void add_link(const TimedEdge& edge, Direction direction) {
    const auto [bucket_hash, value] = hash_edge(edge);
    sums_[bucket_hash % bucket_count].fetch_add(direction == Direction::Out ? value : -value,
                                                std::memory_order_relaxed);
  }

  bool is_suspect(const TimedEdge& edge) const {
    return sums_[hash_edge(edge).low64 % bucket_count] != 0;
  }

  bool is_balanced() const {
    return std::ranges::all_of(sums_, [](const auto& sum) { return sum == 0; });
  }

 private:
  static constexpr size_t bucket_count = size_t{1} << 22;

  static XXH128_hash_t hash_edge(const TimedEdge& edge) {
    return XXH3_128bits(&edge, sizeof(edge));
  }

  std::vector<std::atomic<uint64_t>> sums_ = std::vector<std::atomic<uint64_t>>(bucket_count);
};

void add_finding(std::string description, VerifySummary& summary) {
  if (++summary.finding_count <= max_listed_finding_count) {
    summary.findings.push_back(std::move(description));
  }
}

// Verifies the edges of one type.
class TypeVerifier {
 public:
  TypeVerifier(ClientPool& pool, std::string edge_type, bool repair, VerifySummary& summary)
      : pool_(pool), edge_type_(std::move(edge_type)), repair_(repair), summary_(summary) {}

  absl::Status verify_edges() {
    RETURN_IF_ERROR(summarize_lists({edge_type_, Direction::Out}));
    RETURN_IF_ERROR(summarize_lists({edge_type_, Direction::In}));
    if (balances_.is_balanced()) return absl::OkStatus();
    RETURN_IF_ERROR(probe_suspect_links({edge_type_, Direction::Out}));
    return probe_suspect_links({edge_type_, Direction::In});
  }

 private:
  // The first pass fills the balance table, and checks index entries and degrees.
  absl::Status summarize_lists(const ScanRequest& request) {
    ProgressReporter progress(format_label("verify", request), "links");
    std::vector<std::vector<uint64_t>> suspect_lists(pool_.size());
    RETURN_IF_ERROR(scan_all_lists(pool_, request, [&](const ScanBatch& batch) {
      for (const ScannedPage& page : batch.pages) {
        for (const auto& link : page.links) balances_.add_link(page.get_edge(link), page.direction);
      }
      if (request.direction == Direction::Out) check_index_entries(batch);
      progress.add_count(batch.link_count);
      std::vector<uint64_t>& vertices = suspect_lists[batch.worker_index];
      find_suspect_degrees(request, batch, vertices);
      if (vertices.size() < max_suspect_list_count) return absl::OkStatus();
      return report_wrong_degrees(batch.client, request, std::exchange(vertices, {}));
    }));
    (request.direction == Direction::Out ? summary_.forward_link_count
                                         : summary_.reverse_link_count) += progress.get_count();
    return pool_.run_workers([&](client::Client& client, size_t worker_index) {
      return report_wrong_degrees(client, request, std::move(suspect_lists[worker_index]));
    });
  }

  // The second pass probes each link whose bucket is unbalanced.
  absl::Status probe_suspect_links(const ScanRequest& request) {
    ProgressReporter progress(format_label("recheck", request), "links");
    return scan_all_lists(pool_, request, [&](const ScanBatch& batch) {
      std::vector<TimedEdge> edges;
      for (const ScannedPage& page : batch.pages) {
        for (const client::Link& link : page.links) {
          if (balances_.is_suspect(page.get_edge(link))) edges.push_back(page.get_edge(link));
        }
      }
      report_inconsistent_edges(batch.client, edges, /*one_sided=*/true);
      progress.add_count(batch.link_count);
      return absl::OkStatus();
    });
  }

  void check_index_entries(const ScanBatch& batch) {
    const client::Graph graph(batch.client, edge_type_);
    std::vector<client::Command> commands;
    std::vector<TimedEdge> edges;
    std::vector<uint64_t> targets;
    for (const ScannedPage& page : batch.pages) {
      for (const client::Link& link : page.links) {
        edges.push_back(page.get_edge(link));
        targets.push_back(link.neighbor);
        if (targets.size() < graph::max_exists_neighbor_count && &link != &page.links.back())
          continue;
        commands.push_back(graph.build_exists_command(Direction::Out, page.vertex, targets));
        targets.clear();
      }
    }
    std::vector<TimedEdge> unindexed_edges;
    auto edge = edges.begin();
    for (const client::Reply& reply : execute_all(batch.client, commands)) {
      for (const client::Reply& exists : reply.get_array()) {
        if (exists.get_integer() == 0) unindexed_edges.push_back(*edge);
        ++edge;
      }
    }
    report_inconsistent_edges(batch.client, unindexed_edges, /*one_sided=*/false);
  }

  // Each pass reports one kind, so that no edge is reported twice.
  void report_inconsistent_edges(client::Client& client, std::span<const TimedEdge> edges,
                                 bool one_sided) {
    std::vector<client::Command> repairs;
    for (const EdgeState& state : find_inconsistent_edges(client, edge_type_, edges)) {
      if ((state.has_forward_link != state.has_reverse_link) != one_sided) continue;
      repairs.push_back({"EDGE.REPAIR", edge_type_, std::to_string(state.edge.source),
                         std::to_string(state.edge.target), std::to_string(state.edge.time_ms)});
      const std::lock_guard lock(summary_mutex_);
      add_finding(describe_edge_state(edge_type_, state), summary_);
      if (repair_) ++summary_.repaired_count;
    }
    if (repair_) execute_all(client, repairs);
  }

  void find_suspect_degrees(const ScanRequest& request, const ScanBatch& batch,
                            std::vector<uint64_t>& suspect_vertices) {
    std::vector<uint64_t> vertices;
    for (const ScannedPage& page : batch.pages) {
      if (page.is_last) vertices.push_back(page.vertex);
    }
    const std::vector<uint64_t> degrees = read_degrees(batch.client, request, vertices);
    auto degree = degrees.begin();
    for (const ScannedPage& page : batch.pages) {
      if (page.is_last && *degree++ != page.scanned_link_count)
        suspect_vertices.push_back(page.vertex);
    }
    const std::lock_guard lock(summary_mutex_);
    summary_.list_count += vertices.size();
  }

  absl::Status report_wrong_degrees(client::Client& client, const ScanRequest& request,
                                    std::vector<uint64_t> vertices) {
    ASSIGN_OR_RETURN(const auto result, find_wrong_degrees(client, request, std::move(vertices)));
    const std::lock_guard lock(summary_mutex_);
    summary_.changing_list_count += result.changing_list_count;
    for (const ListState& list : result.wrong_lists) {
      add_finding(fmt::format("{} {} {}: degree is {}, but the list has {} links", edge_type_,
                              get_direction_name(request.direction), list.vertex, list.degree,
                              list.link_count),
                  summary_);
    }
    return absl::OkStatus();
  }

  static std::string format_label(std::string_view action, const ScanRequest& request) {
    return fmt::format("{} {} {}", action, request.edge_type,
                       get_direction_name(request.direction));
  }

  ClientPool& pool_;
  std::string edge_type_;
  bool repair_;
  BalanceTable balances_;
  std::mutex summary_mutex_;
  VerifySummary& summary_;
};

void compare_replica_checksums(client::ClientOptions options, VerifySummary& summary) {
  options.reply_timeout = std::chrono::hours(24);  // Every replica reads all of its data.
  client::Client client(std::move(options));
  const std::vector<client::Command> commands = {{"ADMIN.CHECKSUM"}};
  const client::Reply reply = client.execute_pipeline(commands, client::Retry::Always).front();
  if (reply.type == client::ReplyType::Error) {
    summary.checksum_error = reply.text;
    return;
  }
  const auto result = nlohmann::json::parse(reply.get_string());
  summary.shard_count = result.at("shard_count");
  for (const auto& shard : result.at("divergent_shards")) {
    add_finding(fmt::format("shard {}: replica checksums differ", shard.at("id").dump()), summary);
  }
}

}  // namespace

absl::StatusOr<VerifySummary> verify_cluster(ClientPool& pool, bool repair) {
  VerifySummary summary;
  compare_replica_checksums(pool.get_control_client().get_options(), summary);
  for (const std::string& edge_type : client::get_edge_types(pool.get_control_client())) {
    RETURN_IF_ERROR(TypeVerifier(pool, edge_type, repair, summary).verify_edges());
  }
  return summary;
}

}  // namespace hivegraph::bulk
