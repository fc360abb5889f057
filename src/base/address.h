#pragma once

#include <cstdint>
#include <string>

#include "base/status.h"

namespace hivegraph {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Parses HOST:PORT and removes the brackets of an IPv6 host. Returns InvalidArgument otherwise.
absl::StatusOr<HostAndPort> parse_address(const std::string& address);

}  // namespace hivegraph
