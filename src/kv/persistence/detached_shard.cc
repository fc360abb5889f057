#include "kv/persistence/detached_shard.h"

#include "kv/replica/entry_applier.h"

namespace hivegraph::kv {
namespace {

[[noreturn]] void fail_serving_call() {
  fail_check(__FILE__, __LINE__, "a detached shard does not serve");
}

}  // namespace

DetachedShard::DetachedShard(Reactor& reactor, const StoreOptions& options, ShardState state,
                             std::string_view machine_state, slices::ImageEditor rows)
    : reactor_(reactor), options_(options), state_(std::move(state)), rows_(std::move(rows)) {
  load_machine(machine_state);
}

void DetachedShard::load_machine(std::string_view machine_state) {
  machine_ = options_.key_spaces.at(state_.descriptor.range.start.front())(*this);
  if (!machine_state.empty()) machine_->load_state(machine_state);
}

size_t DetachedShard::apply_entry(const raft::Entry& entry) {
  if (entry.kind != raft::EntryKind::Command) return 0;
  const EntryPayload payload = parse_entry_payload(*entry.payload);
  applying_index_ = entry.position.index;
  state_.shard_time = std::max(state_.shard_time, payload.stamp);
  if (payload.kind == PayloadKind::Control) return 0;
  storage::MutationBatch batch;
  apply_commands(*machine_, payload.body, /*responders=*/{}, batch);
  return apply_batch(batch);
}

size_t DetachedShard::apply_command(std::string_view command) {
  storage::MutationBatch batch;
  machine_->apply_command(command, /*responder=*/nullptr, batch);
  return apply_batch(batch);
}

UntranslatedRun DetachedShard::create_untranslated_run(slices::SliceDirectory& directory) {
  return {.directory = directory,
          .rows = rows_.create_image(),
          .state = state_,
          .machine_state = std::string(machine_->save_state())};
}

size_t DetachedShard::finish_untranslated_run(const UntranslatedRun& run) {
  state_ = run.state;
  load_machine(run.machine_state);
  return apply_batch(run.changes);
}

// After a skipped merge, the log also has commands for keys outside the range. The editor ignores
// their mutations.
size_t DetachedShard::apply_batch(const storage::MutationBatch& batch) {
  rows_.apply_batch(batch);
  return batch.get_bytes().size();
}

std::unique_ptr<DetachedShard> DetachedShard::split_at(const std::string& key) {
  ShardState right_state = state_;
  right_state.descriptor.range.start = key;
  auto right = std::make_unique<DetachedShard>(reactor_, options_, std::move(right_state), "",
                                               rows_.split_at(key));
  machine_->split(key, *right->machine_);
  state_.descriptor.range.end = key;
  return right;
}

void DetachedShard::merge_shard(DetachedShard& right) {
  state_.shard_time = std::max(state_.shard_time, right.state_.shard_time);
  machine_->merge(*right.machine_);
  rows_.append_image(std::move(right.rows_));
  state_.descriptor.range.end = right.get_descriptor().range.end;
}

storage::RowReader& DetachedShard::get_rows() { fail_serving_call(); }

ProposalNumber DetachedShard::propose_command(std::string_view /*command*/,
                                              const Responder* /*responder*/) {
  fail_serving_call();
}

bool DetachedShard::has_applied(ProposalNumber /*proposal*/) const { fail_serving_call(); }

void DetachedShard::defer_write(size_t /*size_bytes*/, Callback<> /*retry*/) {
  fail_serving_call();
}

char* DetachedShard::allocate_reply(const Responder& /*responder*/, size_t /*size_bytes*/) {
  fail_serving_call();
}

void DetachedShard::send_error(const Responder& /*responder*/, const absl::Status& /*error*/) {
  fail_serving_call();
}

void DetachedShard::wake_reads() { fail_serving_call(); }

void DetachedShard::scan_keys(ScanOptions /*options*/, Callback<ScanResult> /*on_scanned*/) {
  fail_serving_call();
}

}  // namespace hivegraph::kv
