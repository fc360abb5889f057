#include "bulk/backup/restore.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/containers.h"
#include "base/progress.h"
#include "bulk/backup/block_file.h"
#include "bulk/backup/edge_overlay.h"
#include "bulk/edge_loader.h"
#include "bulk/loading/bulk_run.h"
#include "hivegraph/graph.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t max_key_batch_count = 10'000;
constexpr size_t max_key_batch_bytes = 4 * mebibyte;
// A bulk load keeps all of its rows before it sends any. Properties add their size.
constexpr uint64_t bulk_bytes_per_edge = 64;
// For format version 1, which stores only compressed sizes.
constexpr uint64_t max_expected_compression_ratio = 3;

void create_edge_type(client::Client& client, const EdgeTypeBackup& edge_type) {
  const auto has_index = [&](const auto& entry) { return entry.second == edge_type.index; };
  if (edge_type.index && std::ranges::none_of(read_type_indexes(client), has_index)) {
    try {
      client.execute({"EDGE.CREATETYPE", edge_type.name, "INDEX", std::to_string(*edge_type.index)},
                     client::Retry::Always);
      return;
    } catch (const client::Error& error) {
      // A cluster below version 5 refuses INDEX, which only earlier cursors depend on.
      if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
    }
  }
  client.execute({"EDGE.CREATETYPE", edge_type.name}, client::Retry::Always);
}

// Applies writes of keys in order. A batch holds only the last write of each key, and settles
// before the next, because retries can reorder its commands.
class KeyWriter {
 public:
  explicit KeyWriter(client::Client& client) : client_(client) {}

  // Deletes the key if `value` is absent.
  void write_key(std::string_view key, std::optional<std::string_view> value) {
    commands_[std::string(key)] =
        value ? client::Command{"KV.PUT", std::string(key), std::string(*value)}
              : client::Command{"KV.DELETE", std::string(key)};
    size_bytes_ += key.size() + value.value_or("").size();
    if (commands_.size() >= max_key_batch_count || size_bytes_ >= max_key_batch_bytes) flush();
  }

  void flush() {
    std::vector<client::Command> commands;
    commands.reserve(commands_.size());
    for (auto& [key, command] : commands_) commands.push_back(std::move(command));
    commands_.clear();
    size_bytes_ = 0;
    if (!commands.empty()) execute_all(client_, commands);
    client_.wait_for_unanswered_writes();
  }

 private:
  client::Client& client_;
  absl::btree_map<std::string, client::Command> commands_;
  size_t size_bytes_ = 0;
};

// Returns the type's bulk load if it belongs to `plan` and has not been aborted.
std::optional<RunStatus> find_run(client::Client& client, const std::string& edge_type,
                                  const BulkPlan& plan) try {
  RunStatus status = execute_run_command(client, "STATUS", {edge_type});
  if (status.run_name != plan.run_name || status.state >= RunState::Aborting) return std::nullopt;
  return status;
} catch (const client::Error& error) {
  if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
  return std::nullopt;
}

// An abort removes the rows of the processes that had finished, and a later one starts a new run.
absl::Status check_runs_are_complete(client::Client& client, const BulkPlan& plan) {
  for (const std::string& edge_type : plan.edge_types) {
    const std::optional<RunStatus> run = find_run(client, edge_type, plan);
    if (run && run->state == RunState::Complete) continue;
    return absl::AbortedError(
        fmt::format("the restore is unfinished, because the bulk load of edge type '{}' was "
                    "aborted; repeat each partition that ran before the abort, with --resume",
                    edge_type));
  }
  return absl::OkStatus();
}

// A bulk load writes no change records. A release without the change stream has no bulk loads.
bool accepts_bulk_loads(client::Client& client) try {
  return read_stream_field(client, "retention_seconds") == 0;
} catch (const client::Error& error) {
  if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
  return false;
}

BackupCounts count_stored_records(const std::vector<BackupChain>& chains) {
  BackupCounts counts;
  for (const BackupChain& chain : chains) {
    for (const BackupPart& backup : chain.backups) counts.add_manifest(backup.manifest);
  }
  return counts;
}

// The state that one process restores.
class Restorer {
 public:
  Restorer(const RestoreSelection& selection, const std::vector<BackupChain>& chains)
      : selection_(selection),
        chains_(chains),
        stored_counts_(count_stored_records(chains)),
        overlay_(stored_counts_.change_count / selection.partition.count) {}

