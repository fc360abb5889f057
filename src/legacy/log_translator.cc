#include "legacy/log_translator.h"

#include "base/codec.h"
#include "base/logging.h"
#include "graph/shard/graph_state_machine.h"
#include "kv/key_value_service.h"
#include "kv/key_value_state_machine.h"
#include "kv/replica/untranslated_entries.h"
#include "legacy/key_value_commands.h"
#include "legacy/metadata_commands.h"
#include "slices/image_editor.h"

namespace hivegraph::legacy {
namespace {

using kv::ControlCommand;
using kv::ControlKind;
using kv::PayloadKind;

std::optional<ControlCommand> parse_control(const raft::Entry& entry) {
  if (!kv::is_control_entry(entry)) return std::nullopt;
  return decode_trusted<ControlCommand>(kv::parse_entry_payload(*entry.payload).body);
}

// A shard whose state machine only applies commands.
class ScratchShard final : public kv::Shard {
 public:
  explicit ScratchShard(kv::ShardState initial_state) : state(std::move(initial_state)) {}

  KeyRange& get_range() { return state.descriptor.range; }

  const kv::ShardDescriptor& get_descriptor() const override { return state.descriptor; }
  ClusterTime get_shard_time() const override { return state.shard_time; }
  raft::Index get_applying_index() const override { return position.index; }
  void record_loss() override { state.loss_record_term = position.term; }
  void request_split(std::string_view /*key*/) override {}

  Reactor& get_reactor() override { fail_serving_call(); }
  storage::RowReader& get_rows() override { fail_serving_call(); }
  kv::ProposalNumber propose_command(std::string_view /*command*/,
                                     const kv::Responder* /*responder*/) override {
    fail_serving_call();
  }
  bool has_applied(kv::ProposalNumber /*proposal*/) const override { fail_serving_call(); }
  void defer_write(size_t /*size_bytes*/, Callback<> /*retry*/) override { fail_serving_call(); }
  char* allocate_reply(const kv::Responder& /*responder*/, size_t /*size_bytes*/) override {
    fail_serving_call();
  }
  void send_error(const kv::Responder& /*responder*/, const absl::Status& /*error*/) override {
    fail_serving_call();
  }
  void wake_reads() override { fail_serving_call(); }
  void scan_keys(kv::ScanOptions /*options*/, Callback<kv::ScanResult> /*on_scanned*/) override {
    fail_serving_call();
  }

  kv::ShardState state;     // Only its range and its time follow the splits and merges.
  raft::Position position;  // Of the last entry that it has begun.
  bool is_exact = true;     // False once it has missed an entry or a merge.
  std::unique_ptr<kv::StateMachine> machine;  // Null for the metadata shard.
  graph::ShardState* graph_state = nullptr;
  cluster::Metadata metadata;

 private:
  [[noreturn]] static void fail_serving_call() {
    fail_check(__FILE__, __LINE__, "a scratch shard does not serve");
  }
};

// Saves the deltas that an ImageEditor has left in memory.
absl::Status save_chunks(slices::SliceDirectory& directory, slices::ShardImage& image) {
  slices::FileWriter file(directory, slices::FileKind::Deltas);
  for (std::vector<slices::SliceImage>& slices : image.slices) {
    for (slices::SliceImage& slice : slices) {
      for (slices::DeltaChunk& chunk : slice.chunks) {
        ASSIGN_OR_RETURN(chunk.extent, file.append_extent(*std::exchange(chunk.unsaved_bytes, {})));
      }
    }
  }
  return file.finish().status();
}

void advance_base(raft::PersistentState& raft) {
  raft.base = raft.entries.front().position;
  raft.entries.erase(raft.entries.begin());
  std::vector<raft::Position>& starts = raft.term_starts;
  if (!starts.empty() && starts.back().term != raft.base.term) starts.push_back(raft.base);
}

class LogTranslator {
 public:
  LogTranslator(ScratchRows& rows, slices::SliceDirectory& directory,
                const graph::GraphOptions& options)
      : rows_(rows), directory_(directory), options_(options) {}

