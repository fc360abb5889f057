#include "base/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <utility>

namespace hivegraph {
namespace {

constexpr std::string_view erase_line = "\r\x1b[K";

bool is_terminal() { return isatty(STDERR_FILENO) != 0; }

}  // namespace

ProgressReporter::ProgressReporter(std::string label, std::string unit, uint64_t total_count)
    : label_(std::move(label)),
      unit_(std::move(unit)),
      total_count_(total_count),
      thread_([this](const std::stop_token& stop_token) { print_until_stopped(stop_token); }) {}

double ProgressReporter::get_elapsed_seconds() const {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count();
}

std::string ProgressReporter::format_line() const {
  const uint64_t count = get_count();
  const double seconds = get_elapsed_seconds();
  const std::string amount = total_count_ == 0
                                 ? fmt::format("{} {}", count, unit_)
                                 : fmt::format("{} of {} {} ({}%)", count, total_count_, unit_,
                                               100 * count / total_count_);
  return fmt::format("{}: {}, {:.0f}/s, {:.0f} s", label_, amount,
                     static_cast<double>(count) / seconds, seconds);
}

void ProgressReporter::print_until_stopped(const std::stop_token& stop_token) const {
  const std::chrono::milliseconds interval(is_terminal() ? 250 : 5000);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any timer;
  while (!timer.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); })) {
    if (is_terminal()) {
      fmt::print(stderr, "{}{}", erase_line, format_line());
    } else {
      print_message(format_line());
    }
  }
  if (is_terminal()) fmt::print(stderr, "{}", erase_line);
}

void print_message(std::string_view message) {
  fmt::print(stderr, "{}{}\n", is_terminal() ? erase_line : "", message);
}

}  // namespace hivegraph
