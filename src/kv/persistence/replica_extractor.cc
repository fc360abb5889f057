#include "kv/persistence/replica_extractor.h"

#include <set>

#include "kv/persistence/intact_rows.h"
#include "kv/replica/entry_format.h"
#include "storage/key_ranges.h"

namespace hivegraph::kv {
namespace {

// The rows that the state machines of one extraction have read or written.
struct WorkingSet {
  // Blocks. A key outside `intact_ranges` reads as absent.
  absl::Status load_missing_keys() {
    for (const std::string& key : std::exchange(missing_keys, {})) {
      const auto [row, is_new] = rows.try_emplace(key);
      const bool is_intact = storage::contains_key(intact_ranges, key);
      lacks_keys |= !is_intact;
      if (!is_new || !is_intact) continue;
      RETURN_IF_ERROR(snapshot->scan({key, key + '\0'}, [&](auto /*key*/, std::string_view value) {
        row->second = value;
        return false;
      }));
    }
    return absl::OkStatus();
  }

  Task<absl::Status> repeat_until_done(Executor& executor, Reactor& reactor,
                                       absl::FunctionRef<Progress()> step) {
    while (step() == Progress::Blocked) {
      CO_RETURN_IF_ERROR(
          co_await run_job(executor, reactor, [this] { return load_missing_keys(); }));
    }
    co_return absl::OkStatus();
  }

  std::vector<KeyRange> intact_ranges;
  std::shared_ptr<const storage::EngineSnapshot> snapshot;
  DetachedRows rows;
  std::set<std::string> missing_keys;
  bool lacks_keys = false;
};

// A shard that applies commands to a WorkingSet, and never serves.
class DetachedShard final : public Shard {
 public:
  DetachedShard(Reactor& reactor, const StoreOptions& options, WorkingSet& working_set,
                ShardState initial_state)
      : state(std::move(initial_state)),
        reactor_(reactor),
        working_set_(working_set),
        data_(working_set.rows,
              [&working_set](std::string_view key) { working_set.missing_keys.emplace(key); }),
        machine_(options.key_spaces.at(state.descriptor.range.start.front())(*this)) {}

  StateMachine& get_machine() { return *machine_; }

  Reactor& get_reactor() override { return reactor_; }
  const ShardDescriptor& get_descriptor() const override { return state.descriptor; }
  ShardData& get_data() override { return data_; }
  ClusterTime get_shard_time() const override { return state.shard_time; }
  raft::Index get_applying_index() const override { return applying_index; }
  bool lacks_keys() const override { return working_set_.lacks_keys; }
  void propose_command(std::string_view /*command*/, const Responder* /*responder*/) override {
    fail_serving_call();
  }
  char* allocate_reply(const Responder& /*responder*/, size_t /*size_bytes*/) override {
    fail_serving_call();
  }
  void send_error(const Responder& /*responder*/, const absl::Status& /*error*/) override {
    fail_serving_call();
  }
  void wake_reads() override { fail_serving_call(); }
  void scan_keys(ScanOptions /*options*/, Callback<ScanResult> /*on_scanned*/) override {
    fail_serving_call();
  }
  void request_split(std::string_view /*key*/) override {}

  ShardState state;
  raft::Index applying_index = 0;

 private:
  [[noreturn]] static void fail_serving_call() {
    fail_check(__FILE__, __LINE__, "a detached shard does not serve");
  }

