#include "graph/shard/outcome_table.h"

#include <xxhash.h>

#include <bit>

namespace hivegraph::graph {
namespace {

struct GenerationHeader {
  ClusterTime end;
  uint64_t outcome_count;
  uint64_t slot_count;
};

ClusterTime get_generation_end(ClusterTime expiry) {
  constexpr Duration::rep mask = (Duration::rep{1} << 28) - 1;  // 268 ms.
  return ClusterTime(Duration((expiry.time_since_epoch().count() | mask) + 1));
}

}  // namespace

// A fence records that a link has admitted a version, until that write expires. It need not refuse
// lower versions: a write begins only after the previous write of its edge has been admitted, which
// left a fence of its own, or has expired at the reverse shard. In the second case the new version
// exceeds that expiry, and preparing it raises the horizon of the forward link's shard.
OutcomeKey get_outcome_key(const WriteHeader& header, const EdgeRecord& record) {
  if (header.step == WriteStep::Begin)
    return {header.expiry, header.version + record.ordinal, header.sender};
  const uint64_t seed = static_cast<uint64_t>(header.type) << 8 |
                        static_cast<uint64_t>(get_step_section(header.step));
  return {header.expiry, header.version, XXH3_64bits_withSeed(&record, sizeof(record), seed)};
}

size_t OutcomeTable::get_home_index(const Slots& slots, const Slot& slot) {
  return mix_bits(slot.sequence ^ slot.scope) & (slots.size() - 1);
}

OutcomeTable::Slot OutcomeTable::make_slot(const OutcomeKey& key, Outcome outcome) {
  return {key.sequence, key.scope, static_cast<uint64_t>(outcome)};
}

// Returns the index of the slot with the same key as `slot`, or of the empty slot for that key.
size_t OutcomeTable::find_slot(const Slots& slots, const Slot& slot) {
  const size_t mask = slots.size() - 1;
  size_t index = get_home_index(slots, slot);
  while (slots[index].outcome != 0 &&
         (slots[index].sequence != slot.sequence || slots[index].scope != slot.scope)) {
    index = (index + 1) & mask;
  }
  return index;
}

// Makes the slots writable, with a load factor of at most 3/4 after `added_count` insertions.
void OutcomeTable::reserve_slots(Generation& generation, size_t added_count) {
  const size_t min_slot_count = (generation.outcome_count + added_count) * 4 / 3 + 1;
  if (generation.slots && !generation.is_shared && generation.slots->size() >= min_slot_count)
    return;
  auto slots = std::make_shared<Slots>(std::max(std::bit_ceil(min_slot_count), size_t{8}));
  if (generation.slots) {
    for (const Slot& slot : *generation.slots) {
      if (slot.outcome != 0) (*slots)[find_slot(*slots, slot)] = slot;
    }
  }
  generation.slots = std::move(slots);
  generation.is_shared = false;
}

void OutcomeTable::insert_slot(Generation& generation, const Slot& slot) {
  static_assert(Outcome::Aborted > Outcome::Applied);
  Slot& destination = (*generation.slots)[find_slot(*generation.slots, slot)];
  if (destination.outcome == 0) ++generation.outcome_count;
  if (slot.outcome > destination.outcome) destination = slot;
}

void OutcomeTable::prefetch_outcome(const OutcomeKey& key) const {
  const auto generation = generations_.find(get_generation_end(key.expiry));
  if (generation == generations_.end()) return;
  const Slots& slots = *generation->second.slots;
  __builtin_prefetch(&slots[get_home_index(slots, make_slot(key, Outcome::Pending))]);
}

std::optional<Outcome> OutcomeTable::find_outcome(const OutcomeKey& key) const {
  const auto generation = generations_.find(get_generation_end(key.expiry));
  if (generation == generations_.end()) return std::nullopt;
  const Slots& slots = *generation->second.slots;
  const Slot& slot = slots[find_slot(slots, make_slot(key, Outcome::Pending))];
  if (slot.outcome == 0) return std::nullopt;
  return static_cast<Outcome>(slot.outcome);
}

void OutcomeTable::record_outcome(const OutcomeKey& key, Outcome outcome) {
  Generation& generation = generations_[get_generation_end(key.expiry)];
  reserve_slots(generation, 1);
  insert_slot(generation, make_slot(key, outcome));
}

std::optional<ClusterTime> OutcomeTable::get_next_expiry() const {
  if (generations_.empty()) return std::nullopt;
  return generations_.begin()->first;
}

void OutcomeTable::remove_expired(ClusterTime now) {
  while (!generations_.empty() && generations_.begin()->first <= now) {
    generations_.erase(generations_.begin());
  }
}

void OutcomeTable::add_outcomes(OutcomeTable& other) {
  for (auto& [end, source] : other.generations_) {
    source.is_shared = true;
    const auto [entry, is_new] = generations_.try_emplace(end, source);
    if (is_new) continue;
    reserve_slots(entry->second, source.outcome_count);
    for (const Slot& slot : *source.slots) {
      if (slot.outcome != 0) insert_slot(entry->second, slot);
    }
  }
}

void OutcomeTable::save_to(absl::Cord& output) {
  for (auto& [end, generation] : generations_) {
    generation.is_shared = true;
    const Slots& slots = *generation.slots;
    const std::string header(
        view_bytes(GenerationHeader{end, generation.outcome_count, slots.size()}));
    output.Append(header);
    output.Append(absl::MakeCordFromExternal(
        {reinterpret_cast<const char*>(slots.data()), slots.size() * sizeof(Slot)},
        [owner = generation.slots] {}));
  }
}

void OutcomeTable::load_from(ByteReader& input) {
  while (!input.empty()) {
    const auto header = input.read_value<GenerationHeader>();
    const std::string_view bytes = input.read_bytes(header.slot_count * sizeof(Slot));
    auto slots = std::make_shared<Slots>(bytes.size() / sizeof(Slot));
    store_bytes(reinterpret_cast<char*>(slots->data()), bytes);
    generations_[header.end] = {std::move(slots), header.outcome_count};
  }
}

}  // namespace hivegraph::graph
