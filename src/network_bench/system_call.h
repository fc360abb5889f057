#pragma once

#include <cerrno>
#include <system_error>

namespace hivegraph::bench {

// Returns `result`, or throws errno if it is negative.
auto check_system_call(auto result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

}  // namespace hivegraph::bench
