#include "storage/cache/dirty_set.h"

#include <optional>

#include "storage/key_sort.h"

namespace hivegraph::storage {
namespace {

// The entry's header, which has the size, has arrived by now.
void prefetch_value_ahead(std::span<const SortItem<CacheEntry>> items, size_t index) {
  constexpr size_t max_line_count = 32;
  constexpr size_t distance = key_prefetch_distance / 4;
  if (index + distance >= items.size()) return;
  const CacheEntry& entry = *items[index + distance].object;
  entry.prefetch_lines(
      std::min((entry.get_used_size() / cache_line_size_bytes) + 2, max_line_count));
}

}  // namespace

size_t DirtySet::count_written_partitions() const {
  return std::ranges::count_if(partitions_, &Partition::is_written_back);
}

absl::Status DirtySet::write_to(BatchWriter& batch) const {
  size_t entry_count = 0;
  for (const Partition& partition : partitions_) entry_count += partition.values.entries.size();
  std::vector<SortItem<CacheEntry>> items;
  items.reserve(entry_count);
  for (const Partition& partition : partitions_) {
    for (const CacheEntry* entry : partition.values.entries) {
      items.push_back({.object = entry});
      yield_to_reactors(/*work_ns=*/10);
    }
  }
  sort_by_key(std::span(items), [](const CacheEntry* entry) { return entry->get_key(); });
  size_t index = 0;
  const auto put_values_before = [&](std::optional<std::string_view> end_key) {
    for (; index < items.size() && (!end_key || items[index].object->get_key() < *end_key);
         ++index) {
      prefetch_key_ahead(std::span(items), index);
      prefetch_value_ahead(items, index);
      RETURN_IF_ERROR(batch.put(items[index].object->get_key(), items[index].object->get_value()));
    }
    return absl::OkStatus();
  };
  const auto add_patch = [&](std::string_view key, std::string_view patch) {
    RETURN_IF_ERROR(put_values_before(key));
    // A value that has been loaded since includes its patch.
    const bool has_value = index < items.size() && items[index].object->get_key() == key;
    return has_value ? absl::OkStatus() : batch.patch(key, patch);
  };
  RETURN_IF_ERROR(
      visit_patches(std::array{patches_.get_change_list()}, /*uses_huge_pages=*/false, add_patch));
  RETURN_IF_ERROR(put_values_before(std::nullopt));
  batch.set_flag_before_visible(may_be_committed_);
  return absl::OkStatus();
}

absl::Status DirtySet::append_changes(ChangeFile& file) const {
  for (uint32_t index = 0; index < partitions_.size(); ++index) {
    if (partitions_[index].is_written_back) file.remove_group(index);
    const std::string_view changes = partitions_[index].changes.view();
    RETURN_IF_ERROR(file.append_changes(
        index, absl::MakeCordFromExternal({changes.data(), changes.size()}, [] {})));
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::storage
