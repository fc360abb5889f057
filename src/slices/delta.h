// A delta is the put or the deletion of one row. It has the same encoding in memory and in files: a
// 16-bit header with the key's size and two flags, the value's 32-bit size unless that is zero, the
// key and the value.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "base/prefetch.h"
#include "slices/binary_search.h"
#include "slices/page.h"

namespace hivegraph::slices {

struct Delta {
  static constexpr uint16_t deletion_flag = 1 << 14;
  static constexpr uint16_t value_flag = 1 << 15;
  static_assert(max_key_size_bytes == deletion_flag - 1);

  size_t get_encoded_size() const {
    return sizeof(uint16_t) + key.size() + (value.empty() ? 0 : sizeof(uint32_t) + value.size());
  }

  void encode_to(char* output) const {
    output =
        store_value(output, static_cast<uint16_t>(key.size() | (is_deletion ? deletion_flag : 0) |
                                                  (value.empty() ? 0 : value_flag)));
    // A copy of a constant size needs no call.
    if (is_packable(key, value)) {
      std::memcpy(output, key.data(), packed_key_size_bytes);
      return;
    }
    if (!value.empty()) output = store_value(output, static_cast<uint32_t>(value.size()));
    store_bytes(store_bytes(output, key), value);
  }

  void append_to(ByteBuffer& output) const { encode_to(output.extend(get_encoded_size())); }

  std::string_view key;
  std::string_view value;  // Empty for a deletion.
  bool is_deletion;
};

inline constexpr size_t packed_delta_size_bytes = sizeof(uint16_t) + packed_key_size_bytes;

// Decodes the delta at `position`, which it advances. The bytes must have been verified.
inline Delta read_delta(const char*& position) {
  const auto header = load_value<uint16_t>(position);
  position += sizeof(header);
  uint32_t value_size_bytes = 0;
  if ((header & Delta::value_flag) != 0) {
    value_size_bytes = load_value<uint32_t>(position);
    position += sizeof(value_size_bytes);
  }
  const std::string_view key(position, header & max_key_size_bytes);
  position += key.size() + value_size_bytes;
  return {key, {key.data() + key.size(), value_size_bytes}, (header & Delta::deletion_flag) != 0};
}

// Like std::string_view's operator<, but without a call of memcmp() for keys of 8 to 32 bytes.
inline bool is_key_less(std::string_view left, std::string_view right) {
  const size_t size_bytes = std::min(left.size(), right.size());
  if (size_bytes < sizeof(uint64_t) || size_bytes > 4 * sizeof(uint64_t)) return left < right;
  const size_t last_offset = size_bytes - sizeof(uint64_t);
  for (size_t offset = 0;; offset = std::min(offset + sizeof(uint64_t), last_offset)) {
    const uint64_t left_word = load_big_endian(left.data() + offset);
    const uint64_t right_word = load_big_endian(right.data() + offset);
    if (left_word != right_word) return left_word < right_word;
    if (offset == last_offset) return left.size() < right.size();
  }
}

// The keys in [start, end). It owns nothing.
struct KeyBounds {
  // Contains every valid key.
  static KeyBounds get_unbounded();

  bool is_empty() const { return !is_key_less(start, end); }
  bool contains(std::string_view key) const {
    return !is_key_less(key, start) && is_key_less(key, end);
  }
  KeyBounds intersect_with(const KeyBounds& other) const {
    return {is_key_less(start, other.start) ? other.start : start,
            is_key_less(other.end, end) ? other.end : end};
  }

  std::string_view start;
  std::string_view end;
};

// The latest delta of each of a few keys, encoded and sorted in one allocation, which an empty list
// does not have.
class DeltaList {
 public:
  // A list must be divided once it exceeds either limit, so it has at most one more delta.
  static constexpr size_t max_count = 64;
  static constexpr size_t max_size_bytes = 16 * kibibyte;

  DeltaList() = default;
  DeltaList(const DeltaList& other) : DeltaList(other, other.get_bytes(), other.get_count()) {}
  DeltaList(DeltaList&&) = default;
  DeltaList& operator=(DeltaList&&) = default;

  bool empty() const { return header_ == nullptr; }
  size_t get_count() const { return empty() ? 0 : header_->count; }
  size_t get_memory_bytes() const { return empty() ? 0 : sizeof(Header) + header_->capacity_bytes; }
  std::string_view get_bytes() const {
    return empty() ? std::string_view() : std::string_view(get_data(), header_->size_bytes);
  }
  bool is_oversized() const {
    return get_count() > max_count || (get_count() > 1 && header_->size_bytes > max_size_bytes);
  }
  // If false, no key starts with `prefix`. It does not read the allocation.
  bool may_have_prefix(PackedPrefix prefix) const {
    return (prefix_filter_ & get_filter_bit(prefix)) != 0;
  }
  void prefetch_first_delta() const {
    if (!empty()) __builtin_prefetch(header_.get());
  }
  void prefetch_deltas() const {
    if (!empty()) prefetch_bytes(header_.get(), first_prefetch_bytes);
  }
  // Reads the size, so it should follow prefetch_deltas() at some distance.
  void prefetch_remaining_deltas() const {
    if (empty()) return;
    const size_t size_bytes = std::min<size_t>(header_->size_bytes, max_prefetch_bytes);
    for (size_t offset = first_prefetch_bytes; offset < sizeof(Header) + size_bytes;
         offset += cache_line_size_bytes) {
      __builtin_prefetch(reinterpret_cast<const char*>(header_.get()) + offset);
    }
  }

  // Replaces any delta of the same key.
  void insert_delta(const Delta& delta);
  std::optional<Delta> find_delta(std::string_view key) const;
  // Removes and returns the upper half. The list must have at least two deltas.
  DeltaList split_upper_half();

  // If true, the list is not empty, and each delta is packable and has `packed_delta_size_bytes`.
  bool is_packed() const { return !empty() && header_->is_packed; }
  // For such a list. Returns the offset in get_bytes() of the first key that is not less than
  // `key`.
  size_t find_packed_offset(const PackedKey& key) const {
    const char* const first_key = get_data() + sizeof(uint16_t);
    return packed_delta_size_bytes * find_partition_index(0, header_->count, [&](uint32_t index) {
             return load_packed_key(first_key + (index * packed_delta_size_bytes)) < key;
           });
  }

 private:
  static constexpr size_t first_prefetch_bytes = 3 * cache_line_size_bytes;
  static constexpr size_t max_prefetch_bytes = kibibyte;

  struct Header {
    uint32_t capacity_bytes;
    uint32_t size_bytes;
    uint16_t count;
    bool is_packed;
  };
  struct Deleter {
    // Without the size, the allocator would take a cache miss to look it up.
    void operator()(Header* header) const {
      ::operator delete(header, sizeof(Header) + header->capacity_bytes);
    }
  };

  static uint64_t get_filter_bit(PackedPrefix prefix) {
    return uint64_t{1} << (static_cast<uint64_t>(prefix) * 0x9E3779B97F4A7C15 >> 58);
  }

  // `bytes` are `count` deltas of `source`.
  DeltaList(const DeltaList& source, std::string_view bytes, size_t count,
            size_t extra_capacity_bytes = 0);
  // Returns the offset of the first delta whose key is not less than `key`.
  size_t find_offset(std::string_view key) const;
  char* get_data() const { return reinterpret_cast<char*>(header_.get() + 1); }

  std::unique_ptr<Header, Deleter> header_;
  uint64_t prefix_filter_ = 0;  // A Bloom filter of the keys' packed prefixes.
};

}  // namespace hivegraph::slices
