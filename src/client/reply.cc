#include "hivegraph/reply.h"

#include <fmt/core.h>

#include <array>
#include <charconv>

namespace hivegraph::client {
namespace {

std::string_view get_type_name(ReplyType type) {
  constexpr std::array names = {"null", "integer", "string", "array", "error"};
  return names.at(static_cast<size_t>(type));
}

void require_type(const Reply& reply, ReplyType expected_type) {
  if (reply.type == expected_type) return;
  reply.throw_if_error();
  throw Error(ErrorCode::Protocol,
              fmt::format("expected a reply of type {}, got {}", get_type_name(expected_type),
                          get_type_name(reply.type)));
}

}  // namespace

ErrorCode parse_error_code(std::string_view error_reply) {
  const std::string_view prefix = error_reply.substr(0, error_reply.find(' '));
  if (prefix == "UNAVAILABLE") return ErrorCode::Unavailable;
  if (prefix == "OVERLOADED") return ErrorCode::Overloaded;
  if (prefix == "FULL") return ErrorCode::Full;
  if (prefix == "EXPIRED") return ErrorCode::Expired;
  if (prefix == "REJECTED") return ErrorCode::Rejected;
  if (prefix == "INDETERMINATE") return ErrorCode::Indeterminate;
  if (prefix == "NOAUTH" || prefix == "WRONGPASS" || prefix == "NOPERM") {
    return ErrorCode::AccessDenied;
  }
  return ErrorCode::InvalidRequest;
}

int64_t Reply::get_integer() const {
  require_type(*this, ReplyType::Integer);
  return integer;
}

uint64_t Reply::get_unsigned() const {
  if (type == ReplyType::Integer && integer >= 0) return static_cast<uint64_t>(integer);
  require_type(*this, ReplyType::String);
  uint64_t value = 0;
  const char* const end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value);
  if (result.ec != std::errc() || result.ptr != end) {
    throw Error(ErrorCode::Protocol, fmt::format("expected an unsigned integer, got '{}'", text));
  }
  return value;
}

const std::string& Reply::get_string() const {
  require_type(*this, ReplyType::String);
  return text;
}

const std::vector<Reply>& Reply::get_array() const {
  require_type(*this, ReplyType::Array);
  return elements;
}

const Reply& Reply::get_element(size_t index) const {
  if (index >= get_array().size()) {
    throw Error(ErrorCode::Protocol, fmt::format("expected at least {} reply elements, got {}",
                                                 index + 1, elements.size()));
  }
  return elements[index];
}

void Reply::throw_if_error() const {
  if (type == ReplyType::Error) throw Error(parse_error_code(text), text);
}

}  // namespace hivegraph::client
