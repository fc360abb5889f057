#include "runtime/read_failure.h"

#include <cerrno>
#include <mutex>

namespace hivegraph {
namespace {

std::mutex handler_mutex;
std::function<void(const FailedRead&)> current_handler;

}  // namespace

void set_read_failure_handler(std::function<void(const FailedRead&)> handler) {
  const std::lock_guard lock(handler_mutex);
  current_handler = std::move(handler);
}

void report_read_failure(const FailedRead& read) {
  const int error_number = errno;
  // Direct I/O passes on the block layer's codes for a medium error and an integrity error.
  if (error_number != EIO && error_number != ENODATA && error_number != EILSEQ) return;
  const std::lock_guard lock(handler_mutex);
  if (current_handler) current_handler(read);
  errno = error_number;
}

}  // namespace hivegraph
