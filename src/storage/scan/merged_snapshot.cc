#include "storage/scan/merged_snapshot.h"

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
  changes_.emplace_hint(changes_.end(), copy_bytes(key), Change{copy_bytes(bytes), !change.value});
  const size_t size_bytes =
      key.size() + bytes.size() + (sizeof(decltype(changes_)::value_type) * 3 / 2);
  used_bytes_ += size_bytes;
  *total_used_bytes_ += size_bytes;
}

absl::Status MergedSnapshot::scan(const KeyRange& range, ScanVisitor visit) const {
  auto next = changes_.lower_bound(range.start);
  std::string patched_value;
  uint64_t digest_buffer = 0;
  const auto visit_next = [&](std::string_view base_value) {
    const auto& [key, change] = *next++;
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
    while (continues && next != changes_.end() && next->first < end) {
      // A patch creates no key. Its value is absent if a batch has deleted the range.
      if (next->second.is_patch) {
        ++next;
      } else {
        continues = visit_next({});
      }
    }
    return continues;
  };
  RETURN_IF_ERROR(base_->scan(range, [&](std::string_view key, std::string_view base_value) {
    continues =
        visit_new_keys_before(key) && (next != changes_.end() && next->first == key
                                           ? visit_next(base_value)
                                           : visit(key, apply_digest(base_value, digest_buffer)));
    return continues;
  }));
  visit_new_keys_before(range.end);
  return absl::OkStatus();
}

}  // namespace hivegraph::storage
