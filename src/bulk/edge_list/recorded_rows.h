#pragma once

#include <string>
#include <vector>

#include "bulk/edge_list/edge_list_reader.h"

namespace hivegraph::bulk {

// Keeps the rows that one thread parses, until those before them have been handled.
class RecordedRows final : public EdgeListHandler {
 public:
  void handle_layout(const std::string& /*description*/) override {}

  absl::Status handle_edge(const EdgeRecord& record) override {
    append_edge_record(record, records_);
    return absl::OkStatus();
  }

  void handle_invalid_row(const std::string& message) override {
    if (is_complete()) invalid_rows_.push_back({records_.size(), message});
  }

  // False if it has dropped invalid rows, whose messages can be far larger than their text.
  bool is_complete() const { return invalid_rows_.size() < max_invalid_row_count; }

  absl::Status replay_rows(EdgeListHandler& handler) const {
    size_t offset = 0;
    for (const InvalidRow& row : invalid_rows_) {
      RETURN_IF_ERROR(replay_edges(offset, row.record_offset, handler));
      handler.handle_invalid_row(row.message);
      offset = row.record_offset;
    }
    return replay_edges(offset, records_.size(), handler);
  }

 private:
  static constexpr size_t max_invalid_row_count = 4096;

  struct InvalidRow {
    size_t record_offset = 0;  // Of the next valid row.
    std::string message;
  };

  absl::Status replay_edges(size_t start_offset, size_t end_offset,
                            EdgeListHandler& handler) const {
    ByteReader reader(records_.view().substr(start_offset, end_offset - start_offset));
    while (!reader.empty()) RETURN_IF_ERROR(handler.handle_edge(read_edge_record(reader)));
    return absl::OkStatus();
  }

  ByteBuffer records_;
  std::vector<InvalidRow> invalid_rows_;
};

}  // namespace hivegraph::bulk
