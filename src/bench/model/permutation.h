// Invertible maps of integers, from which the synthetic graph and its writes are computed.
#pragma once

#include <cstdint>

namespace hivegraph::bench {

inline constexpr uint64_t generated_time_span_ms = uint64_t{5} * 365 * 86'400'000;

// A seeded hash that has the same value in every process.
uint64_t hash_integer(uint64_t value, uint64_t seed);

// Permutes [0, size) by modular multiplication. The multiplier is near size divided by the golden
// ratio, so that any run of consecutive values is spread evenly.
class ModularPermutation {
 public:
  // Any `run_length` consecutive values map to values that are at least `min_distance` apart.
  // Requires `run_length * min_distance <= size / 2`, unless one of them is 1.
  explicit ModularPermutation(uint64_t size, uint64_t run_length = 1, uint64_t min_distance = 1);

  static ModularPermutation create_identity(uint64_t size);
  ModularPermutation get_inverse() const;

  uint64_t size() const { return size_; }
  uint64_t map_value(uint64_t value) const { return multiply(value, multiplier_); }
  uint64_t unmap_value(uint64_t image) const { return multiply(image, inverse_); }

  // Given map_value(x), returns map_value(x + 1) without a division.
  uint64_t get_next_image(uint64_t image) const {
    image += multiplier_;
    return image >= size_ ? image - size_ : image;
  }

 private:
  uint64_t multiply(uint64_t left, uint64_t right) const {
    return static_cast<uint64_t>(static_cast<__uint128_t>(left) * right % size_);
  }

  uint64_t size_;
  uint64_t multiplier_ = 1;
  uint64_t inverse_ = 1;
};

enum class IdScheme : uint8_t {
  Random,
  Dense,  // Equal to the index.
  // As a Snowflake ID: a time in milliseconds, 10 bits of machine number and 12 of sequence number.
  TimeOrdered,
};

// A seeded, invertible map from dense vertex indexes to 63-bit IDs.
class IdPermutation {
 public:
  // Time-ordered IDs of the indexes below `account_count` span five years. Higher indexes follow.
  explicit IdPermutation(uint64_t seed, IdScheme scheme = IdScheme::Random,
                         uint64_t account_count = 1);

  uint64_t get_id(uint64_t index) const {
    if (scheme_ == IdScheme::Dense) return index;
    if (scheme_ == IdScheme::TimeOrdered) return get_time_ordered_id(index);
    return fold_bits(fold_bits((index ^ key_) * multiplier) * multiplier);
  }
  uint64_t get_index(uint64_t id) const {
    if (scheme_ == IdScheme::Dense) return id;
    if (scheme_ == IdScheme::TimeOrdered) return get_time_ordered_index(id);
    // The top bit is kept, so that an ID with that bit set has no valid index.
    return (((fold_bits(fold_bits(id) * inverse) * inverse) & mask) ^ key_) | (id & ~mask);
  }

 private:
  static constexpr uint64_t mask = ~uint64_t{0} >> 1;
  static constexpr uint64_t multiplier = 0x9e3779b97f4a7c15;
  static constexpr uint64_t inverse = 0xf1de83e19937733d;
  static_assert(multiplier * inverse == 1);

  // Its own inverse on 63-bit values.
  static uint64_t fold_bits(uint64_t value) { return (value & mask) ^ ((value & mask) >> 32); }

  uint64_t get_time_ordered_id(uint64_t index) const;
  // Returns UINT64_MAX if no index has `id`.
  uint64_t get_time_ordered_index(uint64_t id) const;

  uint64_t key_;
  IdScheme scheme_;
  uint64_t account_count_;
  uint64_t account_interval_ms_;
};

}  // namespace hivegraph::bench
