// A full backup takes cursors, scans, reads the latest commit time, and stores the changes up to
// it. A change precedes the cursors, and so the scan, or is in the stream after them. The scan
// shows none that is later than that commit time. So the last stored change of each edge or key,
// and else the scan, gives its state at that time. An increment continues the stream of its base.
#include "bulk/backup/backup.h"

#include <absl/strings/escaping.h>
#include <absl/time/clock.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/containers.h"
#include "base/progress.h"
#include "bulk/backup/backup_directory.h"
#include "bulk/backup/block_file.h"
#include "bulk/backup/restore_record.h"
#include "bulk/change_reader.h"
#include "bulk/key_scanner.h"
#include "bulk/scanner.h"
#include "bulk/type_enumerator.h"
#include "bulk/verify/scan_validator.h"
#include "graph/changes/partition_keys.h"

namespace hivegraph::bulk {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// Each checkpoint ends a file for each worker. The interval grows with the elapsed time, so their
// number is logarithmic, and an interruption loses at most a fifth of the work.
constexpr std::chrono::seconds min_checkpoint_interval{1};
constexpr int checkpoint_interval_divisor = 4;
// The latest commit time of an idle cluster is less far behind a correct clock.
constexpr uint64_t max_commit_time_lag_ms = 2000;

// What an interrupted backup has stored durably.
struct Checkpoint {
  Manifest manifest;
  size_t scanned_type_count = 0;
  ScanPosition scan_position;  // In the next type.
  std::string next_key;        // In hexadecimal.
  bool are_keys_scanned = false;
  std::vector<std::string> loss_ids;  // When the scan began.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Checkpoint, manifest, scanned_type_count, scan_position,
                                   next_key, are_keys_scanned, loss_ids)

ByteBuffer encode_edges(const ScanBatch& batch) {
  ByteBuffer records;
  for (const ScannedPage& page : batch.pages) {
    for (const client::Link& link : page.links) {
      append_edge_record({page.get_edge(link), link.properties}, records);
    }
  }
  return records;
}

// Cursors contain a hash of the type's ID. Without an index, a restore gives the type a hashed ID,
// and its cursors stay valid if the ID was that hash or its index in EDGE.TYPES.
void add_type_indexes(client::Client& client, std::vector<EdgeTypeBackup>& edge_types) {
  const TypeIndexes indexes = read_type_indexes(client);
  for (size_t index = 0; index < edge_types.size(); ++index) {
    const auto entry = indexes.find(edge_types[index].name);
    if (entry != indexes.end() && entry->second != index) edge_types[index].index = entry->second;
  }
}

std::vector<std::string> list_type_names(const Manifest& manifest) {
  std::vector<std::string> names;
  names.reserve(manifest.edge_types.size());
  for (const EdgeTypeBackup& edge_type : manifest.edge_types) names.push_back(edge_type.name);
  return names;
}

void add_new_types(client::Client& client, Manifest& manifest) {
  const std::vector<std::string> known_names = list_type_names(manifest);
  for (std::string& name : client::get_edge_types(client)) {
    if (!contains(known_names, name)) manifest.edge_types.push_back({.name = std::move(name)});
  }
}

std::vector<std::string> read_loss_ids(client::Client& client) {
  std::vector<std::string> ids;
  if (const std::optional<LossSummary> losses = read_losses(client)) {
    ids.assign(losses->ids.begin(), losses->ids.end());
  }
  for (const std::string& id : read_key_value_loss_ids(client)) ids.push_back("KV " + id);
  return ids;
}

// Returns a cursor for each partition of the stream that has sources of `partition`, or nullopt
// without a retention.
std::optional<ChangeBackup> start_changes(client::Client& client, Partition partition) try {
  constexpr size_t cursor_count = graph::edge_partition_count;
  const client::Reply cursors = client.execute(
      {"CHANGES.CURSORS", fmt::to_string(cursor_count), "ALL"}, client::Retry::Always);
  ChangeBackup changes;
  for (size_t index = 0; index < cursor_count; ++index) {
    if (!partition.overlaps({index, cursor_count})) continue;
    changes.cursors.push_back(cursors.get_element(index).get_string());
  }
  return changes;
} catch (const client::Error& error) {
  if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
  return std::nullopt;
}

// It also covers this machine's time, so that a restore accepts any time before the backup began.
uint64_t choose_end_time_ms(client::Client& client) {
  const auto local_time_ms = static_cast<uint64_t>(absl::ToUnixMillis(absl::Now()));
  const uint64_t latest_time_ms = read_latest_commit_time_ms(client);
  return std::clamp(local_time_ms, latest_time_ms, latest_time_ms + max_commit_time_lag_ms);
}

// `base` is null for a full backup.
std::string get_base_checksum(const BackupPart* base) {
  return base == nullptr ? "" : base->manifest.checksum;
}

absl::Status check_resumed_part(const fs::path& path, const Manifest& manifest,
                                const std::string& cluster_id, const BackupPart* base) {
  if (manifest.cluster_id == cluster_id && manifest.base_checksum == get_base_checksum(base)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "cannot resume {}: it was started {}", path.string(),
      manifest.cluster_id != cluster_id ? "on another cluster" : "with another --incremental"));
}

