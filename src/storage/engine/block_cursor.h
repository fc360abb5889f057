#pragma once

#include <absl/container/inlined_vector.h>

#include <string_view>

#include "base/bytes.h"
#include "storage/engine/table_format.h"

namespace hivegraph::storage {

struct BlockLayout {
  bool has_tags = false;     // Each key ends with a sequence number and an EntryType.
  bool has_handles = false;  // The values are delta-encoded BlockHandles.
};
inline constexpr BlockLayout data_block_layout{.has_tags = true};

enum class EntryType : uint8_t { Deletion, Value, Patch };

// Iterates over a block with a valid checksum. A malformed one ends early and makes ok() false.
class BlockCursor {
 public:
  // The cursor starts before the first entry.
  BlockCursor(std::string_view block, BlockLayout layout);

  // These two return false at the end of the block. seek_key() finds the first key at or after
  // `key`.
  bool read_next_entry();
  bool seek_key(std::string_view key);
  bool ok() const { return input_.ok(); }

  // Excludes the tag, and is valid until the cursor moves.
  std::string_view get_key() const { return {key_.data(), key_.size() - get_tag_size()}; }
  uint64_t get_sequence() const { return get_tag() >> 8; }
  EntryType get_type() const { return static_cast<EntryType>(get_tag()); }
  std::string_view get_value() const { return value_; }
  BlockHandle get_handle() const { return handle_; }

 private:
  size_t get_tag_size() const { return layout_.has_tags ? sizeof(uint64_t) : 0; }
  uint64_t get_tag() const { return load_value<uint64_t>(key_.data() + get_key().size()); }
  void move_to_restart_point(size_t index);

  BlockLayout layout_;
  std::string_view entries_;
  std::string_view restart_offsets_;  // Of the entries that share no prefix with their predecessor.
  ByteReader input_{""};
  absl::InlinedVector<char, 64> key_;
  std::string_view value_;
  BlockHandle handle_;
};

}  // namespace hivegraph::storage
