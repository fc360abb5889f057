#include "legacy/log_converter.h"

#include <absl/container/flat_hash_set.h>

#include "base/logging.h"
#include "kv/replica/log_record_format.h"
#include "legacy/batches.h"
#include "legacy/log_translator.h"
#include "legacy/row_converter.h"
#include "storage/log/recovery.h"

namespace hivegraph::legacy {
namespace {

constexpr size_t max_write_size_bytes = 64 * kibibyte;
constexpr size_t max_batch_size_bytes = 512 * kibibyte;

size_t get_entry_size(const raft::Entry& entry) {
  return sizeof(entry) + (entry.payload ? entry.payload->size() : 0);
}

// Fills a new log. Every batch has the same end position.
class LogWriter {
 public:
  LogWriter(absl::btree_map<ShardId, kv::StoredReplica>& replicas,
            storage::SegmentDirectory segments, uint32_t first_segment_number,
            storage::LogPosition end_position)
      : replicas_(replicas),
        segments_(std::move(segments)),
        header_{.end_position = end_position, .first_segment_number = first_segment_number},
        location_{first_segment_number} {}

  // Leaves the replica of `shard`, if there is one, without entries and committed up to its base.
  //
  // An offline replay applies each prefix of the log. So the entries of a right shard follow the
  // split that creates it, and precede the merge that absorbs it.
  absl::Status move_entries(ShardId shard) {  // NOLINT(misc-no-recursion)
    const auto stored = replicas_.find(shard);
    if (stored == replicas_.end()) return absl::OkStatus();
    kv::ReplicaRecord& record = stored->second.record;
    std::vector<raft::Entry> entries = std::exchange(record.raft.entries, {});
    const raft::Index commit_index =
        std::exchange(record.raft.commit_index, record.raft.base.index);
    uint64_t log_sequence = record.log_sequence;
    for (auto entry = entries.begin(); entry != entries.end();) {
      kv::LogRecord write{record.name, ++log_sequence, record.raft.hard_state};
      std::optional<RangeChange> change;
      for (size_t size_bytes = 0;
           size_bytes < max_write_size_bytes && entry != entries.end() && !change;) {
        size_bytes += get_entry_size(*entry);
        change = find_range_change(*entry);
        write.entries.push_back(std::move(*entry++));
      }
      write.commit_index = std::min(commit_index, write.entries.back().position.index);
      if (change && change->is_merge) RETURN_IF_ERROR(move_entries(change->right_shard));
      RETURN_IF_ERROR(append_write(write));
      if (change && !change->is_merge) RETURN_IF_ERROR(move_entries(change->right_shard));
    }
    return absl::OkStatus();
  }

  absl::Status finish_log() {
    RETURN_IF_ERROR(write_batch());
    return file_ ? file_->sync() : absl::OkStatus();
  }

 private:
  absl::Status append_write(const kv::LogRecord& write) {
    ByteBuffer bytes;
    kv::append_log_record(bytes, write);
    batch_.append_string(bytes.view());
    return batch_.size() >= max_batch_size_bytes ? write_batch() : absl::OkStatus();
  }

  absl::Status write_batch() {
    // Position zero stands for a log without records.
    if (!batch_.empty()) header_.end_position = std::max<uint64_t>(header_.end_position, 1);
    header_.batch_size_bytes = batch_.size();
    header_.batch_offset = 0;
    do {
      RETURN_IF_ERROR(write_frame());
    } while (header_.batch_offset < batch_.size());
    batch_.clear();
    return absl::OkStatus();
  }

  absl::Status write_frame() {
    if (!file_) {
      ASSIGN_OR_RETURN(file_, segments_.open_segment(location_.segment_number));
    }
    const size_t free_bytes = segments_.get_segment_size() - location_.offset;
    const std::string_view payload = batch_.view().substr(
        header_.batch_offset, storage::get_payload_capacity(std::min(free_bytes, frame_.size())));
    header_.payload_size_bytes = payload.size();
    const std::string_view frame = storage::encode_frame(location_, header_, payload, frame_);
    RETURN_IF_ERROR(file_->write_at(location_.offset, frame));
    header_.batch_offset += payload.size();
    location_.offset += frame.size();
    if (frame.size() < free_bytes) return absl::OkStatus();
    RETURN_IF_ERROR(std::exchange(file_, nullptr)->sync());
    location_ = {location_.segment_number + 1};
    return segments_.create_segment(location_.segment_number);
  }

