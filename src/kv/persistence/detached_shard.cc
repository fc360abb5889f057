#include "kv/persistence/detached_shard.h"

#include "kv/replica/entry_format.h"

namespace hivegraph::kv {
namespace {

[[noreturn]] void fail_serving_call() {
  fail_check(__FILE__, __LINE__, "a detached shard does not serve");
}

void move_rows_from(const std::string& key, DetachedRows& source, DetachedRows& destination) {
  for (auto row = source.lower_bound(key); row != source.end();) {
    destination.insert(destination.end(), source.extract(row++));
  }
}

}  // namespace

DetachedShard::DetachedShard(Reactor& reactor, const StoreOptions& options, ShardState state,
                             std::string_view machine_state)
    : reactor_(reactor),
      options_(options),
      state_(std::move(state)),
      accessible_range_(state_.descriptor.range),
      adapter_(ShardData(rows_, [this](std::string_view key) { handle_miss(key); }), options,
               state_),
      machine_(options.key_spaces.at(accessible_range_.start.front())(*this)) {
  if (!machine_state.empty()) machine_->load_state(machine_state);
}

void DetachedShard::handle_miss(std::string_view key) {
  if (accessible_range_.contains(key)) {
    missing_keys_.emplace_back(key);
  } else {
    rows_.emplace(key, "");
  }
}

Progress DetachedShard::apply_entry(const raft::Entry& entry,
                                    std::optional<AppliedPosition> limit) {
  if (entry.kind != raft::EntryKind::Command) return Progress::Done;
  const EntryPayload payload = parse_entry_payload(*entry.payload);
  applying_index_ = entry.position.index;
  state_.shard_time = std::max(state_.shard_time, payload.stamp);
  if (payload.kind == PayloadKind::Control) return Progress::Done;
  return adapter_.apply_entry(
      *machine_, payload, /*responders=*/{},
      limit ? RowAdapter::Limit{limit->command_count, limit->step_count, limit->pending_mutations}
            : RowAdapter::Limit{});
}

Progress DetachedShard::split_at(const std::string& key, std::unique_ptr<DetachedShard>& right) {
  if (adapter_.add_boundary(*machine_, key, /*is_prepared=*/false) == Progress::Blocked) {
    return Progress::Blocked;
  }
  ShardState right_state = state_;
  right_state.descriptor.range.start = key;
  right_state.size_bytes /= 2;
  right = std::make_unique<DetachedShard>(reactor_, options_, std::move(right_state));
  machine_->split(key, *right->machine_);
  state_.size_bytes /= 2;
  accessible_range_.end = state_.descriptor.range.end = key;
  move_rows_from(key, rows_, right->rows_);
  missing_keys_.clear();
  return Progress::Done;
}

Progress DetachedShard::merge_shard(DetachedShard& right) {
  remove_foreign_rows();
  right.remove_foreign_rows();
  rows_.merge(right.rows_);
  accessible_range_.end = right.accessible_range_.end;
  state_.shard_time = std::max(state_.shard_time, right.state_.shard_time);
  if (adapter_.remove_boundary(right.get_descriptor().range) == Progress::Blocked) {
    return Progress::Blocked;
  }
  machine_->merge(*right.machine_);
  state_.descriptor.range = accessible_range_;
  state_.size_bytes += right.state_.size_bytes;
  return Progress::Done;
}

void DetachedShard::remove_foreign_rows() {
  rows_.erase(rows_.begin(), rows_.lower_bound(accessible_range_.start));
  rows_.erase(rows_.lower_bound(accessible_range_.end), rows_.end());
}

DetachedRows DetachedShard::take_rows() {
  remove_foreign_rows();
  return std::exchange(rows_, {});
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