// Writes one part of a backup. Each step continues from `state_`.
class PartWriter {
 public:
  PartWriter(ClientPool& pool, const BackupDirectory& directory, ProgressReporter& progress)
      : pool_(pool),
        client_(pool.get_control_client()),
        directory_(directory),
        progress_(progress) {}

  // `base` is null for a full backup.
  absl::StatusOr<Manifest> write_part(Partition partition, const BackupPart* base) {
    RETURN_IF_ERROR(load_state(partition, base));
    // The process can have been killed after it wrote the manifest.
    if (fs::exists(directory_.get_path() / manifest_name)) return manifest_;
    directory_.remove_other_files(manifest_);
    RETURN_IF_ERROR(base == nullptr ? copy_cluster() : copy_increment(*base));
    add_type_indexes(client_, manifest_.edge_types);
    RETURN_IF_ERROR(directory_.write_manifest(manifest_));
    return manifest_;
  }

 private:
  absl::Status load_state(Partition partition, const BackupPart* base) {
    const std::string& cluster_id = client_.get_options().cluster_id;
    const fs::path& path = directory_.get_path();
    ASSIGN_OR_RETURN(const nlohmann::json checkpoint, directory_.read_checkpoint());
    if (fs::exists(path / manifest_name)) {
      ASSIGN_OR_RETURN(manifest_, read_manifest(path));
    } else if (!checkpoint.is_null()) {
      checkpoint.get_to(state_);
    } else {
      manifest_ = {absl::FormatTime(absl::RFC3339_sec, absl::Now(), absl::UTCTimeZone()),
                   cluster_id, partition, get_base_checksum(base)};
      start_state(base);
      return absl::OkStatus();
    }
    RETURN_IF_ERROR(check_resumed_part(path, manifest_, cluster_id, base));
    if (base == nullptr && !checkpoint.is_null()) RETURN_IF_ERROR(check_no_new_loss());
    print_message(fmt::format("resuming the backup that began at {}, after {} records",
                              manifest_.start_time, count_records(manifest_.list_files())));
    return validate_files(path, manifest_);
  }

  void start_state(const BackupPart* base) {
    if (base != nullptr) {
      manifest_.changes = {.cursors = base->manifest.changes.value().cursors};
      return;
    }
    state_.loss_ids = read_loss_ids(client_);
    manifest_.changes = start_changes(client_, manifest_.partition);
    // A type that this omits has all of its edges in the stream.
    add_new_types(client_, manifest_);
  }

  absl::Status save_checkpoint_if_due() {
    if (Clock::now() < checkpoint_time_) return absl::OkStatus();
    RETURN_IF_ERROR(directory_.write_checkpoint(state_));
    const Clock::time_point now = Clock::now();
    checkpoint_time_ =
        now + std::max<Clock::duration>(min_checkpoint_interval,
                                        (now - start_time_) / checkpoint_interval_divisor);
    return absl::OkStatus();
  }

  BlockFileSet create_file_set(std::vector<BackupFile>& files, const std::string& prefix) {
    return {pool_, files, [this, prefix](size_t index) {
              const bool is_numbered = index > 0 || prefix != "keys";
              return directory_.get_path() /
                     (is_numbered ? fmt::format("{}-{}.gz", prefix, index) : "keys.gz");
            }};
  }

  absl::Status check_no_new_loss() {
    for (const std::string& id : read_loss_ids(client_)) {
      if (contains(state_.loss_ids, id)) continue;
      return absl::AbortedError(
          id.starts_with("KV")
              ? "a KV shard was recovered or restored during the backup, which can lack its keys"
              : "a shard was recovered or restored since the backup began; start a new backup");
    }
    return absl::OkStatus();
  }

  absl::Status copy_cluster() {
    ScanValidator validator(pool_, list_type_names(manifest_));
    RETURN_IF_ERROR(validator.validate_start());
    RETURN_IF_ERROR(scan_edges());
    if (manifest_.partition.index == 0) RETURN_IF_ERROR(scan_keys());
    const absl::Status stream_status = manifest_.changes ? copy_changes() : absl::OkStatus();
    const bool lacks_changes =
        absl::IsNotFound(stream_status) || absl::IsDeadlineExceeded(stream_status);
    if (!lacks_changes) RETURN_IF_ERROR(stream_status);
    RETURN_IF_ERROR(validator.validate_end());
    RETURN_IF_ERROR(check_no_new_loss());
    if (!lacks_changes) return absl::OkStatus();
    // The scan is complete by itself, as that of a cluster without a retention is.
    print_message(fmt::format(
        "this backup cannot be the base of an increment, because it lacks the changes during its "
        "scan: {}",
        std::string(stream_status.message())));
    manifest_.changes.reset();
    return absl::OkStatus();
  }

