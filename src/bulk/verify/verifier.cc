#include "bulk/verify/verifier.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "base/containers.h"
#include "base/progress.h"
#include "bulk/scanner.h"
#include "bulk/type_enumerator.h"
#include "bulk/verify/degree_probe.h"
#include "bulk/verify/digest_reader.h"
#include "bulk/verify/edge_probe.h"
#include "bulk/verify/failure_probe.h"
#include "bulk/verify/losses.h"

namespace hivegraph::bulk {
namespace {

using client::Direction;
using graph::EdgeCopy;
using graph::SectionKind;
using TypeNames = std::map<graph::EdgeType, std::string>;

constexpr size_t max_listed_finding_count = 100;
constexpr size_t max_suspect_list_count = 4096;  // For each worker.

SectionKind get_first_present_copy(const EdgeState& state) {
  if (state.has_forward_link) return SectionKind::Forward;
  return state.has_reverse_link ? SectionKind::Reverse : SectionKind::Index;
}

// The sums of a digest in far more buckets, so that concurrent writes leave most of them zero.
// Thread-safe.
class BalanceTable {
 public:
  void add_copy(const EdgeCopy& copy) {
    const uint64_t hash = hash_copy(copy);
    sums_[get_index(hash)].fetch_add(graph::weigh_copy(hash, copy.kind), std::memory_order_relaxed);
  }

  bool is_suspect(const EdgeCopy& copy) const { return sums_[get_index(hash_copy(copy))] != 0; }

  bool is_balanced() const {
    return std::ranges::all_of(sums_, [](const auto& sum) { return sum == 0; });
  }

 private:
  static constexpr int bucket_bit_count = 22;

  static uint64_t hash_copy(const EdgeCopy& copy) {
    return graph::hash_edge(copy.type, graph::hash_vertex(copy.source),
                            graph::hash_vertex(copy.target), copy.time_ms);
  }
  // The low bits have selected the digest's bucket.
  static size_t get_index(uint64_t hash) { return hash >> (64 - bucket_bit_count); }

  std::vector<std::atomic<uint64_t>> sums_ =
      std::vector<std::atomic<uint64_t>>(size_t{1} << bucket_bit_count);
};

void add_finding(std::string description, VerifySummary& summary) {
  if (++summary.finding_count <= max_listed_finding_count) {
    summary.findings.push_back(std::move(description));
  }
}

// Compares the copies of the edges in a few passes over the keys, for all types at once. Each
// pass only narrows down the suspects, and probes of single edges and lists decide.
class EdgeVerifier {
 public:
  EdgeVerifier(ClientPool& pool, TypeNames type_names, Partition owner, EdgeRepairer* repairer,
               VerifySummary& summary)
      : pool_(pool),
        type_names_(std::move(type_names)),
        owner_(owner),
        repairer_(repairer),
        summary_(summary) {}

  absl::Status verify_edges() {
    RETURN_IF_ERROR(summarize_rows());
    if (std::ranges::all_of(sums_, [](uint64_t sum) { return sum == 0; })) return absl::OkStatus();
    BalanceTable balances;
    RETURN_IF_ERROR(visit_suspect_copies("recheck", [&](client::Client&, const auto& copies) {
      for (const EdgeCopy& copy : copies) balances.add_copy(copy);
      return absl::OkStatus();
    }));
    if (balances.is_balanced()) return absl::OkStatus();
    if (repairer_ == nullptr) return probe_suspect_edges(balances, std::nullopt);
    // The repair of an edge must not overlap with the probe of another copy of it.
    for (const SectionKind kind :
         {SectionKind::Forward, SectionKind::Reverse, SectionKind::Index}) {
      RETURN_IF_ERROR(probe_suspect_edges(balances, kind));
    }
    return absl::OkStatus();
  }

  // Whether the digests have skipped rows because of a bulk load.
  bool has_skipped_types() const { return !closed_types_.empty(); }

 private:
  using ListKind = std::pair<graph::EdgeType, graph::Direction>;
  using VerticesByListKind = std::map<ListKind, std::vector<uint64_t>>;
  using CopyVisitor = std::function<absl::Status(client::Client&, const std::vector<EdgeCopy>&)>;

