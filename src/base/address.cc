#include "base/address.h"

#include <charconv>

namespace hivegraph {

absl::StatusOr<HostAndPort> parse_address(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  if (colon_index != std::string::npos) {
    HostAndPort result{.host = address.substr(0, colon_index)};
    if (result.host.starts_with('[') && result.host.ends_with(']')) {
      result.host = result.host.substr(1, result.host.size() - 2);
    }
    const char* end = address.data() + address.size();
    const auto parsed = std::from_chars(address.data() + colon_index + 1, end, result.port);
    if (!result.host.empty() && parsed.ec == std::errc() && parsed.ptr == end) return result;
  }
  return absl::InvalidArgumentError(
      fmt::format("address must be HOST:PORT with PORT in [0, 65535], got '{}'", address));
}

}  // namespace hivegraph
