#include "base/address.h"

namespace hivegraph {

absl::StatusOr<HostAndPort> parse_address(const std::string& address) {
  if (const auto result = split_address(address)) return *result;
  return absl::InvalidArgumentError(
      fmt::format("address must be HOST:PORT with PORT in [0, 65535], got '{}'", address));
}

}  // namespace hivegraph
