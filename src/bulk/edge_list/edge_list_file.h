// One file of an import.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bulk/edge_list/edge_list_reader.h"
#include "bulk/edge_list/row_parser.h"
#include "bulk/edge_list/table_sample.h"

namespace hivegraph::bulk {

// Only a pipe stays open between calls, so an import can have many files. Not thread-safe.
class EdgeListFile {
 public:
  // Determines the format. `separate_header`, unless empty, applies if the file has no header.
  static absl::StatusOr<EdgeListFile> open(const std::string& path, const EdgeListOptions& options,
                                           const std::vector<std::string>& separate_header);

  const std::string& get_path() const { return path_; }
  const std::vector<std::string>& get_header() const { return sample_.header; }
  bool has_rows() const { return parser_.has_value(); }
  // The value that all imported rows have in each type or state column, by its description.
  const std::map<std::string, std::string>& get_labels() const { return labels_; }

  // Whether the header of `other` could apply to this file, and would give its columns other roles.
  bool conflicts_with(const EdgeListFile& other) const;

  // Reads the whole file if its end can invalidate earlier rows, and it is not a pipe.
  absl::Status verify_content();

  absl::Status read_edges(EdgeListHandler& handler);

 private:
  // What the parsing of a block depends on, and contributes to.
  struct ParseState {
    uint64_t row_count = 0;
    std::optional<size_t> min_last_field_size;
    bool is_after_dump_table = false;
    std::optional<TextBlock> unfinished_row;  // It continues in the next block.
  };
  struct ParsedBlock;

  absl::Status determine_layout(const EdgeListOptions& options);
  bool requires_all_rows() const;
  absl::Status read_blocks(BlockReader& reader, EdgeListHandler& handler) const;
  ParsedBlock parse_ahead(TextBlock block) const;
  absl::Status handle_block(ParsedBlock parsed, ParseState& state, EdgeListHandler& handler) const;
  absl::Status parse_block(const TextBlock& block, ParseState& state,
                           EdgeListHandler& handler) const;
  absl::Status read_rows(RowReader& reader, ParseState& state, EdgeListHandler& handler) const;
  bool could_be_truncated(const Row& row, size_t min_last_field_size) const;
  absl::Status check_comment(const RowReader& reader, const Row& row) const;
  absl::Status check_absence_of_removal(const RowReader& reader, const Row& row) const;
  absl::Status check_constant_columns(const RowReader& reader, const Row& row) const;
  absl::Status report_invalid_row(const RowReader& reader, const Row& row,
                                  const absl::Status& error, EdgeListHandler& handler) const;

  std::string path_;
  size_t thread_count_ = 1;
  std::optional<BlockReader> pipe_reader_;
  bool is_pipe_ = false;
  TableSample sample_;  // Keeps only its first row after open().
  ColumnLayout layout_;
  std::map<std::string, std::string> labels_;
  std::optional<RowParser> parser_;
  bool could_start_with_counts_ = false;
};

}  // namespace hivegraph::bulk
