// Reports the file reads that a device has failed, whichever layer issued them. Thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace hivegraph {

struct FailedRead {
  std::string path;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

// Replaces the handler of this process. It runs on the reading thread, for one read at a time, and
// must not read a file itself.
void set_read_failure_handler(std::function<void(const FailedRead&)> handler);

// Calls the handler if errno, which it preserves, can stem from a bad sector.
void report_read_failure(const FailedRead& read);

}  // namespace hivegraph
