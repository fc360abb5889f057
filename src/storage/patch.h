// Changes of values, encoded without the values. A patch is a sequence of splices of one value, so
// two patches compose by concatenation. A change list is a sequence of splices with their keys.
#pragma once

#include <absl/strings/cord.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace hivegraph::storage {

// Replaces `erased_size_bytes` at `offset` with `inserted`.
struct Splice {
  // As `erased_size_bytes` at offset zero, it replaces a value of any size.
  static constexpr uint32_t whole_value = UINT32_MAX;

  uint32_t offset = 0;
  uint32_t erased_size_bytes = 0;
  std::string_view inserted;

  static Splice replace_value(std::string_view value) { return {0, whole_value, value}; }
  bool replaces_value() const { return erased_size_bytes == whole_value; }
};

void append_splice(const Splice& splice, ByteBuffer& patch);
Splice read_splice(ByteReader& patch);

// Returns false if `patch` is malformed or a splice lies outside the value.
[[nodiscard]] bool apply_patch(std::string_view patch, std::string& value);

class ChangeListWriter {
 public:
  ChangeListWriter() = default;
  explicit ChangeListWriter(size_t capacity_bytes) { bytes_.reserve(capacity_bytes); }

  // `key` must not be empty.
  void add_change(std::string_view key, const Splice& splice);
  // Keeps the memory.
  void clear();

  std::string_view view() const { return bytes_.view(); }
  size_t size() const { return bytes_.size(); }
  size_t capacity() const { return bytes_.capacity(); }

 private:
  ByteBuffer bytes_;
  // Consecutive changes of one key store it once.
  size_t key_offset_ = 0;
  size_t key_size_bytes_ = 0;
};

// Appends a change that sets `key` to `value`, without copying the value.
void append_replacement(std::string_view key, const absl::Cord& value, absl::Cord& changes);

// Returns an empty key if it equals that of the previous change. The splice follows.
inline std::string_view read_change_key(ByteReader& changes) {
  return changes.read_bytes(changes.read_value<uint16_t>());
}

// Passes the key and the splice of each change to `visit`.
void visit_changes(std::string_view change_list, auto visit) {
  std::string_view key;
  for (ByteReader changes(change_list); !changes.empty();) {
    if (const std::string_view new_key = read_change_key(changes); !new_key.empty()) key = new_key;
    visit(key, read_splice(changes));
  }
}

// Moves the splices of the key that was just read from `changes` to `patch`. A splice that replaces
// the value clears the patch first.
void append_key_splices(ByteReader changes, ByteBuffer& patch);

}  // namespace hivegraph::storage
