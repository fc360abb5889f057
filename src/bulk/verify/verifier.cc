#include "bulk/verify/verifier.h"

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/containers.h"
#include "base/progress.h"
#include "bulk/scanner.h"
#include "bulk/type_enumerator.h"
#include "bulk/verify/degree_probe.h"
#include "bulk/verify/edge_probe.h"
#include "bulk/verify/failure_probe.h"
#include "bulk/verify/losses.h"

namespace hivegraph::bulk {
namespace {

using client::Direction;

constexpr size_t max_listed_finding_count = 100;
constexpr size_t max_suspect_list_count = 4096;  // For each worker.

enum class EdgeCopy : uint8_t { ForwardLink, ReverseLink, IndexEntry };

constexpr std::array edge_copies{EdgeCopy::ForwardLink, EdgeCopy::ReverseLink,
                                 EdgeCopy::IndexEntry};

EdgeCopy get_first_present_copy(const EdgeState& state) {
  if (state.has_forward_link) return EdgeCopy::ForwardLink;
  return state.has_reverse_link ? EdgeCopy::ReverseLink : EdgeCopy::IndexEntry;
}

// Weighted sums of edge hashes. The weights of an edge's three copies sum to zero and those of one
// or two do not, so an incomplete edge leaves its bucket non-zero. Thread-safe.
class BalanceTable {
 public:
  explicit BalanceTable(int bucket_bit_count) : sums_(size_t{1} << bucket_bit_count) {}

  void add_copy(const TimedEdge& edge, EdgeCopy copy) {
    constexpr std::array<int64_t, edge_copies.size()> weights{3, -2, -1};
    const auto [bucket_hash, value] = hash_edge(edge);
    sums_[bucket_hash & (sums_.size() - 1)].fetch_add(value * weights[static_cast<size_t>(copy)],
                                                      std::memory_order_relaxed);
  }

  bool is_suspect(const TimedEdge& edge) const {
    return sums_[hash_edge(edge).low64 & (sums_.size() - 1)] != 0;
  }

  bool is_balanced() const {
    return std::ranges::all_of(sums_, [](const auto& sum) { return sum == 0; });
  }

 private:
  static XXH128_hash_t hash_edge(const TimedEdge& edge) {
    return XXH3_128bits(&edge, sizeof(edge));
  }

  std::vector<std::atomic<uint64_t>> sums_;
};

void add_finding(std::string description, VerifySummary& summary) {
  if (++summary.finding_count <= max_listed_finding_count) {
    summary.findings.push_back(std::move(description));
  }
}

// Verifies the edges of one type.
class TypeVerifier {
 public:
  using Vertices = decltype(ScanRequest::vertices);

  TypeVerifier(ClientPool& pool, std::string edge_type, Vertices sources, Vertices targets,
               EdgeRepairer* repairer, VerifySummary& summary)
      : pool_(pool),
        edge_type_(std::move(edge_type)),
        sources_(sources),
        targets_(targets),
        repairer_(repairer),
        summary_(summary) {}

  absl::Status verify_edges() {
    for (const EdgeCopy copy : edge_copies) RETURN_IF_ERROR(summarize_lists(copy));
    if (balances_.is_balanced()) return absl::OkStatus();
    for (const EdgeCopy copy : edge_copies) RETURN_IF_ERROR(probe_suspect_edges(copy));
    return absl::OkStatus();
  }

 private:
  ScanRequest make_scan_request(EdgeCopy copy) const {
    return {.edge_type = edge_type_,
            .direction = copy == EdgeCopy::ReverseLink ? Direction::In : Direction::Out,
            .reads_index = copy == EdgeCopy::IndexEntry,
            .with_all_links = true,
            .vertices = copy == EdgeCopy::ReverseLink ? targets_ : sources_};
  }

  // A small type must not take the time to clear a large table.
  int choose_bucket_bit_count() const {
    constexpr int max_bit_count = 22;
    if (!sources_ || !targets_) return max_bit_count;
    return std::min<int>(max_bit_count, 8 + std::bit_width(sources_->size() + targets_->size()));
  }

  // The first pass fills the balance table and checks degrees.
  absl::Status summarize_lists(EdgeCopy copy) {
    const ScanRequest request = make_scan_request(copy);
    ProgressReporter progress(format_label("verify", request), "links");
    std::vector<std::vector<uint64_t>> suspect_lists(pool_.size());
    RETURN_IF_ERROR(scan_all_lists(pool_, request, [&](const ScanBatch& batch) {
      for (const ScannedPage& page : batch.pages) {
        for (const auto& link : page.links) balances_.add_copy(page.get_edge(link), copy);
      }
      progress.add_count(batch.link_count);
      if (request.reads_index) return absl::OkStatus();
      std::vector<uint64_t>& vertices = suspect_lists[batch.worker_index];
      find_suspect_degrees(request, batch, vertices);
      if (vertices.size() < max_suspect_list_count) return absl::OkStatus();
      return report_wrong_degrees(batch.client, request, std::exchange(vertices, {}));
    }));
    if (copy == EdgeCopy::ForwardLink) summary_.forward_link_count += progress.get_count();
    if (copy == EdgeCopy::ReverseLink) summary_.reverse_link_count += progress.get_count();
    return pool_.run_workers([&](client::Client& client, size_t worker_index) {
      return report_wrong_degrees(client, request, std::move(suspect_lists[worker_index]));
    });
  }

