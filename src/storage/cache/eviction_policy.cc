#include "storage/cache/eviction_policy.h"

#include <optional>
#include <utility>

#include "base/mix_bits.h"

namespace hivegraph::storage {
namespace {

// Reading an entry misses the processor's cache, whereas slots are read in chunks.
constexpr size_t slots_per_entry_read = 16;
constexpr size_t table_bytes_per_entry = 16;
constexpr size_t min_bucket_size_bytes = 32;

constexpr size_t max_chunks_per_ranking = 1024;
constexpr size_t min_chunks_per_decay = 4096;
constexpr size_t revolutions_per_decay = 8;

// The hand checks the keys of all chunks while this share is unserved, and else those of a sample.
constexpr float min_purged_share = 1.0F / 32;
constexpr size_t chunks_per_key_sample = 64;
constexpr float key_sample_weight = 1.0F / 1024;

// One of this many values reaches the last age in any case, so that every class has a measured
// rate.
constexpr uint32_t values_per_exemption = 251;
// One of this many probations ends without an eviction in any case, for the same reason.
constexpr uint32_t probations_per_exemption = 16;
// Replacing a victim with a value of about the same hit density would only cost a sweep.
constexpr float min_admission_gain = 1.5F;
// Of the bytes of all entries. Without evictions the queues are twice as long.
constexpr size_t probation_share_divisor = 32;
// For the classes of a family that has no hits.
constexpr float default_reused_hit_rate = 1.0F / 8;
constexpr float negligible_hit_rate = 1e-12F;

size_t get_footprint_bytes(const CacheSlot& slot) {
  return size_class_bytes[slot.size_class_index] + table_bytes_per_entry;
}

float get_fraction(uint64_t random) {
  return static_cast<float>(static_cast<uint16_t>(random >> 40)) / 65536;
}

constexpr size_t get_bucket_start_bytes(size_t bucket) {
  return (min_bucket_size_bytes / 2 * (2 + (bucket % 2))) << (bucket / 2);
}

}  // namespace

constexpr std::array<uint8_t, size_class_count> EvictionPolicy::size_buckets = [] {
  std::array<uint8_t, size_class_count> buckets{};
  for (size_t index = 0, bucket = 0; index < size_class_count; ++index) {
    while (bucket + 1 < size_bucket_count &&
           get_bucket_start_bytes(bucket + 1) <= size_class_bytes[index] + table_bytes_per_entry) {
      ++bucket;
    }
    buckets[index] = bucket;
  }
  return buckets;
}();

void EvictionPolicy::assign_key_group(CacheSlot& slot) const {
  slot.key_group = hints_.get_key_group ? hints_.get_key_group(slot.get_entry().get_key()) : 0;
}

void EvictionPolicy::record_load(CacheSlot& slot) {
  assign_key_group(slot);
  record_access(slot);
  start_probation(slot);
}

void EvictionPolicy::record_preload(CacheSlot& slot) const {
  assign_key_group(slot);
  slot.set_age(age_count - 1);
}

void EvictionPolicy::reset_statistics() {
  std::ranges::fill(classes_, ValueClass{});
  sampled_classes_.clear();
  last_resetting_step_ = step_count_ + table_.get_chunk_count();
}

bool EvictionPolicy::evict_entries(size_t size_bytes, size_t max_slot_count) {
  const size_t target_entry_bytes = table_.get_entry_bytes() - size_bytes;
  target_share_ = std::max(min_target_share, static_cast<float>(size_bytes) /
                                                 static_cast<float>(table_.get_entry_bytes()));
  has_found_candidate_ = false;
  size_t cost = 0;
  const size_t retained_bytes = table_.get_entry_bytes() / probation_share_divisor;
  while (cost < max_slot_count && table_.get_entry_bytes() > target_entry_bytes) {
    const size_t batch_cost = advance_probations(retained_bytes, /*may_evict=*/true);
    has_found_candidate_ |= batch_cost > 0 || observed_values_.get_value_bytes() > retained_bytes;
    if (batch_cost == 0) break;
    cost += batch_cost;
  }
  for (size_t chunk_count = table_.get_chunk_count();
       chunk_count > 0 && cost < max_slot_count && table_.get_entry_bytes() > target_entry_bytes;
       --chunk_count) {
    cost += sweep_chunk(/*may_evict=*/true);
  }
  unaged_load_bytes_ = 0;
  return has_found_candidate_;
}

// The hand moves as fast as it would if each admitted value needed an eviction.
void EvictionPolicy::age_entries(size_t capacity_bytes, size_t max_slot_count) {
  const double revolution_bytes = static_cast<double>(capacity_bytes) * min_target_share;
  const double chunk_bytes = revolution_bytes / static_cast<double>(table_.get_chunk_count());
  unaged_load_bytes_ = std::min(unaged_load_bytes_, revolution_bytes);
  size_t cost = 0;
  const size_t retained_bytes = table_.get_entry_bytes() / probation_share_divisor * 2;
  for (size_t batch_cost = 1; batch_cost > 0 && cost < max_slot_count; cost += batch_cost) {
    batch_cost = advance_probations(retained_bytes, /*may_evict=*/false);
  }
  while (cost < max_slot_count && unaged_load_bytes_ > chunk_bytes) {
    cost += sweep_chunk(/*may_evict=*/false);
    unaged_load_bytes_ -= chunk_bytes;
  }
}

void EvictionPolicy::start_probation(CacheSlot& slot) {
  slot.is_probationary = true;
  new_values_.push_item(ProbationQueue::Item(slot.hash, slot.size_class_index, round_));
}

size_t EvictionPolicy::advance_probations(size_t retained_bytes, bool may_evict) {
  using Item = ProbationQueue::Item;
  const auto new_items =
      new_values_.pop_items(table_, retained_bytes / 4, [](Item) { return true; });
  for (const Item item : new_items) {
    if (CacheSlot* slot = table_.find_probationary_slot(item.hash)) {
      slot->set_age(1);
      observed_values_.push_item(Item(item.hash, slot->size_class_index, round_));
    }
  }

  // The wait replaces the protection that the new age has ended.
  const auto due_items =
      observed_values_.pop_items(table_, retained_bytes / 4 * 3, [this](Item item) {
        return static_cast<uint16_t>(round_ - item.round) >= protected_round_count;
      });
  for (const Item item : due_items) {
    const CacheSlot* slot = table_.find_probationary_slot(item.hash);
    if (may_evict && slot != nullptr && should_reject_value(*slot))
      slot->get_entry().prefetch_lines(1);
  }
  for (const Item item : due_items) {
    CacheSlot* slot = table_.find_probationary_slot(item.hash);
    if (slot == nullptr) continue;
    slot->is_probationary = false;
    if (may_evict && should_reject_value(*slot) && dirty_tracker_.is_clean(slot->get_entry())) {
      table_.erase_entry(*slot);
      continue;
    }
    unaged_load_bytes_ += static_cast<double>(get_footprint_bytes(*slot));
    if (slot->has_aged) {
      // Age 1 must last a whole revolution, or its measured rate would be too low.
      slot->has_aged = false;
      slot->round_or_age = round_ - protected_round_count;
    }
  }
  return (new_items.size() + due_items.size()) * slots_per_entry_read;
}

bool EvictionPolicy::should_reject_value(const CacheSlot& slot) const {
  if (!slot.has_aged) return false;
  const uint64_t random = mix_bits(slot.hash + (uint64_t{round_} << 32));
  return is_disposable(slot) ||
         (random % probations_per_exemption != 0 &&
          classes_[get_class_index(slot)].hit_density < max_victim_density_ * min_admission_gain);
}

size_t EvictionPolicy::sweep_chunk(bool may_evict) {
  hand_ = table_.get_next_position(hand_);
  const std::span<const CacheSlot> later_chunk =
      table_.get_chunk(table_.get_next_position(table_.get_next_position(hand_)));
  prefetch_bytes(later_chunk.data(), later_chunk.size_bytes());
  const uint64_t multiplier = mix_bits(++step_count_) | 1;

  std::span<CacheSlot> chunk = table_.get_chunk(hand_);
  size_t cost = chunk.size();
  const bool checks_keys =
      may_evict && hints_.is_key_served &&
      (unserved_share_ > min_purged_share || (multiplier >> 1) % chunks_per_key_sample == 0);
  if (checks_keys) {
    for (const CacheSlot& slot : chunk) {
      if (!slot.is_empty()) slot.get_entry().prefetch_lines(1);
    }
    cost *= slots_per_entry_read;
  }
  if (step_count_ <= last_resetting_step_) {
    for (CacheSlot& slot : chunk) slot.is_reused = false;
  }
  // Descending, because a removal moves the following slots.
  for (size_t index = chunk.size(); index-- > 0;) {
    CacheSlot& slot = chunk[index];
    if (slot.is_empty() || slot.is_loading || slot.is_probationary || is_protected(slot)) continue;
    has_found_candidate_ = true;
    const bool is_unneeded = is_disposable(slot) || (checks_keys && sample_unserved_key(slot));
    if (!is_unneeded && !slot.has_aged) {
      slot.set_age(1);
      continue;
    }
    const bool is_victim = is_unneeded || visit_value(slot, slot.hash * multiplier);
    if (!may_evict) continue;
    candidate_bytes_ += get_footprint_bytes(slot);
    if (!is_victim) continue;
    cost += slots_per_entry_read;
    if (!dirty_tracker_.is_clean(slot.get_entry())) continue;
    evicted_bytes_ += get_footprint_bytes(slot);
    table_.erase_entry(slot);
    chunk = table_.get_chunk(hand_);  // The table can have shrunk.
  }
  if (step_count_ - ranking_step_ >= std::min(table_.get_chunk_count(), max_chunks_per_ranking)) {
    rank_classes();
  }
  return cost;
}

bool EvictionPolicy::sample_unserved_key(const CacheSlot& slot) {
  const CacheEntry& entry = slot.get_entry();
  const bool is_unserved = dirty_tracker_.is_clean(entry) && !hints_.is_key_served(entry.get_key());
  unserved_share_ += ((is_unserved ? 1.0F : 0.0F) - unserved_share_) * key_sample_weight;
  return is_unserved;
}

bool EvictionPolicy::visit_value(CacheSlot& slot, uint64_t random) {
  const size_t class_index = get_class_index(slot);
  ValueClass& value_class = classes_[class_index];
  ++value_class.visit_count;
  if (value_class.sampled_bytes == 0) sampled_classes_.emplace_back(0, class_index);
  value_class.sampled_bytes += static_cast<float>(get_footprint_bytes(slot));

  const size_t age = slot.get_age();
  const bool is_oldest = age == age_count - 1;
  slot.round_or_age += !is_oldest && random >> (64 - age) == 0;
  return get_fraction(random) < value_class.eviction_probability &&
         (is_oldest || slot.hash % values_per_exemption != 0);
}

void EvictionPolicy::rank_classes() {
  ranking_step_ = step_count_;
  if (const size_t candidate_bytes = std::exchange(candidate_bytes_, 0); candidate_bytes > 0) {
    const float evicted_share =
        static_cast<float>(std::exchange(evicted_bytes_, 0)) / static_cast<float>(candidate_bytes);
    victim_share_ = std::clamp(victim_share_ + target_share_ - evicted_share, 0.0F, 1.0F);
  }

  std::array<std::optional<float>, family_count> family_hit_rates;
  float victim_bytes = 0;
  for (auto& [hit_density, class_index] : sampled_classes_) {
    const size_t family_index = class_index / classes_per_family;
    std::optional<float>& family_hit_rate = family_hit_rates[family_index];
    if (!family_hit_rate) family_hit_rate = estimate_family_hit_rate(family_index);
    hit_density = estimate_hit_density(class_index, *family_hit_rate);
    victim_bytes += classes_[class_index].sampled_bytes * victim_share_;
  }
  std::ranges::sort(sampled_classes_);
  max_victim_density_ = 0;
  for (const auto& [hit_density, class_index] : sampled_classes_) {
    ValueClass& value_class = classes_[class_index];
    value_class.eviction_probability =
        std::clamp(victim_bytes / value_class.sampled_bytes, 0.0F, 1.0F);
    value_class.hit_density = hit_density;
    if (victim_bytes > 0) max_victim_density_ = hit_density;
    victim_bytes -= std::exchange(value_class.sampled_bytes, 0);
  }
  sampled_classes_.clear();

  if (step_count_ - decay_step_ <
      std::max(table_.get_chunk_count() * revolutions_per_decay, min_chunks_per_decay)) {
    return;
  }
  decay_step_ = step_count_;
  for (ValueClass& value_class : classes_) {
    value_class.hit_count /= 2;
    value_class.visit_count /= 2;
  }
}

float EvictionPolicy::estimate_family_hit_rate(size_t family_index) const {
  uint64_t hit_count = 0;
  uint64_t visit_count = 0;
  for (const ValueClass& value_class :
       std::span(classes_).subspan(family_index * classes_per_family, classes_per_family)) {
    hit_count += value_class.hit_count;
    visit_count += value_class.visit_count;
  }
  return static_cast<float>(hit_count) / static_cast<float>(visit_count);
}

// A value that is kept can reach an age with more hits, as in a loop over many keys. Its rate is
// therefore the best mean over the ages from its own to any later one.
float EvictionPolicy::estimate_hit_density(size_t class_index, float family_hit_rate) const {
  const size_t age = class_index % age_count;
  float hit_count = 0;
  float visit_count = 0;
  float hit_rate = 0;
  for (const ValueClass& value_class : std::span(classes_).subspan(class_index, age_count - age)) {
    hit_count += static_cast<float>(value_class.hit_count);
    visit_count += static_cast<float>(value_class.visit_count);
    // Adds one hit at the family's rate, which dominates in a class with few visits.
    hit_rate = std::max(hit_rate,
                        (hit_count + 1) * family_hit_rate / ((visit_count * family_hit_rate) + 1));
  }
  // Without any hit, new values do not displace old or reused ones, so a scan displaces only
  // itself.
  if (family_hit_rate == 0) {
    const bool is_reused = class_index / classes_per_family % 2 != 0;
    hit_rate = is_reused ? default_reused_hit_rate : negligible_hit_rate * static_cast<float>(age);
  }
  return hit_rate /
         static_cast<float>(get_bucket_start_bytes(class_index % classes_per_family / age_count));
}

}  // namespace hivegraph::storage