  absl::btree_map<ShardId, kv::StoredReplica>& replicas_;
  const storage::SegmentDirectory segments_;
  storage::FrameHeader header_;
  storage::FrameLocation location_;
  std::unique_ptr<File> file_;
  ByteBuffer batch_;
  storage::AlignedBytes frame_ = storage::AlignedBytes(storage::max_frame_size_bytes);
};

// For replicas with untranslated entries. If no other replica has the damaged keys, a recovery must
// guess the outcomes of their writes, and that of the earlier release guesses better.
absl::Status validate_other_replicas(std::span<const OldReplica> replicas) {
  for (const OldReplica& replica : replicas) {
    const kv::ReplicaRecord& record = replica.stored->record;
    if (record.state && record.raft.hard_state.is_damaged &&
        record.state->descriptor.configuration.members.size() == 1) {
      return absl::FailedPreconditionError(
          fmt::format("the only replica of shard {} has logged writes that need damaged keys. "
                      "Start the earlier "
                      "release, run `shard recover`, and stop it before the upgrade",
                      record.name.shard));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<ChangeSet> read_tombstone_changes(FileSystem& file_system,
                                                 const Checkpoint& checkpoint) {
  ChangeSet changes;
  for (const ChangeFile& file : checkpoint.change_files) {
    RETURN_IF_ERROR(
        visit_changes(file_system, file, [&](std::string_view key, std::string_view splice) {
          if (is_obsolete_key(key) && graph::is_tombstone_key(key)) changes.add_change(key, splice);
        }));
  }
  return changes;
}

}  // namespace

absl::Status LogConverter::open_log(FileSystem& file_system, const std::string& path) {
  const absl::btree_map<ShardId, kv::StoredReplica>& replicas = checkpoint_.state.replicas;
  for (const auto& [shard, stored] : replicas) measure_entries(shard, stored.record.raft.entries);
  const auto names = file_system.list_directory(path);
  if (!absl::IsNotFound(names.status())) RETURN_IF_ERROR(names.status());
  const auto is_segment = [](const std::string& name) { return name.ends_with(".segment"); };
  if (!names.ok() || std::ranges::none_of(*names, is_segment)) {
    if (replicas.empty() || mode_ == ReadMode::Salvage) return absl::OkStatus();
    return absl::DataLossError(fmt::format("the log in {} is missing", path));
  }
  auto segments = storage::SegmentDirectory::open_directory(file_system, {path});
  if (mode_ == ReadMode::Salvage && absl::IsDataLoss(segments.status())) return absl::OkStatus();
  ASSIGN_OR_RETURN(segments_, std::move(segments));
  return read_writes([&](const kv::LogRecord& write) {
    const auto stored = replicas.find(write.name.shard);
    if (stored == replicas.end() || write.log_sequence > stored->second.record.log_sequence) {
      measure_entries(write.name.shard, write.entries);
    }
    return absl::OkStatus();
  });
}

absl::Status LogConverter::read_writes(absl::FunctionRef<absl::Status(kv::LogRecord)> visit) {
  if (!segments_) return absl::OkStatus();
  const auto visit_record = [&](std::string_view bytes) { return visit_raft_writes(bytes, visit); };
  if (mode_ == ReadMode::Salvage) return storage::salvage_log(*segments_, visit_record);
  ASSIGN_OR_RETURN(const storage::RecoveredLog log, storage::recover_log(*segments_, visit_record));
  end_position_ = log.end_position;
  return absl::OkStatus();
}

void LogConverter::measure_entries(ShardId shard, const std::vector<raft::Entry>& entries) {
  size_t& size_bytes = entry_sizes_bytes_[shard];
  for (const raft::Entry& entry : entries) {
    size_bytes += get_entry_size(entry);
    if (const std::optional<RangeChange> change = find_range_change(entry)) {
      related_shards_.insert({{shard, change->right_shard}, {change->right_shard, shard}});
    }
  }
}

std::vector<LogConverter::ShardGroup> LogConverter::list_groups() const {
  std::vector<ShardGroup> groups;
  absl::flat_hash_set<ShardId> grouped_shards;
  for (const auto& entry : entry_sizes_bytes_) {
    if (!grouped_shards.insert(entry.first).second) continue;
    ShardGroup& group = groups.emplace_back(std::vector{entry.first});
    for (size_t index = 0; index < group.shards.size(); ++index) {
      const ShardId shard = group.shards[index];
      if (entry_sizes_bytes_.contains(shard)) group.size_bytes += entry_sizes_bytes_.at(shard);
      for (auto [link, end] = related_shards_.equal_range(shard); link != end; ++link) {
        if (grouped_shards.insert(link->second).second) group.shards.push_back(link->second);
      }
    }
  }
  std::ranges::sort(groups, std::greater(), &ShardGroup::size_bytes);
  return groups;
}

absl::Status LogConverter::read_entries(std::span<const ShardGroup> groups) {
  absl::flat_hash_set<ShardId> shards;
  for (const ShardGroup& group : groups) shards.insert(group.shards.begin(), group.shards.end());
  RETURN_IF_ERROR(read_writes([&](kv::LogRecord write) {
    if (!shards.contains(write.name.shard)) return absl::OkStatus();
    const absl::Status status = kv::replay_write(std::move(write), checkpoint_.state);
    return mode_ == ReadMode::Salvage ? absl::OkStatus() : status;  // A record ends at a gap.
  }));
  // A gap before a replica's first write leaves a record without a name.
  absl::erase_if(checkpoint_.state.replicas,
                 [](const auto& entry) { return entry.second.record.name.shard != entry.first; });
  return absl::OkStatus();
}

absl::StatusOr<bool> LogConverter::translate_groups(std::span<const ShardGroup> groups,
                                                    const LogConversionContext& context,
                                                    const ChangeSet& obsolete_changes) {
  std::vector<std::vector<OldReplica>> replicas(groups.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    for (const ShardId shard : groups[index].shards) {
      const auto stored = checkpoint_.state.replicas.find(shard);
      if (stored == checkpoint_.state.replicas.end()) continue;
      OldReplica& replica =
          replicas[index].emplace_back(&stored->second, checkpoint_.applied_command_counts[shard]);
      if (stored->second.record.state) replica.property_types = context.property_types.at(shard);
    }
  }
  const size_t cache_bytes = context.memory_bytes / 4 / context.threads.thread_count;
  std::atomic<bool> are_logs_whole = true;
  RETURN_IF_ERROR(context.threads.run_jobs(groups.size(), [&](size_t index) {
    ScratchRows rows(context.directory, {{context.engine, obsolete_changes}}, cache_bytes);
    ASSIGN_OR_RETURN(const bool is_whole, translate_logs(replicas[index], rows, context.directory,
                                                         context.graph_options));
    if (is_whole) return absl::OkStatus();
    are_logs_whole = false;
    return mode_ == ReadMode::Strict ? validate_other_replicas(replicas[index]) : absl::OkStatus();
  }));
  return are_logs_whole.load();
}

absl::StatusOr<bool> LogConverter::write_log(const LogConversionContext& context) {
  storage::LogOptions options{context.output_path};
  uint32_t first_segment_number = 1;
  if (segments_) {
    options.segment_size_bytes = segments_->get_segment_size();
    ASSIGN_OR_RETURN(const std::vector<uint32_t> numbers, segments_->list_segments());
    first_segment_number = numbers.back() + 1;
  }
  ASSIGN_OR_RETURN(auto output,
                   storage::SegmentDirectory::open_directory(context.file_system, options));
  if (segments_) RETURN_IF_ERROR(output.recycle_segment(1, first_segment_number));
  LogWriter writer(checkpoint_.state.replicas, std::move(output), first_segment_number,
                   end_position_);

  ASSIGN_OR_RETURN(const ChangeSet obsolete_changes,
                   read_tombstone_changes(context.file_system, checkpoint_));
  bool are_logs_whole = true;
  const std::vector<ShardGroup> groups = list_groups();
  // Each pass over the log keeps the entries of as many groups as fit. A translation takes about
  // three times the memory of its entries.
  for (const std::span batch :
       divide_into_batches(std::span(groups), &ShardGroup::size_bytes, context.memory_bytes / 8)) {
    RETURN_IF_ERROR(read_entries(batch));
    ASSIGN_OR_RETURN(const bool is_whole, translate_groups(batch, context, obsolete_changes));
    are_logs_whole &= is_whole;
    for (const ShardGroup& group : batch) {
      // The replicas with a state go first, because their splits create the others.
      for (const ShardId shard : group.shards) {
        const auto stored = checkpoint_.state.replicas.find(shard);
        if (stored == checkpoint_.state.replicas.end() || !stored->second.record.state) continue;
        RETURN_IF_ERROR(writer.move_entries(shard));
      }
      for (const ShardId shard : group.shards) RETURN_IF_ERROR(writer.move_entries(shard));
    }
    log_info("translated the logs of {} of {} groups of shards", &batch.back() - groups.data() + 1,
             groups.size());
  }
  RETURN_IF_ERROR(writer.finish_log());
  return are_logs_whole;
}

}  // namespace hivegraph::legacy