  absl::StatusOr<RestoreSummary> check_backups() {
    RETURN_IF_ERROR(read_changes(/*keeps_edges=*/false));
    summary_.counts.edge_count = stored_counts_.edge_count;
    summary_.counts.key_count = stored_counts_.key_count;
    return summary_;
  }

  absl::StatusOr<RestoreSummary> load_cluster(ClientPool& pool, RestoreMode mode,
                                              const BulkResources& resources) {
    RETURN_IF_ERROR(read_changes(/*keeps_edges=*/true));
    client::Client& client = pool.get_control_client();
    RestoreProcess process = describe_process();
    if (fits_bulk_load(resources) && accepts_bulk_loads(client))
      process.bulk_types = list_used_types();
    ASSIGN_OR_RETURN(BulkPlan plan, record_restore_start(pool, process, mode));
    // Another part can be later, and so have more types.
    for (const std::string& name : plan.edge_types) {
      if (!contains_type(name)) edge_types_.push_back({.name = name});
    }
    const std::vector<std::string> existing_types = client::get_edge_types(client);
    for (const EdgeTypeBackup& edge_type : edge_types_) {
      if (!contains(existing_types, edge_type.name)) create_edge_type(client, edge_type);
    }
    if (mode == RestoreMode::Resume && selection_.partition.count == 1) {
      RETURN_IF_ERROR(adapt_plan_to_interrupted_restore(pool, plan));
    }
    RETURN_IF_ERROR(write_edges_in_bulk(pool, plan, resources));
    const uint64_t expected_count =
        stored_counts_.edge_count + (has_keys() ? stored_counts_.key_count : 0);
    const bool is_total_known = selection_.partition.count == 1 && stored_counts_.change_count == 0;
    ProgressReporter progress(
        "restore", "records",
        is_total_known ? expected_count - std::min(read_count_, expected_count) : 0);
    for (const EdgeTypeBackup& edge_type : edge_types_) {
      if (contains(plan.edge_types, edge_type.name)) continue;
      RETURN_IF_ERROR(write_edges(pool, edge_type.name, progress));
    }
    if (has_keys()) RETURN_IF_ERROR(write_keys(client, progress));
    if (read_count_ != expected_count) {
      return absl::DataLossError(fmt::format("{} is damaged: expected {} records, got {}",
                                             selection_.directories.front().string(),
                                             expected_count, read_count_));
    }
    ASSIGN_OR_RETURN(const bool is_complete, record_restore_end(client, process, [&] {
                       return check_runs_are_complete(client, plan);
                     }));
    summary_.awaits_other_partitions = !is_complete;
    return summary_;
  }

 private:
  bool has_keys() const { return selection_.partition.index == 0; }

  bool contains_type(const std::string& name) const {
    return std::ranges::count(edge_types_, name, &EdgeTypeBackup::name) > 0;
  }

  absl::Status read_changes(bool keeps_edges) {
    summary_.until_ms = std::ranges::min(chains_, {}, &BackupChain::until_ms).until_ms;
    absl::flat_hash_set<std::string> created_types;
    for (const BackupChain& chain : chains_) {
      const auto add_change = [&](const Change& change) {
        const bool is_edge = graph::is_edge_operation(change.operation);
        if (is_edge && !selection_.partition.contains_vertex(change.edge.source)) {
          return absl::OkStatus();
        }
        if (change.commit_time_ms <= chain.until_ms) {
          ++summary_.counts.change_count;
          if (is_edge && keeps_edges) overlay_.add_change(change);
          if (is_edge) used_types_.emplace(change.name);
          if (change.operation == ChangeOperation::CreateType) created_types.emplace(change.name);
        }
        // The first part records it, but its removals are in all parts, which can end earlier.
        if (change.operation == ChangeOperation::Purge &&
            change.commit_time_ms > summary_.until_ms) {
          summary_.later_purges.push_back(
              {change.edge.source, change.commit_time_ms, std::string(change.value)});
        }
        return absl::OkStatus();
      };
      for (const auto& [directory, manifest] : chain.backups) {
        if (!manifest.changes) continue;
        RETURN_IF_ERROR(read_change_files(directory, manifest.changes->edge_files, add_change));
        if (!has_keys()) continue;
        RETURN_IF_ERROR(read_change_files(directory, manifest.changes->other_files, add_change));
      }
    }
    select_types(created_types);
    return absl::OkStatus();
  }