  // The first pass adds up the digests and checks degrees.
  absl::Status summarize_rows() {
    ProgressReporter progress("verify", "links");
    std::vector<VerticesByListKind> suspect_lists(pool_.size());
    const auto visit_page = [&](client::Client& client, size_t worker_index,
                                const graph::DigestPage& page) {
      progress.add_count(add_page(page));
      VerticesByListKind& lists = suspect_lists[worker_index];
      find_suspect_degrees(client, page.unconfirmed_parts, lists);
      size_t list_count = 0;
      for (const auto& [kind, vertices] : lists) list_count += vertices.size();
      if (list_count < max_suspect_list_count) return absl::OkStatus();
      return report_wrong_degrees(client, std::exchange(lists, {}));
    };
    RETURN_IF_ERROR(read_digests(pool_, owner_, /*suspect_buckets=*/"", visit_page));
    return pool_.run_workers([&](client::Client& client, size_t worker_index) {
      return report_wrong_degrees(client, suspect_lists[worker_index]);
    });
  }

  // Returns the number of its links.
  uint64_t add_page(const graph::DigestPage& page) {
    const std::lock_guard lock(summary_mutex_);
    ByteReader sums(page.sums);
    for (uint64_t& sum : sums_) sum += sums.read_value<uint64_t>();
    if (!sums.ok())
      throw client::Error(client::ErrorCode::Protocol, "EDGE.DIGEST has too few sums");
    for (const graph::EdgeType type : page.closed_types) {
      if (!type_names_.contains(type) || !closed_types_.insert(type).second) continue;
      add_finding(fmt::format("{}: not verified, because its bulk load is unfinished",
                              type_names_.at(type)),
                  summary_);
    }
    uint64_t link_count = 0;
    const auto add_totals = [&](const graph::ListTotals& totals) {
      if (!type_names_.contains(totals.type)) return;
      summary_.list_count += totals.list_count;
      summary_.forward_link_count += totals.forward_link_count;
      summary_.reverse_link_count += totals.reverse_link_count;
      link_count += totals.forward_link_count + totals.reverse_link_count;
    };
    for (const graph::ListTotals& totals : page.totals) add_totals(totals);
    for (const auto& [list, count] : page.unconfirmed_parts) {
      const bool is_forward = list.direction == graph::Direction::Out;
      add_totals({list.type, 1, is_forward ? count : 0, is_forward ? 0 : count});
    }
    return link_count;
  }

  ScanRequest make_scan_request(const ListKind& kind) const {
    return {.edge_type = type_names_.at(kind.first),
            .direction = kind.second == graph::Direction::Out ? Direction::Out : Direction::In,
            .with_all_links = true};
  }

  void find_suspect_degrees(client::Client& client, std::vector<graph::ListPart> parts,
                            VerticesByListKind& suspect_lists) const {
    std::erase_if(parts, [&](const auto& part) { return !type_names_.contains(part.list.type); });
    std::vector<client::Command> commands;
    for (const auto& [list, link_count] : parts) {
      const ScanRequest request = make_scan_request({list.type, list.direction});
      commands.push_back(client::Graph(client, request.edge_type)
                             .build_degree_command(request.direction, format_as(list.vertex)));
    }
    const std::vector<client::Reply> degrees = execute_all(client, commands);
    for (size_t index = 0; index < parts.size(); ++index) {
      const auto& [list, link_count] = parts[index];
      if (degrees[index].get_unsigned() == link_count) continue;
      suspect_lists[{list.type, list.direction}].push_back(format_as(list.vertex));
    }
  }

  absl::Status report_wrong_degrees(client::Client& client, const VerticesByListKind& lists) {
    for (const auto& [kind, vertices] : lists) {
      const ScanRequest request = make_scan_request(kind);
      ASSIGN_OR_RETURN(const auto result, find_wrong_degrees(client, request, vertices));
      const std::lock_guard lock(summary_mutex_);
      summary_.changing_list_count += result.changing_list_count;
      for (const ListState& list : result.wrong_lists) {
        add_finding(fmt::format("{} {} {}: degree is {}, but the list has {} links",
                                request.edge_type, get_direction_name(request.direction),
                                list.vertex, list.degree, list.link_count),
                    summary_);
      }
    }
    return absl::OkStatus();
  }

