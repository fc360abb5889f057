#include "kv/replica/entry_applier.h"

#include "base/codec.h"
#include "kv/replica/shard_server.h"
#include "kv/replica/untranslated_entries.h"

namespace hivegraph::kv {
namespace {

// A replica that is catching up yields the reactor after this much.
constexpr size_t max_applied_bytes_per_iteration = 64 * kibibyte;
// The number of commands whose memory accesses overlap.
constexpr size_t prefetch_group_size = 16;
constexpr size_t max_prefetched_body_bytes = 2 * kibibyte;

// Shared by the replicas of a reactor, so that they stay in the CPU cache.
thread_local std::vector<std::string_view> parsed_commands;
thread_local storage::MutationBatch shared_batch;  // Empty between entries.

size_t get_payload_size(const raft::Entry& entry) {
  return entry.payload ? entry.payload->size() : 0;
}

}  // namespace

void apply_commands(StateMachine& machine, std::string_view body,
                    std::span<const Responder> responders, storage::MutationBatch& batch) {
  // Each length determines the address of the next one.
  prefetch_bytes(body.data(), std::min(body.size(), max_prefetched_body_bytes));
  parse_commands(body, parsed_commands);
  const std::span commands(parsed_commands);
  for (size_t index = 0; index < commands.size(); ++index) {
    if (const size_t count = std::min(commands.size() - index, prefetch_group_size);
        index % prefetch_group_size == 0 && count > 2) {
      machine.prefetch_commands(commands.subspan(index, count), /*row_keys=*/nullptr);
    }
    const bool has_responder = !responders.empty() && responders[index].attempt_id != 0;
    machine.apply_command(commands[index], has_responder ? &responders[index] : nullptr, batch);
  }
}

EntryApplier::EntryApplier(StoreContext& context, Owner& owner, const raft::Raft& raft,
                           ShardState state, slices::ShardRows& rows)
    : applied_index_(raft.get_base_index()),
      rows_(&rows),
      state_(std::move(state)),
      context_(context),
      owner_(owner),
      raft_(raft) {}

void EntryApplier::stop_applying() {
  is_stopped_ = true;
  backlog_size_bytes_ = 0;
}

bool EntryApplier::has_unapplied_split() const {
  if (is_stopped_) return false;
  for (raft::Index index = applied_index_ + 1; index <= raft_.get_commit_index(); ++index) {
    const raft::Entry& entry = raft_.get_entry(index);
    if (!is_control_entry(entry)) continue;
    const auto command = decode_trusted<ControlCommand>(parse_entry_payload(*entry.payload).body);
    if (command.kind == ControlKind::Split) return true;
  }
  return false;
}

void EntryApplier::apply_entries() {
  if (is_stopped_) [[unlikely]] {
    backlog_end_index_ = raft_.get_commit_index();
    return;
  }
  while (backlog_end_index_ < raft_.get_commit_index()) {
    backlog_size_bytes_ += get_payload_size(raft_.get_entry(++backlog_end_index_));
  }
  size_t applied_size_bytes = 0;
  while (applied_index_ < backlog_end_index_ && !context_.is_apply_paused) {
    if (applied_size_bytes >= max_applied_bytes_per_iteration) {
      owner_.schedule_timer(context_.reactor.get_time());
      return;
    }
    const raft::Entry& entry = raft_.get_entry(applied_index_ + 1);
    const size_t size_bytes = get_payload_size(entry);
    has_unsaved_changes_ = true;
    if (apply_entry(entry) == Progress::Blocked) return;
    ++applied_index_;
    applied_size_bytes += size_bytes;
    backlog_size_bytes_ -= size_bytes;
    if (ShardServer* server = owner_.find_server()) server->on_entry_applied(applied_index_);
  }
}

Progress EntryApplier::apply_entry(const raft::Entry& entry) {
  if (entry.kind == raft::EntryKind::Configuration) {
    owner_.apply_configuration(decode_trusted<raft::Configuration>(*entry.payload));
  }
  HIVEGRAPH_CHECK(entry.kind <= raft::EntryKind::Configuration, "unknown entry kind {}",
                  static_cast<int>(entry.kind));
  if (entry.kind != raft::EntryKind::Command) return Progress::Done;
  if (is_untranslated(entry)) [[unlikely]] {
    owner_.mark_damaged("the conversion of its store could not translate its next entry");
    return Progress::Blocked;
  }
  const EntryPayload payload = parse_entry_payload(*entry.payload);
  state_.shard_time = std::max(state_.shard_time, payload.stamp);
  if (payload.kind == PayloadKind::Control) {
    return owner_.apply_control(decode_trusted<ControlCommand>(payload.body));
  }
  HIVEGRAPH_CHECK(payload.kind == PayloadKind::Commands, "unknown payload kind {}",
                  static_cast<int>(payload.kind));
  is_applying_commands_ = true;
  apply_commands(*machine_, payload.body, prepare_responders(), shared_batch);
  is_applying_commands_ = false;
  if (!shared_batch.empty()) rows_->apply_batch(shared_batch);
  shared_batch.clear();
  return Progress::Done;
}

std::span<const Responder> EntryApplier::prepare_responders() {
  ShardServer* server = owner_.find_server();
  if (server) server->trace_apply(applied_index_ + 1);
  return server ? server->get_responders(applied_index_ + 1) : std::span<const Responder>();
}

}  // namespace hivegraph::kv