  absl::StatusOr<bool> translate_replicas(std::span<const OldReplica> replicas) {
    // A merge needs the final state of its right shard, so greater keys go first.
    std::multimap<std::string, const OldReplica*, std::greater<>> initialized_replicas;
    for (const OldReplica& replica : replicas) {
      kv::ReplicaRecord& record = replica.stored->record;
      if (record.state) {
        initialized_replicas.emplace(record.state->descriptor.range.start, &replica);
        rows_.add_image(replica.stored->rows);
      } else {
        unclaimed_records_[record.name.shard] = &record;
      }
    }
    for (const auto& [start, replica] : initialized_replicas) {
      RETURN_IF_ERROR(translate_replica(*replica));
    }
    for (const auto& [shard, record] : unclaimed_records_) {
      if (!record->raft.entries.empty()) leave_untranslated(*record, 0);
    }
    RETURN_IF_ERROR(rows_.get_status());
    return are_logs_whole_;
  }

  absl::Status apply_run(kv::UntranslatedRun& run) {
    ScratchShard& shard = create_shard({}, run.state);
    HIVEGRAPH_CHECK(shard.machine != nullptr, "the commands of the metadata shard read no rows");
    if (!run.machine_state.empty()) shard.machine->load_state(run.machine_state);
    rows_.select_range(shard.get_range());
    std::vector<std::string_view> commands;
    for (const raft::Entry& entry : run.entries) {
      const kv::EntryPayload payload = kv::parse_entry_payload(*entry.payload);
      shard.position = entry.position;
      shard.state.shard_time = std::max(shard.state.shard_time, payload.stamp);
      kv::parse_commands(payload.body, commands);
      for (const std::string_view command : commands) {
        if (shard.graph_state != nullptr) {
          graph::legacy::apply_graph_command(command, *shard.graph_state, rows_, run.has_guesses);
        } else if (const auto translation =
                       kv::legacy::translate_key_value_command(command, rows_)) {
          apply_command(*translation, shard);  // A write of a lost key affects no other key.
        }
      }
    }
    run.state = shard.state;
    run.machine_state = std::string(shard.machine->save_state());
    run.changes = rows_.export_changes();
    run.unreadable_ranges = rows_.list_unreadable_ranges();
    return rows_.get_status();
  }

 private:
  ScratchShard& create_shard(ShardId id, kv::ShardState state) {
    auto& shard = shards_[id] = std::make_unique<ScratchShard>(std::move(state));
    if (shard->get_range().start.starts_with(kv::user_key_prefix)) {
      shard->machine = kv::create_key_value_state_machine(*shard);
    } else if (shard->get_range().start.starts_with(graph::key_space_prefix)) {
      auto machine =
          std::make_unique<graph::GraphStateMachine>(*shard, options_, leader_context_, memory_);
      shard->graph_state = &machine->get_state();
      shard->machine = std::move(machine);
    }
    return *shard;
  }

  absl::Status translate_replica(const OldReplica& replica) {
    auto& [record, machine_state, image] = *replica.stored;
    ScratchShard& shard = create_shard(record.name.shard, record.state.value_or(kv::ShardState{}));
    shard.position = record.raft.base;
    if (!shard.machine) {
      shard.metadata = load_metadata(machine_state);
    } else if (!machine_state.empty()) {
      shard.machine->load_state(machine_state);
    }
    bool is_divided = replica.applied_command_count > 0;
    if (graph::ShardState* state = shard.graph_state) {
      state->property_types = replica.property_types;
      const graph::LegacyCommandProgress progress = std::exchange(state->legacy_progress, {});
      machine_state = std::string(shard.machine->save_state());
      state->legacy_progress = progress;
      is_divided |= progress.edge_index > 0;
    }
    if (is_divided) RETURN_IF_ERROR(finish_divided_entry(replica, shard));
    if (shard.is_exact) translate_log(record, shard);
    return absl::OkStatus();
  }