  absl::Status copy_increment(const BackupPart& base) {
    const absl::Status status = copy_changes();
    if (!absl::IsNotFound(status)) return status;
    return absl::NotFoundError(fmt::format(
        "the change stream has a gap since {}, so take a full backup in another directory: {}",
        base.directory.string(), std::string(status.message())));
  }

  absl::Status scan_edges() {
    ASSIGN_OR_RETURN(
        const VerticesByType sources,
        enumerate_small_types(pool_, manifest_.edge_types.size(), client::Direction::Out));
    for (size_t& index = state_.scanned_type_count; index < manifest_.edge_types.size();) {
      EdgeTypeBackup& edge_type = manifest_.edge_types[index];
      const ScanRequest request{.edge_type = edge_type.name,
                                .with_properties = true,
                                .vertices = sources[index],
                                .partition = manifest_.partition};
      BlockFileSet files = create_file_set(edge_type.files, fmt::format("edges-{}", index));
      const auto write_batch = [&](const ScanBatch& batch) {
        progress_.add_count(batch.link_count);
        return files.write_block(batch.worker_index, encode_edges(batch).view(), batch.link_count);
      };
      ASSIGN_OR_RETURN(
          const bool is_finished,
          continue_scan(pool_, request, write_batch, state_.scan_position, checkpoint_time_));
      RETURN_IF_ERROR(files.finish_files());
      if (is_finished) {
        ++index;
        state_.scan_position.clear();
      }
      RETURN_IF_ERROR(save_checkpoint_if_due());
    }
    return absl::OkStatus();
  }

  absl::Status scan_keys() {
    KeyScanner scanner(client_, absl::HexStringToBytes(state_.next_key));
    BlockFileSet files = create_file_set(manifest_.key_value_files, "keys");
    while (!state_.are_keys_scanned) {
      KeyScanner::Rows rows = scanner.read_rows();
      state_.are_keys_scanned = rows.empty();
      if (!rows.empty()) state_.next_key = absl::BytesToHexString(rows.back().first + '\0');
      std::erase_if(rows, [](const auto& row) { return row.first == unfinished_restore_key; });
      ByteBuffer records;
      for (const auto& [key, value] : rows) {
        records.append_string(key);
        records.append_string(value);
      }
      RETURN_IF_ERROR(files.write_block(/*worker_index=*/0, records.view(), rows.size()));
      progress_.add_count(rows.size());
      if (!state_.are_keys_scanned && Clock::now() < checkpoint_time_) continue;
      RETURN_IF_ERROR(files.finish_files());
      RETURN_IF_ERROR(save_checkpoint_if_due());
    }
    return absl::OkStatus();
  }

  absl::Status copy_changes() {
    ChangeBackup& changes = manifest_.changes.value();
    if (changes.end_time_ms == 0) changes.end_time_ms = choose_end_time_ms(client_);
    std::vector<ChangeReader> readers;
    readers.reserve(changes.cursors.size());
    for (const std::string& cursor : changes.cursors) {
      readers.emplace_back(cursor, changes.end_time_ms);
    }
    BlockFileSet edge_files = create_file_set(changes.edge_files, "changes");
    BlockFileSet other_files = create_file_set(changes.other_files, "other-changes");
    while (!std::ranges::all_of(readers, &ChangeReader::is_finished)) {
      // Until the files end, each cursor has one worker, so its changes stay in order.
      std::atomic<size_t> started_count = 0;
      RETURN_IF_ERROR(pool_.run_workers([&](client::Client& client, size_t worker_index) {
        for (size_t index = 0; (index = started_count++) < readers.size();) {
          while (!readers[index].is_finished() && !pool_.is_cancelled() &&
                 Clock::now() < checkpoint_time_) {
            RETURN_IF_ERROR(
                copy_change_page(readers[index], client, worker_index, edge_files, other_files));
          }
        }
        return absl::OkStatus();
      }));
      RETURN_IF_ERROR(edge_files.finish_files());
      RETURN_IF_ERROR(other_files.finish_files());
      std::ranges::transform(readers, changes.cursors.begin(), &ChangeReader::get_cursor);
      RETURN_IF_ERROR(save_checkpoint_if_due());
    }
    add_new_types(client_, manifest_);
    return absl::OkStatus();
  }

