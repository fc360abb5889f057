#include "storage/engine/damage_registry.h"

#include <xxhash.h>

#include "base/codec.h"
#include "base/containers.h"
#include "runtime/system_runtime.h"
#include "storage/key_ranges.h"
#include "storage/repeated_read.h"

namespace hivegraph::storage {

absl::Status DamageRegistry::load_file(std::string path) {
  path_ = std::move(path);
  ASSIGN_OR_RETURN(State state, repeat_on_data_loss([this] { return read_state(); }));
  publish_state(std::move(state));
  return absl::OkStatus();
}

absl::StatusOr<DamageRegistry::State> DamageRegistry::read_state() const {
  const absl::StatusOr<std::string> content = get_system_file_system().read_file(path_);
  if (absl::IsNotFound(content.status())) return State{};
  RETURN_IF_ERROR(content.status());
  ByteReader reader(*content);
  const auto checksum = reader.read_value<uint64_t>();
  const std::string_view payload = reader.get_remaining();
  if (!reader.ok() || checksum != XXH3_64bits(payload.data(), payload.size())) {
    return absl::DataLossError(fmt::format("checksum mismatch in {}", path_));
  }
  return decode<State>(payload);
}

absl::Status DamageRegistry::save_state(State state) {
  const std::string payload = encode(state);
  ByteBuffer content;
  content.append_value(XXH3_64bits(payload.data(), payload.size()));
  content.append(payload);
  RETURN_IF_ERROR(get_system_file_system().write_file(path_, content.view()));
  publish_state(std::move(state));
  return absl::OkStatus();
}

void DamageRegistry::publish_state(State state) {
  const std::lock_guard lock(mutex_);
  state_ = std::move(state);
  finding_count_ = state_.findings.size();
  has_ranges_ = !state_.ranges.empty();
}

absl::Status DamageRegistry::add_finding(TableDamage damage) {
  const std::lock_guard lock(write_mutex_);
  State state = state_;
  std::ranges::copy(damage.ranges, std::back_inserter(state.ranges));
  state.findings.push_back(std::move(damage));
  return save_state(std::move(state));
}

absl::Status DamageRegistry::remove_ranges(const std::vector<KeyRange>& ranges, DamageView view) {
  if (!has_ranges_ || ranges.empty()) return absl::OkStatus();
  const std::lock_guard lock(write_mutex_);
  view.ranges = state_.ranges;
  for (const KeyRange& range : ranges) subtract_range(view.ranges, range);
  // A later finding can be in the table of this very batch.
  update_view(view);
  if (view.ranges == state_.ranges) return absl::OkStatus();
  return save_state({state_.findings, std::move(view.ranges)});
}

DamageView DamageRegistry::create_view() const {
  if (finding_count_ == 0) return {};
  const std::lock_guard lock(mutex_);
  return {state_.findings.size(), state_.ranges};
}

bool DamageRegistry::update_view(DamageView& view) const {
  if (view.finding_count == finding_count_) return false;
  const std::lock_guard lock(mutex_);
  for (; view.finding_count < state_.findings.size(); ++view.finding_count) {
    std::ranges::copy(state_.findings[view.finding_count].ranges, std::back_inserter(view.ranges));
  }
  return true;
}

template <typename Predicate>
bool DamageRegistry::has_finding(Predicate matches) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(state_.findings, matches);
}

bool DamageRegistry::was_damaged(std::string_view key) const {
  return has_finding([&](const TableDamage& damage) { return contains_key(damage.ranges, key); });
}

bool DamageRegistry::is_table_lost(std::string_view table_name) const {
  return has_finding([&](const TableDamage& damage) {
    return damage.table_name == table_name && damage.is_unreadable;
  });
}

bool DamageRegistry::is_block_lost(std::string_view table_name, uint64_t offset) const {
  return has_finding([&](const TableDamage& damage) {
    return damage.table_name == table_name && contains(damage.block_offsets, offset);
  });
}

}  // namespace hivegraph::storage