  // The other replicas translate the whole entry, and this one cannot. If it stays untranslated, a
  // recovery repeats its first commands, which then count as duplicates.
  absl::Status finish_divided_entry(const OldReplica& replica, ScratchShard& shard) {
    auto& [record, machine_state, image] = *replica.stored;
    raft::PersistentState& raft = record.raft;
    // A snapshot could end inside an entry that had yet to arrive.
    if (raft.entries.empty() || raft.commit_index <= raft.base.index) {
      leave_untranslated(record, 0);
      shard.is_exact = false;
      return absl::OkStatus();
    }
    raft::Entry& entry = raft.entries.front();
    // A forced recovery has then replaced the entry, and its applied part stays.
    if (entry.kind != raft::EntryKind::Command || kv::is_control_entry(entry)) {
      if (shard.graph_state != nullptr) shard.graph_state->legacy_progress = {};
      return absl::OkStatus();
    }
    if (!translate_entry(entry, shard, replica.applied_command_count)) {
      leave_untranslated(record, 0);
      shard.is_exact = false;
      return absl::OkStatus();
    }
    advance_base(raft);
    log_debug("shard {}: finished the partly applied entry {}", record.name.shard, raft.base.index);
    record.state = shard.state;
    machine_state = std::string(shard.machine->save_state());
    slices::ImageEditor editor(std::move(image));
    editor.apply_batch(rows_.export_changes());
    image = editor.create_image();
    return save_chunks(directory_, image);
  }

  void translate_log(kv::ReplicaRecord& record, ScratchShard& shard) {  // NOLINT(misc-no-recursion)
    std::vector<raft::Entry>& entries = record.raft.entries;
    for (size_t index = 0; index < entries.size(); ++index) {
      if (translate_entry(entries[index], shard, /*first_command_index=*/0)) continue;
      shard.is_exact = false;
      return leave_untranslated(record, index);
    }
  }