  // The second pass probes each edge whose bucket is unbalanced.
  absl::Status probe_suspect_edges(EdgeCopy copy) {
    const ScanRequest request = make_scan_request(copy);
    ProgressReporter progress(format_label("recheck", request), "links");
    return scan_all_lists(pool_, request, [&](const ScanBatch& batch) {
      std::vector<TimedEdge> edges;
      for (const ScannedPage& page : batch.pages) {
        for (const client::Link& link : page.links) {
          if (balances_.is_suspect(page.get_edge(link))) edges.push_back(page.get_edge(link));
        }
      }
      progress.add_count(batch.link_count);
      return report_inconsistent_edges(batch.client, edges, copy);
    });
  }

  // Only the scan of an edge's first present copy reports it, so that no edge is reported twice.
  absl::Status report_inconsistent_edges(client::Client& client, std::span<const TimedEdge> edges,
                                         EdgeCopy scanned_copy) {
    std::vector<EdgeState> states = find_inconsistent_edges(client, edge_type_, edges);
    std::erase_if(states, [&](const EdgeState& state) {
      return get_first_present_copy(state) != scanned_copy;
    });
    for (const EdgeState& state : states) {
      const std::lock_guard lock(summary_mutex_);
      add_finding(describe_edge_state(edge_type_, state), summary_);
      ++summary_.inconsistent_edge_count;
    }
    if (repairer_ == nullptr) return absl::OkStatus();
    return repairer_->repair_edges(client, edge_type_, std::move(states));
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
    summary_.list_count += std::ranges::count_if(batch.pages, [](const ScannedPage& page) {
      return page.is_last && page.scanned_link_count > 0;
    });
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
                       request.reads_index ? "index" : get_direction_name(request.direction));
  }

  ClientPool& pool_;
  std::string edge_type_;
  Vertices sources_;
  Vertices targets_;
  EdgeRepairer* repairer_;  // Null unless edges are repaired.
  BalanceTable balances_{choose_bucket_bit_count()};
  std::mutex summary_mutex_;
  VerifySummary& summary_;
};

void compare_replica_checksums(const client::Client& control_client, VerifySummary& summary) {
  FailureProbe probe(control_client);
  probe.detect_failure(control_client.get_address());
  client::ClientOptions options = control_client.get_options();
  // No timeout fits, because every replica reads all of its data.
  options.should_keep_waiting = [&](const std::string& address) {
    return !probe.detect_failure(address);
  };
  client::Client client = control_client.clone_with_options(std::move(options));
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

absl::Status verify_types(ClientPool& pool, const std::vector<std::string>& selected_types,
                          EdgeRepairer* repairer, VerifySummary& summary) {
  const std::vector<std::string> types = client::get_edge_types(pool.get_control_client());
  ASSIGN_OR_RETURN(const auto sources,
                   enumerate_small_types(pool, types.size(), Direction::Out, /*with_empty=*/true));
  ASSIGN_OR_RETURN(const auto targets, enumerate_small_types(pool, types.size(), Direction::In));
  for (size_t index = 0; index < types.size(); ++index) {
    if (!contains(selected_types, types[index])) continue;
    TypeVerifier verifier(pool, types[index], sources[index], targets[index], repairer, summary);
    RETURN_IF_ERROR(verifier.verify_edges());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<VerifySummary> verify_cluster(ClientPool& pool,
                                             const std::optional<RepairOptions>& repair) {
  client::Client& client = pool.get_control_client();
  VerifySummary summary;
  compare_replica_checksums(client, summary);
  const std::optional<LossSummary> losses = repair ? read_losses(client) : std::nullopt;
  std::optional<EdgeRepairer> repairer;
  if (repair) repairer.emplace(*repair, client.get_options().cluster_id);
  const std::vector<std::string> types = client::get_edge_types(client);
  RETURN_IF_ERROR(verify_types(pool, types, repairer ? &*repairer : nullptr, summary));
  if (repairer) summary.repair = repairer->get_summary();
  if (losses && losses->needs_repair) {
    ASSIGN_OR_RETURN(const uint64_t list_count, count_lists_of_other_types(pool, types.size()));
    if (list_count > 0) {
      add_finding(fmt::format("{} lists were not repaired, because EDGE.TYPES lacked their type; "
                              "run EDGE.CREATETYPE for each missing type, then repair again",
                              list_count),
                  summary);
      return summary;
    }
  }
  if (losses && summary.repair.repaired_count == summary.inconsistent_edge_count) {
    RETURN_IF_ERROR(check_no_loss_since(client, *losses));
    end_repair(client, *losses);
    RETURN_IF_ERROR(check_no_loss_since(client, *losses));
  }
  return summary;
}

absl::StatusOr<uint64_t> count_inconsistent_edges(ClientPool& pool,
                                                  const std::vector<std::string>& edge_types) {
  VerifySummary summary;
  RETURN_IF_ERROR(verify_types(pool, edge_types, /*repairer=*/nullptr, summary));
  return summary.inconsistent_edge_count;
}

}  // namespace hivegraph::bulk