  absl::Status copy_change_page(ChangeReader& reader, client::Client& client, size_t worker_index,
                                BlockFileSet& edge_files, BlockFileSet& other_files) {
    struct Block {
      ByteBuffer records;
      uint64_t record_count = 0;
    };
    Block edge_block;
    Block other_block;
    ASSIGN_OR_RETURN(const std::vector<Change> page, reader.read_page(client));
    for (const Change& change : page) {
      const bool is_edge = graph::is_edge_operation(change.operation);
      if (is_edge && change.name.starts_with('#')) {
        return absl::FailedPreconditionError(
            fmt::format("a recovery or restore has lost the name of edge type {}; create it again",
                        change.name));
      }
      const bool is_selected =
          is_edge ? manifest_.partition.contains_vertex(change.edge.source)
                  : manifest_.partition.index == 0 && change.name != unfinished_restore_key;
      if (!is_selected) continue;
      Block& block = is_edge ? edge_block : other_block;
      append_change_record(change, block.records);
      ++block.record_count;
    }
    progress_.add_count(edge_block.record_count + other_block.record_count);
    RETURN_IF_ERROR(
        edge_files.write_block(worker_index, edge_block.records.view(), edge_block.record_count));
    return other_files.write_block(worker_index, other_block.records.view(),
                                   other_block.record_count);
  }

  ClientPool& pool_;
  client::Client& client_;
  const BackupDirectory& directory_;
  ProgressReporter& progress_;
  Checkpoint state_;
  Manifest& manifest_ = state_.manifest;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point checkpoint_time_ = start_time_ + min_checkpoint_interval;
};

absl::StatusOr<std::vector<BackupPart>> find_bases(const BackupOptions& options,
                                                   const std::string& cluster_id) {
  const auto is_selected = [&](Partition part) {
    return part.index % options.partition.count == options.partition.index ||
           part.count < options.partition.count;
  };
  ASSIGN_OR_RETURN(auto bases, find_parts(options.base_directory, is_selected));
  const std::string name = "--incremental " + options.base_directory.string();
  if (bases.front().manifest.partition.count < options.partition.count) {
    return absl::InvalidArgumentError(
        fmt::format("{} has no part for --partition {}/{}; an increment has the parts of its base",
                    name, options.partition.index, options.partition.count));
  }
  RETURN_IF_ERROR(check_parts_exist(bases, is_selected));
  for (const BackupPart& base : bases) {
    if (!base.manifest.changes) {
      return absl::FailedPreconditionError(fmt::format(
          "{} has no position in the change stream; set a retention with CHANGES.RETAIN, and then "
          "take a full backup",
          name));
    }
    if (base.manifest.cluster_id != cluster_id) {
      return absl::FailedPreconditionError(fmt::format("{} is of another cluster, {}, not of {}",
                                                       name, base.manifest.cluster_id, cluster_id));
    }
  }
  return bases;
}

}  // namespace

absl::StatusOr<std::vector<Manifest>> create_backup(ClientPool& pool,
                                                    const BackupOptions& options) {
  const std::string& cluster_id = pool.get_control_client().get_options().cluster_id;
  std::vector<BackupPart> bases;
  if (!options.base_directory.empty()) {
    ASSIGN_OR_RETURN(bases, find_bases(options, cluster_id));
  }
  std::vector<Manifest> manifests;
  std::vector<std::pair<Partition, const BackupPart*>> unfinished_parts;
  for (size_t index = 0; index < std::max<size_t>(bases.size(), 1); ++index) {
    const BackupPart* base = bases.empty() ? nullptr : &bases[index];
    const Partition partition = base == nullptr ? options.partition : base->manifest.partition;
    const fs::path path = get_part_directory(options.directory, partition);
    if (options.resumes && has_finished_backup(path)) {
      ASSIGN_OR_RETURN(manifests.emplace_back(), read_manifest(path));
      RETURN_IF_ERROR(check_resumed_part(path, manifests.back(), cluster_id, base));
    } else {
      unfinished_parts.emplace_back(partition, base);
    }
  }
  if (unfinished_parts.empty()) {
    return absl::AlreadyExistsError(fmt::format(
        "{} has no interrupted backup: it is already complete", options.directory.string()));
  }
  ProgressReporter progress("backup", "records");
  for (const auto& [partition, base] : unfinished_parts) {
    ASSIGN_OR_RETURN(const auto directory,
                     BackupDirectory::open(options.directory, partition, options.resumes));
    ASSIGN_OR_RETURN(manifests.emplace_back(),
                     PartWriter(pool, *directory, progress).write_part(partition, base));
  }
  return manifests;
}

}  // namespace hivegraph::bulk