  // A failed EDGE.CREATETYPE can have a record too, so only the types of the manifests count.
  void select_types(const absl::flat_hash_set<std::string>& created_types) {
    for (const BackupChain& chain : chains_) {
      for (const auto& [directory, manifest] : chain.backups) {
        const bool has_ended = !manifest.changes || manifest.changes->end_time_ms <= chain.until_ms;
        for (const EdgeTypeBackup& edge_type : manifest.edge_types) {
          const std::string& name = edge_type.name;
          if (!edge_type.files.empty()) used_types_.insert(name);
          if ((has_ended || created_types.contains(name) || used_types_.contains(name)) &&
              !contains_type(name)) {
            edge_types_.push_back({.name = edge_type.name, .index = edge_type.index});
          }
        }
      }
    }
    summary_.type_count = edge_types_.size();
  }

  RestoreProcess describe_process() const {
    RestoreProcess process{selection_.partition};
    for (const BackupChain& chain : chains_) {
      for (const BackupPart& backup : chain.backups) process.checksum += backup.manifest.checksum;
    }
    const Manifest& manifest = chains_.front().get_full_manifest();
    if (selection_.until_ms || process.checksum != manifest.checksum) {
      process.checksum =
          compute_checksum(fmt::format("{} {}", process.checksum, selection_.until_ms.value_or(0)));
    }
    // The processes of a backup with several parts need not have any manifest in common.
    process.job_checksum = compute_checksum(fmt::format(
        "{} {} {} {} {}", manifest.partition.count == 1 ? process.checksum : manifest.cluster_id,
        manifest.partition.count, chains_.front().backups.size(), selection_.until_ms.value_or(0),
        selection_.partition.count));
    return process;
  }

  std::vector<std::string> list_used_types() const {
    std::vector<std::string> names;
    for (const EdgeTypeBackup& edge_type : edge_types_) {
      if (used_types_.contains(edge_type.name)) names.push_back(edge_type.name);
    }
    return names;
  }

  // Otherwise the edges take the normal write path, which needs no minimum of TMPDIR.
  bool fits_bulk_load(const BulkResources& resources) const {
    uint64_t size_bytes =
        bulk_bytes_per_edge * (stored_counts_.edge_count + stored_counts_.change_count);
    for (const BackupChain& chain : chains_) {
      for (const BackupPart& backup : chain.backups) {
        for (const BackupFile& file : backup.manifest.list_files()) {
          size_bytes += file.content_size_bytes > 0
                            ? file.content_size_bytes
                            : max_expected_compression_ratio * file.size_bytes;
        }
      }
    }
    // The parts can hold the sources of other processes too.
    const size_t part_count = chains_.front().get_full_manifest().partition.count;
    const uint64_t own_bytes =
        size_bytes / chains_.size() * part_count / selection_.partition.count;
    return own_bytes <= read_spill_capacity_bytes() + (resources.get_buffer_size_bytes() / 2);
  }

  // Each type continues in the way in which it has started.
  absl::Status adapt_plan_to_interrupted_restore(ClientPool& pool, BulkPlan& plan) const {
    const std::vector<std::string> proposed_types = std::exchange(plan.edge_types, {});
    for (const std::string& name : list_used_types()) {
      if (find_run(pool.get_control_client(), name, plan)) {
        plan.edge_types.push_back(name);
      } else if (contains(proposed_types, name)) {
        const absl::Status status = check_type_is_empty(pool, {.edge_type = name});
        if (!absl::IsFailedPrecondition(status)) RETURN_IF_ERROR(status);
        if (status.ok()) plan.edge_types.push_back(name);
      }
    }
    return absl::OkStatus();
  }

  absl::Status read_scanned_edges(const std::string& edge_type, EdgeVisitor visit_edge) {
    const auto read_block = [&](ByteReader& reader) {
      while (!reader.empty()) {
        const EdgeRecord record = read_edge_record(reader);
        ++read_count_;
        if (!reader.ok() || !selection_.partition.contains_vertex(record.edge.source)) continue;
        ++summary_.counts.edge_count;
        RETURN_IF_ERROR(visit_edge(record));
      }
      return absl::OkStatus();
    };
    for (const BackupChain& chain : chains_) {
      const auto& [directory, manifest] = chain.backups.front();
      const auto backup = std::ranges::find(manifest.edge_types, edge_type, &EdgeTypeBackup::name);
      if (backup == manifest.edge_types.end()) continue;
      // A file holds long runs of one key range, so reading one at a time would load only one
      // shard.
      RETURN_IF_ERROR(read_block_files(directory, backup->files, read_block));
    }
    return absl::OkStatus();
  }

  absl::Status read_edges(const std::string& edge_type, EdgeVisitor visit_edge) {
    return overlay_.merge_edges(
        edge_type, [&](EdgeVisitor visit) { return read_scanned_edges(edge_type, visit); },
        visit_edge);
  }

