#include "graph/shard/legacy_losses.h"

namespace hivegraph::graph::legacy {
namespace {

// Store version 5 wrote one byte instead, which stands for zeros.
struct Tombstone {
  uint64_t loss_id = 0;
  uint64_t version = 0;
};

const Loss* find_unrepaired_loss(const ShardState& state, const EdgeId& edge) {
  const std::vector<Loss>& losses = state.loss_set.losses;
  if (losses.empty()) return nullptr;
  return find_loss(losses, get_tombstone_key(edge).view(), LossPhase::LegacyUnrepaired);
}

// Ignores a tombstone that precedes the add with `add_version`, unless that is zero.
std::optional<bool> has_tombstone(const ShardState& state, const EdgeId& edge,
                                  uint64_t add_version) {
  const Loss* loss = find_unrepaired_loss(state, edge);
  if (loss == nullptr) return false;
  kv::ShardData& data = state.shard.get_data();
  return data.read_keys([&]() -> std::optional<bool> {
    const auto value = data.find(get_tombstone_key(edge).view());
    if (!value) return std::nullopt;
    if (value->empty() || add_version == 0) return !value->empty();
    if (value->size() != sizeof(Tombstone)) return false;
    const auto tombstone = load_value<Tombstone>(value->data());
    return tombstone.loss_id == loss->id || tombstone.version > add_version;
  });
}

void put_value(kv::ShardData& data, std::string_view key, std::string_view value) {
  data.write_keys([&] {
    data.put(key, value);
    return true;
  });
}

}  // namespace

bool has_losses(const LossSet& loss_set) {
  return std::ranges::any_of(loss_set.losses,
                             [](const Loss& loss) { return loss.phase < LossPhase::Repaired; });
}

void convert_losses(LossSet& loss_set) {
  for (Loss& loss : loss_set.losses) {
    if (loss.phase >= LossPhase::Repaired) continue;
    loss.has_accepted_writes = loss.phase == LossPhase::LegacyUnrepaired && !loss.is_legacy_remote;
    loss.phase = loss.has_accepted_writes ? LossPhase::Inherited : LossPhase::Repaired;
    loss.is_legacy_remote = false;
  }
}

void advance_repair(ShardState& state, const LossUpdate& update) {
  for (const std::string& key : update.legacy_tombstone_keys) {
    if (find_loss(state.loss_set.losses, key, LossPhase::LegacyCleaning) != nullptr) {
      put_value(state.shard.get_data(), key, {});
    }
  }
  state.loss_set.advance_phase(update.loss.phase == LossPhase::Repaired
                                   ? LossPhase::LegacyCleaning
                                   : LossPhase::LegacyUnrepaired,
                               update.loss);
}

std::optional<bool> is_known_removed(const ShardState& state, const WriteCommand& command,
                                     const EdgeId& edge) {
  if (find_unrepaired_loss(state, edge) == nullptr) {
    return command.get_header().legacy_is_reverse_unrepaired != 0;
  }
  // In place of properties, such a repair has the version of the add record, unless that is zero.
  const std::string_view version = command.get_properties();
  return has_tombstone(state, edge, version.empty() ? 0 : load_value<uint64_t>(version.data()));
}

bool observe_tombstone(const ShardState& state, const WriteHeader& header, const EdgeId& edge) {
  return header.legacy_uses_add_records == 0 ||
         has_tombstone(state, edge, /*add_version=*/0).has_value();
}

void store_tombstone(ShardState& state, const WriteHeader& header, const EdgeId& edge,
                     uint64_t version) {
  const Loss* loss = find_unrepaired_loss(state, edge);
  if (loss == nullptr) return;
  const Tombstone tombstone{loss->id, version};
  put_value(state.shard.get_data(), get_tombstone_key(edge).view(),
            header.legacy_uses_add_records != 0 ? view_bytes(tombstone) : "1");
}

void store_add_record(kv::ShardData& data, const WriteHeader& header, const EdgeRecord& record) {
  if (header.legacy_uses_add_records == 0) return;
  data.put(get_add_record_key(record.get_key(header.type, SectionKind::Reverse).view()).view(),
           header.is_add != 0 ? view_bytes(header.version) : "");
}

}  // namespace hivegraph::graph::legacy