  // Passes the copies of the selected types in the buckets that the first pass has left non-zero.
  absl::Status visit_suspect_copies(const std::string& label, const CopyVisitor& visit) {
    std::string bitmap(sums_.size() / 8, '\0');
    for (size_t bucket = 0; bucket < sums_.size(); ++bucket) {
      char& bits = bitmap[bucket / 8];
      if (sums_[bucket] != 0) bits = static_cast<char>(bits | (1 << (bucket % 8)));
    }
    ProgressReporter progress(label, "suspect copies");
    const auto visit_page = [&](client::Client& client, size_t, const graph::DigestPage& page) {
      std::vector<EdgeCopy> copies = page.copies;
      std::erase_if(copies, [&](const auto& copy) { return !type_names_.contains(copy.type); });
      progress.add_count(copies.size());
      return visit(client, copies);
    };
    return read_digests(pool_, owner_, bitmap, visit_page);
  }

  absl::Status probe_suspect_edges(const BalanceTable& balances, std::optional<SectionKind> kind) {
    return visit_suspect_copies("probe", [&](client::Client& client, const auto& copies) {
      std::map<std::pair<graph::EdgeType, SectionKind>, std::vector<TimedEdge>> edge_groups;
      for (const EdgeCopy& copy : copies) {
        if (copy.kind != kind.value_or(copy.kind) || !balances.is_suspect(copy)) continue;
        edge_groups[{copy.type, copy.kind}].push_back(
            {format_as(copy.source), format_as(copy.target), copy.time_ms});
      }
      for (const auto& [group, edges] : edge_groups) {
        RETURN_IF_ERROR(
            report_inconsistent_edges(client, type_names_.at(group.first), edges, group.second));
      }
      return absl::OkStatus();
    });
  }

  // Only the scan of an edge's first present copy reports it, so that no edge is reported twice.
  absl::Status report_inconsistent_edges(client::Client& client, const std::string& edge_type,
                                         std::span<const TimedEdge> edges,
                                         SectionKind scanned_copy) {
    std::vector<EdgeState> states = find_inconsistent_edges(client, edge_type, edges);
    std::erase_if(states, [&](const EdgeState& state) {
      return get_first_present_copy(state) != scanned_copy;
    });
    for (const EdgeState& state : states) {
      const std::lock_guard lock(summary_mutex_);
      add_finding(describe_edge_state(edge_type, state), summary_);
      ++summary_.inconsistent_edge_count;
    }
    if (repairer_ == nullptr) return absl::OkStatus();
    return repairer_->repair_edges(client, edge_type, std::move(states));
  }

  ClientPool& pool_;
  const TypeNames type_names_;  // Of the types that are verified.
  Partition owner_;
  EdgeRepairer* repairer_;  // Null unless edges are repaired.
  std::mutex summary_mutex_;
  std::array<uint64_t, graph::digest_bucket_count> sums_{};
  std::set<graph::EdgeType> closed_types_;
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

TypeNames read_type_names(client::Client& client) {
  const client::Reply reply = client.execute({"EDGE.TYPES", "WITHIDS"}, client::Retry::Always);
  TypeNames names;
  for (size_t offset = 0; offset < reply.get_array().size(); offset += 2) {
    names.emplace(static_cast<graph::EdgeType>(reply.get_element(offset + 1).get_integer()),
                  reply.get_element(offset).get_string());
  }
  return names;
}

}  // namespace

absl::StatusOr<VerifySummary> verify_cluster(ClientPool& pool,
                                             const std::optional<RepairOptions>& repair,
                                             Partition partition) {
  client::Client& client = pool.get_control_client();
  VerifySummary summary;
  if (partition.index == 0) compare_replica_checksums(client, summary);
  const std::optional<LossSummary> losses = repair ? read_losses(client) : std::nullopt;
  std::optional<EdgeRepairer> repairer;
  if (repair) repairer.emplace(*repair, client.get_options().cluster_id);
  const TypeNames types = read_type_names(client);
  EdgeVerifier verifier(pool, types, partition, repairer ? &*repairer : nullptr, summary);
  RETURN_IF_ERROR(verifier.verify_edges());
  if (repairer) summary.repair = repairer->get_summary();
  if (losses && losses->needs_repair) {
    if (verifier.has_skipped_types()) {
      add_finding(
          "the repair has not ended, because a bulk load can have lost rows; cancel it with "
          "`hivegraph import --bulk --abort --type TYPE`, and repair again",
          summary);
      return summary;
    }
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
  TypeNames types = read_type_names(pool.get_control_client());
  std::erase_if(types, [&](const auto& entry) { return !contains(edge_types, entry.second); });
  RETURN_IF_ERROR(
      EdgeVerifier(pool, types, /*owner=*/{}, /*repairer=*/nullptr, summary).verify_edges());
  return summary.inconsistent_edge_count;
}

}  // namespace hivegraph::bulk
