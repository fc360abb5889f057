// Splits a delimited text file into rows of fields, in bounded memory.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "bulk/file.h"

namespace hivegraph::bulk {

// Stands for any run of spaces and tabs.
inline constexpr char whitespace_delimiter = ' ';

// Valid until the next call to its reader.
struct Row {
  uint64_t line_number = 0;
  std::span<const std::string_view> fields;  // Unquoted and trimmed. Empty at the end of the file.
  bool is_comment = false;                   // `fields` exclude the comment marker.
};

// Skips lines that hold only delimiters or a table rule.
//
// A new reader is in preview mode: it ends after the first mebibyte, and can be restarted with
// another delimiter. That lets a caller detect the format of a pipe.
class RowReader {
 public:
  static absl::StatusOr<RowReader> open(const std::string& path);

  const std::string& get_file_name() const { return file_.get_name(); }

  // Both return to the first line, and require preview mode.
  void restart_preview(char delimiter);
  void end_preview(char delimiter);

  // Errors name the file and the line. Reading cannot continue after one.
  absl::StatusOr<Row> read_row();

 private:
  explicit RowReader(InputFile file);

  absl::Status fill_buffer();
  absl::StatusOr<std::optional<std::string_view>> read_line();
  void split_plain_line(std::string_view line);
  // Reads further lines while a quoted field is open.
  absl::Status split_quoted_row(std::string_view first_line);

  InputFile file_;
  std::vector<char> buffer_;
  std::string_view preview_;
  std::string_view unread_;
  bool is_previewing_ = true;
  bool is_file_exhausted_ = false;
  char line_terminator_ = '\n';
  char delimiter_ = ',';
  uint64_t line_number_ = 0;
  std::vector<std::string_view> fields_;
  std::vector<std::string> unquoted_fields_;
};

}  // namespace hivegraph::bulk
