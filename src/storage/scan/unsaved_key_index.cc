#include "storage/scan/unsaved_key_index.h"

namespace hivegraph::storage {
namespace {

// Checking more keys than are inserted bounds the share of saved keys in the set.
constexpr size_t insertions_per_check = 32;
constexpr size_t keys_per_check = 3 * insertions_per_check;

size_t get_key_bytes(std::string_view key) { return (2 * sizeof(std::string)) + key.size(); }

}  // namespace

void UnsavedKeyIndex::record_write(std::string_view key) {
  if (insertion_count_ >= insertions_per_check) remove_saved_keys();
  add_key(key);
}

void UnsavedKeyIndex::add_key(std::string_view key) {
  const auto position = keys_.lower_bound(key);
  if (position != keys_.end() && *position == key) return;
  keys_.emplace_hint(position, key);
  used_bytes_ += get_key_bytes(key);
  ++insertion_count_;
}

UnsavedKeyIndex::Keys::iterator UnsavedKeyIndex::erase_key(Keys::iterator key) {
  used_bytes_ -= get_key_bytes(*key);
  return keys_.erase(key);
}

void UnsavedKeyIndex::remove_saved_keys() {
  insertion_count_ = 0;
  auto key = keys_.lower_bound(next_checked_key_);
  for (size_t count = 0; count < keys_per_check && key != keys_.end(); ++count) {
    key = cache_.read_unsaved_change(*key).is_empty() ? erase_key(key) : std::next(key);
  }
  next_checked_key_ = key == keys_.end() ? "" : *key;
}

std::string UnsavedKeyIndex::visit_changes(
    const KeyRange& range, size_t max_key_count,
    absl::FunctionRef<bool(std::string_view, const UnsavedChange&)> visit) {
  for (auto key = keys_.lower_bound(range.start); key != keys_.end() && *key < range.end;) {
    if (max_key_count-- == 0) return *key;
    const UnsavedChange change = cache_.read_unsaved_change(*key);
    if (!change.is_empty() && !visit(*key, change)) max_key_count = 0;
    key = change.is_empty() ? erase_key(key) : std::next(key);
  }
  return range.end;
}

bool UnsavedKeyIndex::remove_keys(size_t max_key_count) {
  for (; max_key_count > 0 && !keys_.empty(); --max_key_count) erase_key(std::prev(keys_.end()));
  return keys_.empty();
}

}  // namespace hivegraph::storage
