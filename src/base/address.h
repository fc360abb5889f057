#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"

namespace hivegraph {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Parses HOST:PORT and removes the brackets of an IPv6 host. Inline because the installed client
// uses it without linking this library.
inline std::optional<HostAndPort> split_address(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index == std::string::npos) return std::nullopt;
  HostAndPort result{.host = address.substr(0, colon_index)};
  if (result.host.starts_with('[') && result.host.ends_with(']')) {
    result.host = result.host.substr(1, result.host.size() - 2);
  }
  const char* end = address.data() + address.size();
  const auto parsed = std::from_chars(address.data() + colon_index + 1, end, result.port);
  if (result.host.empty() || parsed.ec != std::errc() || parsed.ptr != end) return std::nullopt;
  return result;
}

// Like split_address(), but returns InvalidArgument for a malformed address.
absl::StatusOr<HostAndPort> parse_address(const std::string& address);

}  // namespace hivegraph
