#include "server/protocol/reply_writer.h"

#include <charconv>

#include "server/protocol/decimal.h"

namespace hivegraph::server {

void ReplyWriter::write_map_header(size_t pair_count) {
  if (version_ == ProtocolVersion::Resp2) return write_array_header(2 * pair_count);
  write_number('%', pair_count);
}

void ReplyWriter::write_bulk_string(std::string_view bytes) {
  store_bytes(allocate_bulk_string(bytes.size()), bytes);
}

void ReplyWriter::write_bulk_decimal(uint64_t value) {
  const char* end = store_bulk_decimal(output_.extend(max_bulk_decimal_size_bytes), value);
  output_.resize(end - output_.data());
}

char* ReplyWriter::allocate_bulk_string(size_t size_bytes) {
  write_number('$', size_bytes);
  char* content = output_.extend(size_bytes + 2);
  store_line_end(content + size_bytes);
  return content;
}

void ReplyWriter::write_null() {
  output_.append(version_ == ProtocolVersion::Resp2 ? "$-1\r\n" : "_\r\n");
}

void ReplyWriter::write_number(char marker, int64_t value) {
  constexpr size_t max_digit_count = 20;
  char* digits = store_value(output_.extend(max_digit_count + 3), marker);
  const char* end = store_line_end(std::to_chars(digits, digits + max_digit_count, value).ptr);
  output_.resize(end - output_.data());
}

void ReplyWriter::write_line(char marker, std::string_view text) {
  char* content = store_value(output_.extend(text.size() + 3), marker);
  const auto is_line_break = [](char byte) { return byte == '\r' || byte == '\n'; };
  store_line_end(std::ranges::replace_copy_if(text, content, is_line_break, ' ').out);
}

ErrorKind get_error_kind(const absl::Status& status) {
  if (absl::IsUnavailable(status)) return ErrorKind::Unavailable;
  if (absl::IsResourceExhausted(status)) return ErrorKind::Overloaded;
  if (absl::IsOutOfRange(status)) return ErrorKind::Full;
  return absl::IsUnknown(status) ? ErrorKind::Indeterminate : ErrorKind::Invalid;
}

}  // namespace hivegraph::server
