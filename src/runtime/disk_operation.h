#pragma once

#include <cstdint>

namespace hivegraph {

// Marks one read, write or sync of the operating system as pending for its lifetime. Thread-safe.
class DiskOperation {
 public:
  DiskOperation();
  DiskOperation(const DiskOperation&) = delete;
  ~DiskOperation();

  // Returns a number that rises with each call, except while an operation of this process is
  // pending that began before the last rise.
  static uint64_t poll_progress();

 private:
  const uint64_t epoch_;
};

}  // namespace hivegraph
