#include "kv/replica/row_adapter.h"

#include <absl/hash/hash.h>
#include <boost/container/static_vector.hpp>

namespace hivegraph::kv {
namespace {

using storage::Mutation;
using storage::MutationBatch;

// The number of commands or mutations whose memory accesses overlap.
constexpr size_t prefetch_group_size = 16;
constexpr size_t max_loading_mutation_count = 256;
constexpr size_t max_prefetched_body_bytes = 2 * kibibyte;

// Shared by the replicas of a reactor, so that they stay in the CPU cache.
thread_local std::vector<std::string_view> parsed_commands;
thread_local MutationBatch shared_batch;  // Empty between calls of a RowAdapter.

uint64_t hash_unit(std::string_view key) {
  return absl::HashOf(key.substr(0, PackedRowFormat::unit_size_bytes));
}

// Consumes a group of mutations.
void prefetch_values(ShardData& data, ByteReader& input) {
  boost::container::static_vector<std::string_view, prefetch_group_size> keys;
  while (keys.size() < prefetch_group_size && !input.empty()) {
    const Mutation mutation = MutationBatch::read_mutation(input);
    const bool is_packed = mutation.family == storage::RowFamily::Packed;
    keys.push_back(
        mutation.key.substr(0, is_packed ? PackedRowFormat::prefix_size_bytes : SIZE_MAX));
  }
  if (keys.size() > 1) data.prefetch({keys.data(), keys.size()});
}

}  // namespace

RowAdapter::RowAdapter(ShardData data, const StoreOptions& options, ShardState& state)
    : data_(std::move(data)), state_(state) {
  const std::string& start_key = state.descriptor.range.start;
  if (start_key.empty()) return;
  if (const auto entry = options.packed_row_formats.find(start_key.front());
      entry != options.packed_row_formats.end()) {
    format_ = entry->second.get();
  }
  if (const auto entry = options.legacy_command_appliers.find(start_key.front());
      entry != options.legacy_command_appliers.end()) {
    legacy_applier_ = entry->second;
  }
}

Progress RowAdapter::apply_entry(StateMachine& machine, const EntryPayload& payload,
                                 std::span<const Responder> responders, Limit limit) {
  if (store_pending_mutations() == Progress::Blocked) return Progress::Blocked;
  // Each length determines the address of the next one.
  prefetch_bytes(payload.body.data(), std::min(payload.body.size(), max_prefetched_body_bytes));
  parse_commands(payload.body, parsed_commands);
  const std::span commands(parsed_commands);
  if (payload.kind == PayloadKind::LegacyCommands && legacy_applier_ != nullptr) [[unlikely]] {
    if (apply_legacy_commands(machine, commands, limit) == Progress::Blocked) {
      return Progress::Blocked;
    }
  } else {
    const uint32_t first_index = state_.applied_command_count;
    apply_commands(machine, commands.first(std::min<size_t>(commands.size(), limit.command_count)),
                   responders);
    if (state_.applied_command_count > first_index &&
        store_batch(limit.omitted_mutations) == Progress::Blocked) {
      return Progress::Blocked;
    }
  }
  if (state_.applied_command_count == commands.size()) state_.applied_command_count = 0;
  return Progress::Done;
}

void RowAdapter::replay_entry(StateMachine& machine, const EntryPayload& payload,
                              std::span<const Responder> responders, std::string_view changes) {
  parse_commands(payload.body, parsed_commands);
  apply_commands(machine, parsed_commands, responders);
  state_.applied_command_count = 0;
  shared_batch.clear();
  data_.apply_changes(changes);
}

void RowAdapter::apply_commands(StateMachine& machine, std::span<const std::string_view> commands,
                                std::span<const Responder> responders) {
  is_applying_ = true;
  for (uint32_t& index = state_.applied_command_count; index < commands.size(); ++index) {
    if (const size_t count = std::min(commands.size() - index, prefetch_group_size);
        index % prefetch_group_size == 0 && count > 2) {
      machine.prefetch_commands(commands.subspan(index, count), /*row_keys=*/nullptr);
    }
    const bool has_responder = !responders.empty() && responders[index].attempt_id != 0;
    machine.apply_command(commands[index], has_responder ? &responders[index] : nullptr,
                          shared_batch);
  }
  is_applying_ = false;
}

Progress RowAdapter::apply_legacy_commands(StateMachine& machine,
                                           std::span<const std::string_view> commands,
                                           Limit limit) {
  uint32_t& index = state_.applied_command_count;
  const auto is_at_limit = [&] {
    return index == limit.command_count && machine.get_applied_step_count() == limit.step_count;
  };
  while (index < commands.size() && !is_at_limit()) {
    const LegacyProgress progress = legacy_applier_(machine, commands[index], *this, shared_batch);
    if (progress == LegacyProgress::Finished) ++index;
    if (progress == LegacyProgress::Blocked ||
        store_batch(is_at_limit() ? limit.omitted_mutations : "") == Progress::Blocked) {
      return Progress::Blocked;
    }
  }
  return Progress::Done;
}

Progress RowAdapter::store_batch(std::string_view omitted_mutations) {
  if (!omitted_mutations.empty()) [[unlikely]] {
    std::string mutations(shared_batch.get_bytes());
    remove_last_mutations(mutations, omitted_mutations);
    shared_batch = MutationBatch(mutations);
  }
  const Progress progress = store_mutations(shared_batch.get_bytes());
  shared_batch.clear();
  return progress;
}

Progress RowAdapter::store_pending_mutations() {
  if (!has_pending_mutations()) [[likely]]
    return Progress::Done;
  pending_units_ = {};
  return store_mutations(std::exchange(state_.pending_mutations, {}));
}

// Continues past a mutation that must wait, so that many loads overlap. General rows never wait.
Progress RowAdapter::store_mutations(std::string_view bytes) {
  absl::flat_hash_set<uint64_t> waiting_units;
  size_t waiting_count = 0;
  ByteReader input(bytes);
  ByteReader later_input(bytes);
  for (size_t count = 0; !input.empty(); ++count) {
    const bool can_load = waiting_count < max_loading_mutation_count;
    if (can_load && count % prefetch_group_size == 0) prefetch_values(data_, later_input);
    const char* start = input.get_remaining().data();
    const Mutation mutation = MutationBatch::read_mutation(input);
    if (mutation.family == storage::RowFamily::General) {
      data_.put(mutation.key, mutation.value);
      continue;
    }
    if (can_load) {
      if (waiting_count > 0 && waiting_units.contains(hash_unit(mutation.key))) {
        format_->load_row(get_shard(), mutation.key);
      } else if (format_->store_mutation(get_shard(), mutation)) {
        continue;
      }
      waiting_units.insert(hash_unit(mutation.key));
    }
    ++waiting_count;
    state_.pending_mutations.append(start, input.get_remaining().data());
  }
  return waiting_count == 0 ? Progress::Done : Progress::Blocked;
}

Progress RowAdapter::add_boundary(StateMachine& machine, std::string_view key, bool is_prepared) {
  if (store_pending_mutations() == Progress::Blocked) return Progress::Blocked;
  if (!is_prepared) {
    const std::optional<std::string> command = machine.prepare_split(key, *this);
    if (!command) return Progress::Blocked;
    if (!command->empty()) machine.apply_command(*command, /*responder=*/nullptr, shared_batch);
    if (store_batch() == Progress::Blocked) return Progress::Blocked;
  }
  return format_ == nullptr || format_->add_boundary(get_shard(), key) ? Progress::Done
                                                                       : Progress::Blocked;
}

Progress RowAdapter::remove_boundary(const KeyRange& right_range) {
  return format_ == nullptr || format_->remove_boundary(get_shard(), right_range)
             ? Progress::Done
             : Progress::Blocked;
}

void RowAdapter::load_rows(StateMachine& machine, const EntryPayload& payload) {
  if (format_ == nullptr || payload.kind != PayloadKind::Commands) return;
  thread_local ByteBuffer row_keys;
  row_keys.clear();
  parse_commands(payload.body, parsed_commands);
  machine.prefetch_commands(parsed_commands, &row_keys);
  for (ByteReader input(row_keys.view()); !input.empty();) {
    format_->load_row(get_shard(), input.read_string());
  }
}

bool RowAdapter::is_pending(std::string_view prefix) {
  if (!has_pending_mutations()) [[likely]]
    return false;
  if (pending_units_.empty()) {
    for (ByteReader input(state_.pending_mutations); !input.empty();) {
      pending_units_.insert(hash_unit(MutationBatch::read_mutation(input).key));
    }
  }
  return pending_units_.contains(hash_unit(prefix));
}

std::optional<size_t> RowAdapter::read_rows(const storage::PackedRange& range,
                                            storage::KeyOrder order, size_t limit,
                                            ByteBuffer& output) {
  if (is_pending(range.prefix)) return std::nullopt;
  return format_->read_rows(get_shard(), range, order, limit, output);
}

std::optional<uint64_t> RowAdapter::count_rows(const storage::PackedRange& range) {
  if (is_pending(range.prefix)) return std::nullopt;
  return format_->count_rows(get_shard(), range);
}

std::optional<uint64_t> RowAdapter::estimate_row_count(const storage::PackedRange& range) {
  return format_->count_rows(get_shard(), range);
}

std::optional<std::vector<storage::RowSample>> RowAdapter::sample_rows(
    const storage::PackedRange& range, size_t max_count) {
  return format_->sample_rows(get_shard(), range, max_count);
}

std::vector<std::string> remove_last_mutations(std::string& mutations, std::string_view omitted) {
  std::map<std::string_view, std::pair<ptrdiff_t /*kept_count*/, std::string_view /*key*/>> units;
  const auto count_mutations = [&](std::string_view bytes, ptrdiff_t increment) {
    for (ByteReader input(bytes); !input.empty();) {
      const Mutation mutation = MutationBatch::read_mutation(input);
      if (mutation.family != storage::RowFamily::Packed) continue;
      auto& [kept_count, key] = units[mutation.key.substr(0, PackedRowFormat::unit_size_bytes)];
      kept_count += increment;
      key = mutation.key;
    }
  };
  count_mutations(mutations, 1);
  count_mutations(omitted, -1);
  std::vector<std::string> short_keys;
  for (const auto& [unit, entry] : units) {
    if (entry.first < 0) short_keys.emplace_back(entry.second);
  }
  MutationBatch kept;
  for (ByteReader input(mutations); !input.empty();) {
    const Mutation mutation = MutationBatch::read_mutation(input);
    if (mutation.family != storage::RowFamily::Packed ||
        units[mutation.key.substr(0, PackedRowFormat::unit_size_bytes)].first-- > 0) {
      kept.add_mutation(mutation);
    }
  }
  mutations = kept.get_bytes();
  return short_keys;
}

}  // namespace hivegraph::kv
