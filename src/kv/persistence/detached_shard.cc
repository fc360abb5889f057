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
      data_(rows_, [this](std::string_view key) { handle_miss(key); }),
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
  if (payload.kind != PayloadKind::Commands) return Progress::Done;
  std::vector<std::string_view> commands;
  parse_commands(payload.body, commands);
  uint32_t& index = state_.applied_command_count;
  machine_->begin_commands(std::span(commands).subspan(index));
  for (; index < commands.size(); ++index) {
    const bool is_limited = limit && index == limit->command_count;
    const auto is_at_limit = [&] {
      return is_limited && machine_->get_applied_step_count() == limit->step_count;
    };
    if (is_at_limit()) return Progress::Done;
    if (is_limited) machine_->set_step_limit(limit->step_count);
    if (machine_->apply_command(commands[index], nullptr) == Progress::Blocked) {
      return is_at_limit() ? Progress::Done : Progress::Blocked;
    }
  }
  index = 0;
  return Progress::Done;
}

Progress DetachedShard::split_at(const std::string& key, std::unique_ptr<DetachedShard>& right) {
  ShardState right_state = state_;
  right_state.descriptor.range.start = key;
  right_state.size_bytes /= 2;
  right = std::make_unique<DetachedShard>(reactor_, options_, std::move(right_state));
  if (machine_->split(key, *right->machine_) == Progress::Blocked) return Progress::Blocked;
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
  if (machine_->merge(*right.machine_) == Progress::Blocked) return Progress::Blocked;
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

void DetachedShard::propose_command(std::string_view /*command*/, const Responder* /*responder*/) {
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
