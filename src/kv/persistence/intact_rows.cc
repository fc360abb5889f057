#include "kv/persistence/intact_rows.h"

#include "kv/persistence/shard_scanner.h"
#include "storage/key_ranges.h"

namespace hivegraph::kv {

absl::Status visit_intact_rows(storage::Engine& engine, const KeyRange& range,
                               absl::FunctionRef<absl::Status(std::string_view rows)> visit) {
  constexpr size_t part_size_bytes = mebibyte;
  const auto snapshot = engine.create_snapshot();
  std::vector<KeyRange> ranges = {range};
  for (ByteBuffer rows; !ranges.empty();) {
    const absl::Status status = read_first_rows(*snapshot, part_size_bytes, ranges.back(), rows);
    if (!status.ok()) {
      const std::vector<KeyRange> previous_ranges = ranges;
      for (const KeyRange& damaged : engine.get_damaged_ranges()) {
        storage::subtract_range(ranges, damaged);
      }
      if (ranges == previous_ranges) return status;
      continue;
    }
    RETURN_IF_ERROR(visit(rows.view()));
    if (ranges.back().start == ranges.back().end) ranges.pop_back();
  }
  return absl::OkStatus();
}

absl::Status find_damage(storage::Engine& engine, const KeyRange& range) {
  return visit_intact_rows(engine, range,
                           [](std::string_view /*rows*/) { return absl::OkStatus(); });
}

}  // namespace hivegraph::kv
