#include "bench/model/permutation.h"

#include <xxhash.h>

#include <cstdlib>
#include <numbers>
#include <optional>
#include <utility>

namespace hivegraph::bench {
namespace {

// The fields of a time-ordered ID.
constexpr int id_time_shift = 22;
constexpr uint64_t id_machine_and_sequence_mask = 0x3ff00f;  // Sequence numbers stay below 16.
constexpr uint64_t first_later_id = generated_time_span_ms << id_time_shift;

// Returns the modular inverse of `multiplier` if it exists and the distance requirement holds.
// The extended Euclidean algorithm visits every step count at which the distance between two
// images reaches a new minimum, so one pass answers both questions.
std::optional<uint64_t> invert_multiplier(int64_t multiplier, int64_t size, int64_t run_length,
                                          int64_t min_distance) {
  int64_t previous_distance = size;
  int64_t previous_step = 0;
  for (int64_t distance = multiplier, step = 1; distance != 0;) {
    if (std::abs(step) < run_length && distance < min_distance) return std::nullopt;
    const int64_t quotient = previous_distance / distance;
    previous_distance = std::exchange(distance, previous_distance - quotient * distance);
    previous_step = std::exchange(step, previous_step - quotient * step);
  }
  if (previous_distance != 1) return std::nullopt;
  return (previous_step + size) % size;
}

}  // namespace

uint64_t hash_integer(uint64_t value, uint64_t seed) {
  return XXH3_64bits_withSeed(&value, sizeof(value), seed);
}

ModularPermutation::ModularPermutation(uint64_t size, uint64_t run_length, uint64_t min_distance)
    : size_(size), multiplier_(static_cast<uint64_t>(size / std::numbers::phi)) {
  std::optional<uint64_t> inverse;
  while (!(inverse = invert_multiplier(multiplier_, size, run_length, min_distance))) {
    multiplier_ = (multiplier_ + 1) % size;
  }
  inverse_ = *inverse;
}

ModularPermutation ModularPermutation::create_identity(uint64_t size) {
  ModularPermutation identity(size);
  identity.multiplier_ = identity.inverse_ = 1;
  return identity;
}

ModularPermutation ModularPermutation::get_inverse() const {
  ModularPermutation inverse = *this;
  std::swap(inverse.multiplier_, inverse.inverse_);
  return inverse;
}

IdPermutation::IdPermutation(uint64_t seed, IdScheme scheme, uint64_t account_count)
    : key_(hash_integer(0, seed) & mask),
      scheme_(scheme),
      account_count_(account_count),
      account_interval_ms_(generated_time_span_ms / account_count) {}

uint64_t IdPermutation::get_time_ordered_id(uint64_t index) const {
  if (index >= account_count_) return first_later_id + index;
  const uint64_t hash = hash_integer(index, key_);
  const uint64_t time_ms =
      index * account_interval_ms_ + (hash >> id_time_shift) % account_interval_ms_;
  return time_ms << id_time_shift | (hash & id_machine_and_sequence_mask);
}

uint64_t IdPermutation::get_time_ordered_index(uint64_t id) const {
  const uint64_t index =
      id >= first_later_id ? id - first_later_id : (id >> id_time_shift) / account_interval_ms_;
  return get_time_ordered_id(index) == id ? index : UINT64_MAX;
}

}  // namespace hivegraph::bench
