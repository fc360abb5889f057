#pragma once

#include <cstdint>
#include <string_view>

#include "base/types.h"

namespace hivegraph {

// Reads files on one reactor, without a thread. Not thread-safe.
class AsyncReader {
 public:
  virtual ~AsyncReader() = default;

  // The file must use direct I/O, and stay open until `on_done` runs or is destroyed. That happens
  // after this returns. Its argument is valid during the call, and empty if the read failed, was
  // short or would have blocked. Consecutive calls for adjacent ranges share one disk read.
  virtual void read_at(int descriptor, uint64_t offset, size_t size_bytes,
                       Callback<std::string_view> on_done) = 0;
};

}  // namespace hivegraph
