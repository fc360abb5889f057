#pragma once

#include <atomic>
#include <mutex>

#include "base/status.h"

namespace hivegraph::storage {

// Holds the first failure to read a table that proves no damage. RocksDB can have skipped rows
// because of it, so no later result may be used or stored. Thread-safe.
class ErrorLatch {
 public:
  void set_error(absl::Status error) {
    std::call_once(once_, [&] { error_ = std::move(error); });
    has_error_ = true;
  }

  bool has_error() const { return has_error_; }
  absl::Status get_status() const { return has_error_ ? error_ : absl::OkStatus(); }

 private:
  std::once_flag once_;
  absl::Status error_;
  std::atomic<bool> has_error_ = false;
};

}  // namespace hivegraph::storage
