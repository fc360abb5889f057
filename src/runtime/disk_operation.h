#pragma once

#include <atomic>
#include <cstdint>

namespace hivegraph {

// Marks an operation as pending for its lifetime. Thread-safe.
class DiskOperation {
 public:
  enum class Kind : uint8_t {
    SystemCall,   // On a file or a directory. It can be background work that delays no request.
    RequestWait,  // Requests wait for storage, which can be merely overloaded.
  };

  explicit DiskOperation(Kind kind = Kind::SystemCall);
  DiskOperation(const DiskOperation&) = delete;
  ~DiskOperation() { --pending_count_; }

  // Returns a number that rises with each call, except while this process has operations of both
  // kinds that have stayed pending since earlier calls.
  static uint64_t poll_progress();

 private:
  std::atomic<uint64_t>& pending_count_;
};

}  // namespace hivegraph
