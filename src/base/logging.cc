#include "base/logging.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <memory>
#include <utility>

namespace hivegraph {
namespace {

thread_local std::function<std::string()> get_log_prefix;

spdlog::logger& get_logger() {
  static spdlog::logger logger("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  return logger;
}

spdlog::level::level_enum convert_level(LogLevel level) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level));
}

}  // namespace

void set_log_level(LogLevel level) { get_logger().set_level(convert_level(level)); }

void set_log_prefix(std::function<std::string()> get_prefix) {
  get_log_prefix = std::move(get_prefix);
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!get_logger().should_log(convert_level(level))) return;
  get_logger().log(convert_level(level), "{}{}", get_log_prefix ? get_log_prefix() : "",
                   fmt::vformat(format, arguments));
}

}  // namespace hivegraph
