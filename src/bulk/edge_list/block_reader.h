// Divides a text file into blocks of whole lines, which threads can parse independently.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/types.h"
#include "bulk/input_file.h"

namespace hivegraph::bulk {

inline constexpr size_t max_row_size_bytes = mebibyte;

// A part of a file that starts at the start of a line.
struct TextBlock {
  std::string file_name;  // For messages.
  std::string text;
  uint64_t preceding_line_count = 0;
  char line_terminator = '\n';
  bool is_last = false;  // The file ends with it.

  // Returns an InvalidArgument error that starts with the file and `line_number`.
  absl::Status create_error(uint64_t line_number, std::string_view message) const;
};

// An editor can append a line feed to a file whose lines end with carriage returns.
std::string_view trim_final_line_feeds(std::string_view text);

// Not thread-safe.
class BlockReader {
 public:
  // Fails if the file is in a format that is known to be no delimited text.
  static absl::StatusOr<BlockReader> open(const std::string& path);

  // Returns the next mebibyte without consuming it, which lets a caller detect the format of a
  // pipe. It can end inside a line.
  const TextBlock& get_preview() const { return buffer_; }

  // Returns up to a mebibyte of whole lines. Must not be called after the last block.
  absl::StatusOr<TextBlock> read_block();

 private:
  explicit BlockReader(InputFile file) : file_(std::move(file)) {}

  absl::Status fill_buffer();

  InputFile file_;
  TextBlock buffer_;
};

}  // namespace hivegraph::bulk
