// Diagnostic messages on standard error. Thread-safe. Keeps spdlog out of other translation units.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <string>

namespace hivegraph {

enum class LogLevel : uint8_t { Debug, Info, Warning, Error };

// Discards messages below `level`. The default is Info.
void set_log_level(LogLevel level);

// Prepends the result of `get_prefix` to this thread's messages; null removes the prefix.
void set_log_prefix(std::function<std::string()> get_prefix);

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <LogLevel level>
struct LogFunction {
  template <typename... Arguments>
  void operator()(fmt::format_string<const Arguments&...> format,
                  const Arguments&... arguments) const {
    write_log(level, format, fmt::make_format_args(arguments...));
  }
};

inline constexpr LogFunction<LogLevel::Debug> log_debug;
inline constexpr LogFunction<LogLevel::Info> log_info;
inline constexpr LogFunction<LogLevel::Warning> log_warning;
inline constexpr LogFunction<LogLevel::Error> log_error;

}  // namespace hivegraph
