#include "bulk/edge_list/block_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "bulk/edge_list/unsupported_formats.h"

namespace hivegraph::bulk {
namespace {

// The compiler vectorizes a count of 8 bits, which is several times faster than std::count().
uint64_t count_characters(std::string_view text, char character) {
  constexpr size_t group_size = 224;
  uint64_t count = 0;
  for (; text.size() >= group_size; text.remove_prefix(group_size)) {
    uint8_t group_count = 0;
    for (size_t index = 0; index < group_size; ++index) {
      group_count += text[index] == character ? 1 : 0;
    }
    count += group_count;
  }
  return count + std::ranges::count(text, character);
}

}  // namespace

absl::Status TextBlock::create_error(uint64_t line_number, std::string_view message) const {
  return absl::InvalidArgumentError(fmt::format("{}:{}: {}", file_name, line_number, message));
}

std::string_view trim_final_line_feeds(std::string_view text) {
  return text.substr(0, text.find_last_not_of('\n') + 1);
}

absl::StatusOr<BlockReader> BlockReader::open(const std::string& path) {
  ASSIGN_OR_RETURN(InputFile file, InputFile::open(path));
  BlockReader reader(std::move(file));
  TextBlock& block = reader.buffer_;
  block.file_name = reader.file_.get_name();
  RETURN_IF_ERROR(reader.fill_buffer());
  if (const auto description = describe_unsupported_format(block.text)) {
    return block.create_error(1, *description);
  }
  const std::string_view text = block.is_last ? trim_final_line_feeds(block.text) : block.text;
  if (text.find('\n') == std::string_view::npos) block.line_terminator = '\r';
  return reader;
}

absl::Status BlockReader::fill_buffer() {
  std::string& text = buffer_.text;
  const size_t old_size_bytes = text.size();
  if (buffer_.is_last || old_size_bytes == max_row_size_bytes) return absl::OkStatus();
  text.resize(max_row_size_bytes);
  ASSIGN_OR_RETURN(const size_t read_size_bytes,
                   file_.read(std::span(text).subspan(old_size_bytes)));
  text.resize(old_size_bytes + read_size_bytes);
  buffer_.is_last = text.size() < max_row_size_bytes;
  return absl::OkStatus();
}

absl::StatusOr<TextBlock> BlockReader::read_block() {
  RETURN_IF_ERROR(fill_buffer());
  if (buffer_.is_last) return std::move(buffer_);
  const size_t size_bytes = buffer_.text.rfind(buffer_.line_terminator) + 1;
  if (size_bytes == 0) {
    return buffer_.create_error(buffer_.preceding_line_count + 1,
                                fmt::format("line is longer than {} bytes", max_row_size_bytes));
  }
  std::string text = std::exchange(buffer_.text, buffer_.text.substr(size_bytes));
  text.resize(size_bytes);
  const uint64_t line_count = count_characters(text, buffer_.line_terminator);
  TextBlock block{buffer_.file_name, std::move(text), buffer_.preceding_line_count,
                  buffer_.line_terminator};
  buffer_.preceding_line_count += line_count;
  return block;
}

}  // namespace hivegraph::bulk