  // For the entries from `first_index` on.
  void leave_untranslated(kv::ReplicaRecord& record, size_t first_index) {
    const std::span entries = std::span(record.raft.entries).subspan(first_index);
    if (rows_.get_status().ok()) {
      log_error(
          "shard {}: the replica awaits a snapshot, because its last {} entries need data that it "
          "lacks",
          record.name.shard, entries.size());
    }
    for (raft::Entry& entry : entries) {
      std::optional<ControlCommand> command = parse_control(entry);
      if (!command) continue;
      if (command->kind == ControlKind::Split)
        command->split_command = kv::untranslated_split_command;
      entry.payload = kv::format_entry_payload(
          {kv::parse_entry_payload(*entry.payload).stamp, PayloadKind::Control, encode(*command)});
    }
    record.raft.hard_state.is_damaged |= record.state.has_value();
    are_logs_whole_ = false;
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  bool translate_entry(raft::Entry& entry, ScratchShard& shard, size_t first_command_index) {
    shard.position = entry.position;
    if (entry.kind != raft::EntryKind::Command) return true;
    const kv::EntryPayload payload = kv::parse_entry_payload(*entry.payload);
    shard.state.shard_time = std::max(shard.state.shard_time, payload.stamp);
    rows_.select_range(shard.get_range());
    if (std::optional<ControlCommand> command = parse_control(entry)) {
      if (command->kind == ControlKind::CommitMerge) merge_shard(*command, shard);
      if (command->kind == ControlKind::Split && !split_shard(*command, shard)) return false;
      entry.payload = kv::format_entry_payload({payload.stamp, payload.kind, encode(*command)});
      return true;
    }
    std::vector<std::string_view> commands;
    kv::parse_commands(payload.body, commands);
    std::vector<std::string> translations;
    for (const std::string_view command : std::span(commands).subspan(first_command_index)) {
      if (!shard.is_exact || !translate_command(command, shard, translations)) return false;
    }
    ByteBuffer body;
    for (const std::string& translation : translations) body.append_string(translation);
    entry.payload = kv::format_entry_payload({payload.stamp, PayloadKind::Commands, body.view()});
    return true;
  }

  bool translate_command(std::string_view command, ScratchShard& shard,
                         std::vector<std::string>& output) {
    if (shard.graph_state != nullptr) {
      return graph::legacy::translate_graph_command(command, *shard.graph_state, rows_, output);
    }
    if (!shard.machine) {
      output.push_back(translate_metadata_command(command, shard.state.shard_time, shard.metadata));
      return true;
    }
    std::optional<std::string> translation =
        kv::legacy::translate_key_value_command(command, rows_);
    if (!translation) return false;
    apply_command(output.emplace_back(*std::move(translation)), shard);
    return true;
  }

  void apply_command(std::string_view command, ScratchShard& shard) {
    storage::MutationBatch batch;
    shard.machine->apply_command(command, /*responder=*/nullptr, batch);
    rows_.apply_batch(batch);
  }

  // Sets the split's command, and translates the log of the right half.
  bool split_shard(ControlCommand& command, ScratchShard& left) {  // NOLINT(misc-no-recursion)
    if (!left.is_exact) return false;
    const auto split_command = left.machine->prepare_split(command.split_key, rows_);
    if (!split_command) return false;
    command.split_command = *split_command;
    if (!split_command->empty()) apply_command(*split_command, left);
    ScratchShard& right = create_shard(command.right_shard, left.state);
    right.position = raft::initial_position;
    right.get_range().start = command.split_key;
    left.machine->split(command.split_key, *right.machine);
    left.get_range().end = command.split_key;
    if (const auto record = unclaimed_records_.extract(command.right_shard)) {
      translate_log(*record.mapped(), right);
    }
    return true;
  }

  // A right shard has no command after the Freeze of a merge that has committed. If the merge has
  // not, this log has no command after it.
  void merge_shard(const ControlCommand& command, ScratchShard& left) {
    const auto entry = shards_.extract(command.right_shard);
    ScratchShard* right = entry ? entry.mapped().get() : nullptr;
    left.is_exact = left.is_exact && right != nullptr && right->is_exact &&
                    right->position >= command.freeze_position &&
                    right->position.index >= command.freeze_position.index &&
                    right->get_range().start == left.get_range().end;
    if (!left.is_exact) return;
    left.state.shard_time = std::max(left.state.shard_time, right->state.shard_time);
    left.machine->merge(*right->machine);
    left.get_range().end = right->get_range().end;
  }

  ScratchRows& rows_;
  slices::SliceDirectory& directory_;
  const graph::GraphOptions& options_;
  const std::unique_ptr<graph::LeaderContext> leader_context_;  // Always null.
  const std::shared_ptr<graph::ReactorMemory> memory_ = std::make_shared<graph::ReactorMemory>();
  std::map<ShardId, std::unique_ptr<ScratchShard>> shards_;
  // The right halves of splits that no checkpoint includes, until their split is translated.
  std::map<ShardId, kv::ReplicaRecord*> unclaimed_records_;
  bool are_logs_whole_ = true;
};

}  // namespace

std::optional<RangeChange> find_range_change(const raft::Entry& entry) {
  const std::optional<ControlCommand> command = parse_control(entry);
  if (command &&
      (command->kind == ControlKind::Split || command->kind == ControlKind::CommitMerge)) {
    return RangeChange{command->right_shard, command->kind == ControlKind::CommitMerge};
  }
  return std::nullopt;
}

absl::StatusOr<bool> translate_logs(std::span<const OldReplica> replicas, ScratchRows& rows,
                                    slices::SliceDirectory& directory,
                                    const graph::GraphOptions& options) {
  return LogTranslator(rows, directory, options).translate_replicas(replicas);
}

absl::Status apply_untranslated_run(kv::UntranslatedRun& run, const graph::GraphOptions& options,
                                    size_t cache_bytes) {
  ScratchRows rows(run.directory, /*obsolete_rows=*/std::nullopt, cache_bytes);
  run.rows.is_damaged = true;  // Its damage can be unknown so far.
  rows.add_image(run.rows);
  rows.set_lost_ranges(run.lost_ranges);
  return LogTranslator(rows, run.directory, options).apply_run(run);
}

}  // namespace hivegraph::legacy