  Reactor& reactor_;
  const WorkingSet& working_set_;
  ShardData data_;
  std::unique_ptr<StateMachine> machine_;
};

// Continues after the commands that an earlier call or the checkpoint has applied.
Progress apply_entry(const raft::Entry& entry, DetachedShard& shard) {
  if (entry.kind != raft::EntryKind::Command) return Progress::Done;
  const EntryPayload payload = parse_entry_payload(*entry.payload);
  shard.applying_index = entry.position.index;
  shard.state.shard_time = std::max(shard.state.shard_time, payload.stamp);
  if (payload.kind != PayloadKind::Commands) return Progress::Done;
  std::vector<std::string_view> commands;
  parse_commands(payload.body, commands);
  uint32_t& index = shard.state.applied_command_count;
  shard.get_machine().begin_commands(std::span(commands).subspan(index));
  for (; index < commands.size(); ++index) {
    if (shard.get_machine().apply_command(commands[index], nullptr) == Progress::Blocked) {
      return Progress::Blocked;
    }
  }
  index = 0;
  return Progress::Done;
}

// Merges the `changed_rows` of `range` with its `stored_rows`, which may be null.
absl::Status put_range(const KeyRange& range, const storage::EngineSnapshot* stored_rows,
                       const DetachedRows& changed_rows, storage::BatchWriter& batch) {
  absl::Status status;
  auto change = changed_rows.lower_bound(range.start);
  const auto put_changes_before = [&](std::string_view end) {
    for (; status.ok() && change != changed_rows.end() && change->first < end; ++change) {
      status = batch.put(change->first, change->second);
    }
  };
  if (stored_rows) {
    RETURN_IF_ERROR(stored_rows->scan(range, [&](std::string_view key, std::string_view value) {
      put_changes_before(key);
      if (status.ok() && !changed_rows.contains(key)) status = batch.put(key, value);
      return status.ok();
    }));
  }
  put_changes_before(range.end);
  return status;
}

}  // namespace

absl::Status ExtractedParts::put_changed_rows(storage::BatchWriter& batch) const {
  for (const Part& part : parts) {
    RETURN_IF_ERROR(put_range(part.state.descriptor.range, nullptr, changed_rows, batch));
  }
  return absl::OkStatus();
}

absl::Status ExtractedParts::put_all_rows(storage::BatchWriter& batch) const {
  for (const Part& part : parts) {
    RETURN_IF_ERROR(put_range(part.state.descriptor.range, stored_rows.get(), changed_rows, batch));
  }
  return absl::OkStatus();
}

std::vector<KeyRange> ReplicaExtractor::list_intact_ranges() const {
  const KeyRange& range = source_.descriptor.range;
  WorkingSet working_set;
  DetachedShard shard(reactor_, options_, working_set, {source_.descriptor});
  std::vector<KeyRange> ranges = {range};
  for (const KeyRange& damaged : source_.engine->get_damaged_ranges()) {
    if (!damaged.overlaps(range)) continue;
    storage::subtract_range(
        ranges, shard.get_machine().get_dependent_range(
                    {std::max(damaged.start, range.start), std::min(damaged.end, range.end)}));
  }
  return ranges;
}

Task<absl::Status> ReplicaExtractor::find_damage() const {
  return run_job(executor_, reactor_,
                 [this] { return kv::find_damage(*source_.engine, source_.descriptor.range); });
}

Task<absl::StatusOr<ExtractedParts>> ReplicaExtractor::extract_parts(
    std::vector<KeyRange> ranges) const {
  constexpr size_t max_applied_bytes_per_step = 64 * kibibyte;
  WorkingSet working_set{list_intact_ranges(), source_.engine->create_snapshot()};
  if (storage::intersect_ranges(ranges, working_set.intact_ranges) != ranges) {
    co_return absl::DataLossError(
        fmt::format("the replica of shard {} has damaged keys", source_.descriptor.id));
  }
  const auto repeat_until_done = [&](absl::FunctionRef<Progress()> step) {
    return working_set.repeat_until_done(executor_, reactor_, step);
  };

  auto shard = std::make_unique<DetachedShard>(reactor_, options_, working_set,
                                               source_.record.state.value_or(ShardState{}));
  if (!source_.machine_state.empty()) shard->get_machine().load_state(source_.machine_state);
  size_t step_size_bytes = 0;
  for (const raft::Entry& entry : source_.record.raft.entries) {
    CO_RETURN_IF_ERROR(co_await repeat_until_done([&] { return apply_entry(entry, *shard); }));
    step_size_bytes += entry.payload ? entry.payload->size() : 0;
    if (step_size_bytes < max_applied_bytes_per_step) continue;
    step_size_bytes = 0;
    co_await sleep_for(reactor_, 0s);
  }

  ExtractedParts result;
  for (const KeyRange& range : ranges) {
    // Each step moves the keys before `key` from `shard` to `part`.
    std::unique_ptr<DetachedShard> part;
    for (const std::string& key : {range.start, range.end}) {
      if (key == shard->state.descriptor.range.start) continue;
      part = std::exchange(shard, nullptr);
      if (key == part->state.descriptor.range.end) break;
      part->state.size_bytes /= 2;
      shard = std::make_unique<DetachedShard>(reactor_, options_, working_set, part->state);
      shard->state.descriptor.range.start = key;
      CO_RETURN_IF_ERROR(co_await repeat_until_done(
          [&] { return part->get_machine().split(key, shard->get_machine()); }));
      part->state.descriptor.range.end = key;
    }
    result.parts.push_back({{.descriptor = part->state.descriptor,
                             .shard_time = part->state.shard_time,
                             .size_bytes = part->state.size_bytes,
                             .is_size_measured = false},
                            std::string(part->get_machine().save_state())});
  }
  result.stored_rows = std::move(working_set.snapshot);
  result.changed_rows = std::move(working_set.rows);
  co_return result;
}

}  // namespace hivegraph::kv
