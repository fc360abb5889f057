#include "kv/persistence/stored_rows.h"

#include "storage/key_ranges.h"

namespace hivegraph::kv {

absl::Status StoredRows::scan_rows(const KeyRange& range, storage::ScanVisitor visit) const {
  bool should_continue = true;
  auto change = changed_rows.lower_bound(range.start);
  const auto visit_changes_before = [&](std::string_view end) {
    for (; should_continue && change != changed_rows.end() && change->first < end; ++change) {
      if (!change->second.empty()) should_continue = visit(change->first, change->second);
    }
  };
  std::vector<KeyRange> snapshot_ranges = {range};
  for (const KeyRange& replaced : replaced_ranges) {
    if (replaced.overlaps(range)) storage::subtract_range(snapshot_ranges, replaced);
  }
  for (const KeyRange& part : snapshot_ranges) {
    if (!should_continue) break;
    RETURN_IF_ERROR(snapshot->scan(part, [&](std::string_view key, std::string_view value) {
      visit_changes_before(key);
      if (should_continue && !changed_rows.contains(key)) should_continue = visit(key, value);
      return should_continue;
    }));
  }
  visit_changes_before(range.end);
  return absl::OkStatus();
}

}  // namespace hivegraph::kv
