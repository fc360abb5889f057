// Progress output for long-running subcommands. Uses a real thread and clock, so it is not for
// code that runs in the simulator.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <thread>

namespace hivegraph {

// Prints a count and its rate to standard error until it is destroyed: one line that is rewritten
// on a terminal, and otherwise a plain line every 5 s. Thread-safe.
class ProgressReporter {
 public:
  // A line looks like "import: 1200 of 4800 edges (25%), 600/s, 2 s". Zero means an unknown total.
  ProgressReporter(std::string label, std::string unit, uint64_t total_count = 0);

  void add_count(uint64_t count) { count_.fetch_add(count, std::memory_order_relaxed); }
  uint64_t get_count() const { return count_.load(std::memory_order_relaxed); }
  double get_elapsed_seconds() const;

 private:
  std::string format_line() const;
  void print_until_stopped(const std::stop_token& stop_token) const;

  std::string label_;
  std::string unit_;
  uint64_t total_count_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::atomic<uint64_t> count_ = 0;
  std::jthread thread_;
};

// Prints a line to standard error, in place of a progress line that a terminal shows.
void print_message(std::string_view message);

}  // namespace hivegraph
