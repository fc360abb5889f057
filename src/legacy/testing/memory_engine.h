#pragma once

#include "legacy/engine_reader.h"
#include "legacy/testing/stored_rows.h"

namespace hivegraph::legacy {

class MemoryEngine final : public EngineReader {
 public:
  uint64_t get_commit_count() const override { return 1; }
  uint64_t get_size_bytes() const override { return 0; }
  absl::Status scan_values(const KeyRange& range, ValueVisitor visit) const override {
    for (const auto& [key, value] : values) {
      if (range.contains(key) && !value.empty()) RETURN_IF_ERROR(visit(key, value));
    }
    return absl::OkStatus();
  }

  RowMap values;
};

}  // namespace hivegraph::legacy