  absl::Status write_edges_in_bulk(ClientPool& pool, const BulkPlan& plan,
                                   const BulkResources& resources) {
    std::optional<ProgressReporter> progress(std::in_place, "read", "edges");
    client::Client& client = pool.get_control_client();
    const auto read_records = [&](const std::string& edge_type, RecordConsumer consume_record) {
      return read_edges(edge_type, [&](const EdgeRecord& record) {
        consume_record(record);
        progress->add_count(1);
        return absl::OkStatus();
      });
    };
    std::vector<std::string> unfinished_types;
    for (const std::string& edge_type : plan.edge_types) {
      // To begin a finished run of no edges again would wait for processes that have ended.
      std::optional<RunStatus> run = find_run(client, edge_type, plan);
      if (run && run->state > RunState::Loading) {
        run = wait_for_status(client, edge_type, *run, std::not_fn(&RunStatus::is_active));
      }
      if (!run || run->state != RunState::Complete) {
        unfinished_types.push_back(edge_type);
        continue;
      }
      RETURN_IF_ERROR(read_records(edge_type, [](const EdgeRecord&) {}));
    }
    if (unfinished_types.empty()) return absl::OkStatus();
    const BulkOptions options{.run_name = plan.run_name,
                              .partition = selection_.partition,
                              .input = BulkInput::Disjoint,
                              .repeated_edges = RepeatedEdges::KeepFirstVersion,
                              .resources = resources,
                              .has_clustered_sources = selection_.partition.count > 1};
    const auto read_type = [&](size_t index, RecordConsumer consume_record) {
      absl::Status status = read_records(unfinished_types[index], consume_record);
      if (index + 1 == unfinished_types.size()) progress.reset();  // The loader reports its own.
      return status;
    };
    return load_in_bulk(pool, unfinished_types, options, read_type).status();
  }

  absl::Status write_edges(ClientPool& pool, const std::string& edge_type,
                           ProgressReporter& progress) {
    EdgeLoader loader(pool, edge_type, progress,
                      {.repeated_edges = RepeatedEdges::KeepFirstVersion,
                       .allows_future_times = true,
                       .loader_count = selection_.partition.count});
    RETURN_IF_ERROR(
        read_edges(edge_type, [&](const EdgeRecord& record) { return loader.add_edge(record); }));
    return loader.finish().status();
  }

  absl::Status write_keys(client::Client& client, ProgressReporter& progress) {
    const BackupChain& chain = chains_.front();
    KeyWriter writer(client);
    const auto write_block = [&](ByteReader& reader) {
      while (!reader.empty()) {
        const std::string_view key = reader.read_string();
        const std::string_view value = reader.read_string();
        if (reader.ok()) writer.write_key(key, value);
        ++read_count_;
        ++summary_.counts.key_count;
        progress.add_count(1);
      }
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(read_block_files(chain.backups.front().directory,
                                     chain.get_full_manifest().key_value_files, write_block));
    const auto write_change = [&](const Change& change) {
      if (change.commit_time_ms > chain.until_ms) return absl::OkStatus();
      if (change.operation == ChangeOperation::Put) writer.write_key(change.name, change.value);
      if (change.operation == ChangeOperation::Delete) writer.write_key(change.name, std::nullopt);
      progress.add_count(1);
      return absl::OkStatus();
    };
    for (const auto& [directory, manifest] : chain.backups) {
      if (!manifest.changes) continue;
      RETURN_IF_ERROR(read_change_files(directory, manifest.changes->other_files, write_change));
    }
    writer.flush();
    return absl::OkStatus();
  }

  const RestoreSelection& selection_;
  const std::vector<BackupChain>& chains_;
  const BackupCounts stored_counts_;
  EdgeOverlay overlay_;
  std::vector<EdgeTypeBackup> edge_types_;       // Those that existed at the restored time.
  absl::flat_hash_set<std::string> used_types_;  // Those with scanned edges or applied changes.
  uint64_t read_count_ = 0;                      // Of scanned records, including other partitions'.
  RestoreSummary summary_;
};

}  // namespace

absl::StatusOr<RestoreSummary> restore_backup(ClientPool* pool, const RestoreSelection& selection,
                                              const std::vector<BackupChain>& chains,
                                              RestoreMode mode, const BulkResources& resources) {
  Restorer restorer(selection, chains);
  return pool == nullptr ? restorer.check_backups() : restorer.load_cluster(*pool, mode, resources);
}

}  // namespace hivegraph::bulk
