#include "base/status.h"

#include <cstdlib>

#include "base/logging.h"

namespace hivegraph {

void abort_with_message(const char* file, int line, fmt::string_view format,
                        fmt::format_args arguments) {
  log_error("{}:{}: check failed: {}", file, line, fmt::vformat(format, arguments));
  std::abort();
}

}  // namespace hivegraph
