#include "storage/scan/merged_snapshot.h"

#include <algorithm>

namespace hivegraph::storage {

std::string_view MergedSnapshot::apply_digest(std::string_view value,
                                              uint64_t& digest_buffer) const {
  if (digest_ == nullptr || value.empty()) return value;
  digest_buffer = digest_(value);
  return view_bytes(digest_buffer);
}

std::string_view MergedSnapshot::copy_bytes(std::string_view bytes) {
  if (bytes.empty()) return {};
  auto* copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  store_bytes(copy, bytes);
  return {copy, bytes.size()};
}

void MergedSnapshot::add_change(std::string_view key, const UnsavedChange& change) {
  uint64_t digest_buffer = 0;
  const std::string_view bytes =
      change.value ? apply_digest(*change.value, digest_buffer) : change.patch;
  void* storage = arena_.allocate(sizeof(Change), alignof(Change));
  unsorted_changes_.emplace(*new (storage)
                                Change{copy_bytes(key), copy_bytes(bytes), !change.value});
  const size_t size_bytes = key.size() + bytes.size() + sizeof(Change) + (2 * sizeof(HashedChange));
  used_bytes_ += size_bytes;
  *total_used_bytes_ += size_bytes;
}

void MergedSnapshot::sort_changes() const {
  sorted_changes_.reserve(unsorted_changes_.size());
  for (const HashedChange& item : std::exchange(unsorted_changes_, {})) {
    sorted_changes_.push_back({.object = item.change});
    yield_to_reactors(/*work_ns=*/10);
  }
  sort_by_key(std::span(sorted_changes_), [](const Change* change) { return change->key; });
}

absl::Status MergedSnapshot::scan(const KeyRange& range, ScanVisitor visit) const {
  std::call_once(sort_flag_, [this] { sort_changes(); });
  auto next = std::ranges::lower_bound(sorted_changes_, range.start, std::less(),
                                       [](const auto& item) { return item.object->key; });
  std::string patched_value;
  uint64_t digest_buffer = 0;
  const auto visit_next = [&](std::string_view base_value) {
    const Change& change = *(next++)->object;
    const std::string_view key = change.key;
    std::string_view content = change.bytes;
    if (change.is_patch) {
      HIVEGRAPH_CHECK(apply_patch(change.bytes, patched_value.assign(base_value)),
                      "the changes of key {:?} do not fit its value", key);
      content = apply_digest(patched_value, digest_buffer);
    }
    if (!content.empty()) return visit(key, content);
    ++skipped_key_count_;
    return true;
  };
  bool continues = true;
  const auto visit_new_keys_before = [&](std::string_view end) {
    while (continues && next != sorted_changes_.end() && next->object->key < end) {
      // A patch creates no key. Its value is absent if a batch has deleted the range.
      if (next->object->is_patch) {
        ++next;
      } else {
        continues = visit_next({});
      }
    }
    return continues;
  };
  RETURN_IF_ERROR(base_->scan(range, [&](std::string_view key, std::string_view base_value) {
    continues =
        visit_new_keys_before(key) && (next != sorted_changes_.end() && next->object->key == key
                                           ? visit_next(base_value)
                                           : visit(key, apply_digest(base_value, digest_buffer)));
    return continues;
  }));
  visit_new_keys_before(range.end);
  return absl::OkStatus();
}

}  // namespace hivegraph::storage
