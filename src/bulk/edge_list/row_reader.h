// Splits a block of delimited text into rows of fields.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "bulk/edge_list/block_reader.h"

namespace hivegraph::bulk {

// Stands for any run of spaces and tabs.
inline constexpr char whitespace_delimiter = ' ';
// Stands for "::".
inline constexpr char double_colon_delimiter = ':';

enum class Quoting : uint8_t {
  Double,      // RFC 4180: a quote inside a quoted field is doubled.
  Backslash,   // MySQL: fields may be quoted, and a backslash escapes the next character.
  EscapeOnly,  // PostgreSQL's text format: backslash escapes, and quotes are ordinary characters.
  None,
};

struct Dialect {
  char delimiter = ',';
  Quoting quoting = Quoting::Double;
  bool is_quoting_assumed = true;     // If set, a quoted field must not enclose rows.
  std::optional<size_t> text_column;  // Its fields keep their surrounding spaces.
  bool has_padding = false;           // If set, they keep only the spaces inside quotes.
};

// Valid until the next call to its reader.
struct Row {
  uint64_t line_number = 0;
  std::span<const std::string_view> fields;  // Unquoted and trimmed. Empty at the end of the block.
  bool is_comment = false;                   // `fields` exclude the comment marker.
  bool has_terminator = true;
};

// Skips lines that hold only delimiters or a table rule, and an unterminated line unless the block
// is the last.
class RowReader {
 public:
  // `block` must outlive the reader, and start at the start of a row.
  explicit RowReader(const TextBlock& block, const Dialect& dialect = {})
      : block_(block),
        unread_(block.text),
        dialect_(dialect),
        line_number_(block.preceding_line_count) {}

  const std::string& get_file_name() const { return block_.file_name; }
  std::string_view get_text() const { return block_.text; }
  bool is_last_block() const { return block_.is_last; }

  // Returns to the first line, to try another dialect.
  void restart_preview(const Dialect& dialect);
  // The columns in which a number followed a space, since the last restart.
  const std::set<size_t>& get_padded_columns() const { return padded_columns_; }

  // Errors name the file and the line, and reading can continue after one. Returns OutOfRange if
  // the row continues in the next block.
  absl::StatusOr<Row> read_row();
  // The lines of that row, or nullopt.
  const std::optional<TextBlock>& get_unfinished_row() const { return unfinished_row_; }

  absl::Status create_error(uint64_t line_number, std::string_view message) const {
    return block_.create_error(line_number, message);
  }

 private:
  struct DecodedField {
    std::string text;
    bool is_quoted = false;
  };

  std::optional<std::string_view> read_line();
  size_t get_delimiter_size() const { return dialect_.delimiter == double_colon_delimiter ? 2 : 1; }
  size_t find_delimiter(std::string_view text) const;
  bool starts_with_delimiter(std::string_view text) const;
  std::string_view skip_padding(std::string_view text) const;
  bool requires_decoding(std::string_view line) const;
  void append_field(std::string_view field, bool is_quoted = false);
  void split_plain_line(std::string_view line);
  bool resembles_row(std::string_view line);
  // These read further lines while a field is open. decode_field() advances `line` to the next
  // delimiter or to the end of the row.
  absl::Status decode_row(std::string_view line);
  absl::Status decode_field(std::string_view& line, DecodedField& field);
  absl::StatusOr<std::string_view> read_continuation_line(bool is_quoted);

  const TextBlock& block_;
  std::string_view unread_;
  bool is_previewing_ = false;
  bool is_line_terminated_ = true;
  Dialect dialect_;
  std::set<size_t> padded_columns_;
  uint64_t line_number_ = 0;
  uint64_t row_line_number_ = 0;  // The first line of the row that is being decoded.
  std::string_view row_text_;     // From the start of that line to the end of the block.
  std::optional<TextBlock> unfinished_row_;
  size_t row_size_bytes_ = 0;
  std::string_view current_line_;
  std::vector<std::string_view> fields_;
  std::vector<DecodedField> decoded_fields_;
};

}  // namespace hivegraph::bulk
