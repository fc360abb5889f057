#include "graph/shard/outcome_table.h"

#include <xxhash.h>

#include <bit>

namespace hivegraph::graph {
namespace {

// The slots follow. If `slot_count` is zero, batches follow to the end of the state, each as its ID
// and a string.
struct GenerationHeader {
  ClusterTime end;
  uint64_t outcome_count;
  uint64_t slot_count;
};

constexpr Duration generation_duration(1 << 28);  // 268 ms.
// Fewer outcomes take less memory as slots.
constexpr size_t min_batch_edge_count = 6;
constexpr size_t split_copy_limit_bytes = 8 * mebibyte;
constexpr uint32_t position_mask = (1 << 26) - 1;  // Of an IndexEntry.

ClusterTime get_generation_end(ClusterTime expiry) {
  constexpr Duration::rep mask = generation_duration.count() - 1;
  return ClusterTime(Duration((expiry.time_since_epoch().count() | mask) + 1));
}

size_t get_parity(ClusterTime end) {
  return static_cast<size_t>(end.time_since_epoch() / generation_duration) % 2;
}

// Saved states hold these hashes.
uint64_t hash_link(EdgeType type, SectionKind kind, const EdgeRecord& record) {
  const uint64_t seed = static_cast<uint64_t>(type) << 8 | static_cast<uint64_t>(kind);
  return XXH3_64bits_withSeed(&record, sizeof(record), seed);
}

}  // namespace

OutcomeKey get_fence_key(const PrepareHeader& header, const EdgeRecord& record) {
  return {header.expiry, header.version, hash_link(header.type, SectionKind::Forward, record)};
}

OutcomeKey get_fence_key(const CommitHeader& header, const EdgeRecord& record) {
  return {header.expiry, header.version, hash_link(header.type, SectionKind::Reverse, record)};
}

uint64_t OutcomeTable::hash_slot(const Slot& slot) { return mix_bits(slot.sequence ^ slot.scope); }

OutcomeTable::Slot OutcomeTable::make_slot(const OutcomeKey& key, Outcome outcome) {
  return {key.sequence, key.scope, static_cast<uint64_t>(outcome)};
}

// Returns the entry of the slot with the same key as `slot`, or the empty entry for that key.
OutcomeTable::IndexEntry& OutcomeTable::find_entry(const Generation& generation, const Slot& slot) {
  const uint64_t hash = hash_slot(slot);
  for (size_t index = hash;; ++index) {
    IndexEntry& entry = generation.index[index & (generation.index.size() - 1)];
    if (entry == 0) return entry;
    if ((entry ^ (hash >> 32)) > position_mask) continue;
    const Slot& candidate = generation.slots[(entry & position_mask) - 1];
    if (candidate.sequence == slot.sequence && candidate.scope == slot.scope) return entry;
  }
}

void OutcomeTable::insert_slot(Generation& generation, const Slot& slot) {
  static_assert(Outcome::Aborted > Outcome::Applied);
  IndexEntry& entry = find_entry(generation, slot);
  if (entry == 0) {
    generation.slots[generation.outcome_count++] = slot;
    entry = ((hash_slot(slot) >> 32) & ~position_mask) | generation.outcome_count;
  } else if (Slot& old = generation.slots[(entry & position_mask) - 1];
             slot.outcome > old.outcome) {
    old = slot;
  }
}

const OutcomeTable::Generation* OutcomeTable::find_generation(ClusterTime end) const {
  const std::optional<Generation>& recent = recent_generations_[get_parity(end)];
  if (!recent || recent->end < end) return nullptr;
  if (recent->end == end) [[likely]]
    return &*recent;
  const auto older = std::ranges::lower_bound(older_generations_, end, {}, &Generation::end);
  return older != older_generations_.end() && older->end == end ? &*older : nullptr;
}

std::vector<OutcomeTable::Generation*> OutcomeTable::list_generations() {
  std::vector<Generation*> generations;
  generations.reserve(older_generations_.size() + recent_generations_.size());
  for (Generation& generation : older_generations_) generations.push_back(&generation);
  for (std::optional<Generation>& recent : recent_generations_) {
    if (recent) generations.push_back(&*recent);
  }
  std::ranges::sort(generations, {}, &Generation::end);
  return generations;
}

OutcomeTable::Generation& OutcomeTable::create_generation(ClusterTime end) {
  if (Generation* existing = find_generation(end)) return *existing;
  const auto insert_older = [this](Generation generation) -> Generation& {
    auto next = older_generations_.end();
    while (next != older_generations_.begin() && std::prev(next)->end > generation.end) --next;
    return *older_generations_.insert(next, std::move(generation));
  };
  next_expiry_ = std::min(next_expiry_.value_or(end), end);
  std::optional<Generation>& recent = recent_generations_[get_parity(end)];
  if (recent && end < recent->end) return insert_older({end});
  if (recent) insert_older(*std::exchange(recent, std::nullopt));
  return recent.emplace(Generation{end});
}

void OutcomeTable::remove_oldest_generation() {
  const ClusterTime end = *std::exchange(next_expiry_, std::nullopt);
  batches_.erase(batches_.begin(), batches_.lower_bound({.expiry = end}));
  open_batch_ = nullptr;
  if (!older_generations_.empty() && older_generations_.front().end == end) {
    older_generations_.pop_front();
  } else {
    recent_generations_[get_parity(end)].reset();
  }
  if (!older_generations_.empty()) next_expiry_ = older_generations_.front().end;
  for (const std::optional<Generation>& recent : recent_generations_) {
    if (recent) next_expiry_ = std::min(next_expiry_.value_or(recent->end), recent->end);
  }
}

// The index gets a load factor of at most 2/3.
void OutcomeTable::allocate_slots(Generation& generation, size_t slot_count) {
  HIVEGRAPH_CHECK(slot_count < position_mask, "a generation cannot hold {} outcomes", slot_count);
  constexpr size_t entries_per_slot = sizeof(Slot) / sizeof(IndexEntry);
  const size_t entry_count = std::bit_ceil(std::max((slot_count * 3 / 2) + 1, entries_per_slot));
  const size_t size_bytes = (slot_count * sizeof(Slot)) + (entry_count * sizeof(IndexEntry));
  auto owner = std::make_shared_for_overwrite<Slot[]>(size_bytes / sizeof(Slot));
  Generation result{generation.end,
                    {owner.get(), slot_count},
                    {new (owner.get() + slot_count) IndexEntry[entry_count](), entry_count}};
  for (const Slot& slot : generation.slots.first(generation.outcome_count)) {
    insert_slot(result, slot);
  }
  memory_->add_bytes(generation.end, size_bytes);
  result.owner = std::move(owner);
  result.memory_charge = {nullptr, [memory = memory_, end = generation.end, size_bytes](void*) {
                            memory->remove_bytes(end, size_bytes);
                          }};
  generation = std::move(result);
}

// Makes the slots writable, with room for `added_count` insertions.
void OutcomeTable::reserve_slots(Generation& generation, size_t added_count) {
  const size_t min_slot_count = generation.outcome_count + added_count;
  if (generation.slots.size() < min_slot_count) {
    allocate_slots(generation, std::max(min_slot_count, generation.slots.size() * 3 / 2));
  } else if (generation.is_shared) {
    allocate_slots(generation, generation.slots.size());
  }
}

void OutcomeTable::prefetch_outcome(const OutcomeKey& key) const {
  const Generation* generation = find_generation(get_generation_end(key.expiry));
  if (generation == nullptr || generation->slots.empty()) return;
  const uint64_t hash = hash_slot(make_slot(key, Outcome::Pending));
  __builtin_prefetch(&generation->index[hash & (generation->index.size() - 1)]);
  __builtin_prefetch(generation->slots.data() + generation->outcome_count);
}

std::optional<Outcome> OutcomeTable::find_outcome(const OutcomeKey& key) const {
  const Generation* generation = find_generation(get_generation_end(key.expiry));
  if (generation == nullptr || generation->slots.empty()) return std::nullopt;
  const IndexEntry entry = find_entry(*generation, make_slot(key, Outcome::Pending));
  if (entry == 0) return std::nullopt;
  return static_cast<Outcome>(generation->slots[(entry & position_mask) - 1].outcome);
}

void OutcomeTable::record_outcome(const OutcomeKey& key, Outcome outcome) {
  const ClusterTime end = get_generation_end(key.expiry);
  Generation* generation = find_generation(end);
  size_t added_count = 1;
  if (generation == nullptr || generation->slots.empty()) {
    // At a steady write rate, this size needs no rehashing.
    if (const Generation* previous = find_generation(end - generation_duration)) {
      added_count = (previous->outcome_count * 5 / 4) + 4;
    }
    generation = &create_generation(end);
  }
  reserve_slots(*generation, added_count);
  insert_slot(*generation, make_slot(key, outcome));
}

void OutcomeTable::record_command_outcome(const OutcomeKey& key, Outcome outcome) {
  if (command_edge_count_ < min_batch_edge_count) return record_outcome(key, outcome);
  if (open_batch_ == nullptr) {
    open_batch_ =
        &open_batch(command_id_, command_edge_count_ * command_id_.get_element_size_bytes());
  }
  open_batch_->add_outcome(key, outcome);
}

OutcomeBatch& OutcomeTable::open_batch(const OutcomeBatch::Id& id, size_t capacity_bytes) {
  create_generation(get_generation_end(id.expiry));
  std::shared_ptr<OutcomeBatch>& batch = batches_[id];
  if (!batch) batch = std::make_shared<OutcomeBatch>(id, capacity_bytes, memory_);
  return *batch;
}

void OutcomeTable::index_batch(const OutcomeBatch& batch) {
  batch.visit_outcomes(
      [this](const OutcomeKey& key, Outcome outcome) { record_outcome(key, outcome); });
}

void OutcomeTable::index_repeated_batch() {
  const auto entry = batches_.extract(command_id_);
  if (entry) index_batch(*entry.mapped());
}

void OutcomeTable::add_outcomes(OutcomeTable& other) {
  for (Generation* source : other.list_generations()) {
    Generation* generation = find_generation(source->end);
    if (generation == nullptr) {
      source->is_shared = true;
      create_generation(source->end) = *source;
      continue;
    }
    if (source->outcome_count == 0) continue;
    reserve_slots(*generation, source->outcome_count);
    for (const Slot& slot : source->slots.first(source->outcome_count)) {
      insert_slot(*generation, slot);
    }
  }
  for (const auto& [id, batch] : other.batches_) {
    if (batches_.try_emplace(id, batch).first->second != batch) index_batch(*batch);
  }
}

bool OutcomeTable::has_split_copies() const {
  return split_copies_ && next_expiry_ && *next_expiry_ <= split_copies_->expiry;
}

bool OutcomeTable::has_reached_copy_limit() const {
  return has_split_copies() && split_copies_->size_bytes >= split_copy_limit_bytes;
}

void OutcomeTable::copy_for_split(OutcomeTable& right) {
  right.add_outcomes(*this);
  if (!has_split_copies()) split_copies_ = std::make_shared<SplitCopies>();
  right.split_copies_ = split_copies_;
  // Splits that ignore the limit must not defer the others indefinitely.
  if (has_reached_copy_limit()) return;
  for (const Generation* generation : list_generations()) {
    split_copies_->size_bytes += generation->slots.size_bytes() + generation->index.size_bytes();
    split_copies_->expiry = std::max(split_copies_->expiry, generation->end);
  }
  for (const auto& [id, batch] : batches_) split_copies_->size_bytes += batch->get_bytes().size();
}

void OutcomeTable::save_to(absl::Cord& output) {
  for (Generation* generation : list_generations()) {
    const Slots slots = generation->slots.first(generation->outcome_count);
    if (slots.empty()) continue;
    generation->is_shared = true;
    output.Append(std::string(
        view_bytes(GenerationHeader{generation->end, generation->outcome_count, slots.size()})));
    output.Append(absl::MakeCordFromExternal(
        {reinterpret_cast<const char*>(slots.data()), slots.size_bytes()},
        [owner = generation->owner] {}));
  }
  if (batches_.empty()) return;
  ByteBuffer bytes;
  bytes.append_value(GenerationHeader{});
  for (const auto& [id, batch] : batches_) {
    bytes.append_value(id);
    bytes.append_string(batch->get_bytes());
  }
  output.Append(std::string(bytes.view()));
}

void OutcomeTable::load_from(ByteReader& input) {
  while (!input.empty()) {
    const auto header = input.read_value<GenerationHeader>();
    if (header.slot_count == 0) break;
    const std::string_view bytes = input.read_bytes(header.slot_count * sizeof(Slot));
    Generation& generation = create_generation(header.end);
    reserve_slots(generation, header.outcome_count);
    for (ByteReader slots(bytes); !slots.empty();) {
      const auto slot = slots.read_value<Slot>();
      if (slot.outcome == 0) continue;
      reserve_slots(generation, 1);
      insert_slot(generation, slot);
    }
  }
  while (!input.empty()) {
    const auto id = input.read_value<OutcomeBatch::Id>();
    const std::string_view bytes = input.read_string();
    open_batch(id, bytes.size()).load_bytes(bytes);
  }
}

}  // namespace hivegraph::graph
