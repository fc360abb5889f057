// Error propagation and invariant checks.
//
// Status codes map to client error prefixes: Unavailable to UNAVAILABLE (not applied),
// ResourceExhausted to OVERLOADED (not applied), Unknown to INDETERMINATE, and the others to ERR.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <string_view>
#include <utility>

namespace hivegraph {

[[noreturn]] void abort_with_message(const char* file, int line, fmt::string_view format,
                                     fmt::format_args arguments);

template <typename... Arguments>
[[noreturn, gnu::cold]] void fail_check(const char* file, int line,
                                        fmt::format_string<const Arguments&...> format,
                                        const Arguments&... arguments) {
  abort_with_message(file, line, format, fmt::make_format_args(arguments...));
}

}  // namespace hivegraph

// Aborts with a formatted message if an invariant is violated. Enabled in every build.
#define HIVEGRAPH_CHECK(condition, ...) \
  ((condition) ? void() : ::hivegraph::fail_check(__FILE__, __LINE__, __VA_ARGS__))

#define HIVEGRAPH_EXIT_IF_ERROR(return_keyword, expression)                   \
  do {                                                                        \
    if (absl::Status returned_status = (expression); !returned_status.ok()) { \
      return_keyword returned_status;                                         \
    }                                                                         \
  } while (false)
#define RETURN_IF_ERROR(...) HIVEGRAPH_EXIT_IF_ERROR(return, (__VA_ARGS__))
#define CO_RETURN_IF_ERROR(...) HIVEGRAPH_EXIT_IF_ERROR(co_return, (__VA_ARGS__))

#define HIVEGRAPH_CONCATENATE_TOKENS(left, right) left##right
#define HIVEGRAPH_CONCATENATE(left, right) HIVEGRAPH_CONCATENATE_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` can be a declaration.
#define ASSIGN_OR_RETURN(target, expression)                          \
  auto HIVEGRAPH_CONCATENATE(result_, __LINE__) = (expression);       \
  RETURN_IF_ERROR(HIVEGRAPH_CONCATENATE(result_, __LINE__).status()); \
  target = *std::move(HIVEGRAPH_CONCATENATE(result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
