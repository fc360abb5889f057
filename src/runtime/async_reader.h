#pragma once

#include <cstdint>
#include <span>

#include "base/types.h"

namespace hivegraph {

// Reads files on one reactor, without a thread. Not thread-safe.
class AsyncReader {
 public:
  virtual ~AsyncReader() = default;

  // The file must use direct I/O, and `offset` and `buffer` need its alignment. `on_done` runs
  // later with the number of bytes read, which is zero if the read failed or would have blocked.
  // The descriptor and the buffer must stay valid until `on_done` runs or is destroyed.
  virtual void read_at(int descriptor, uint64_t offset, std::span<char> buffer,
                       Callback<size_t> on_done) = 0;
};

}  // namespace hivegraph
