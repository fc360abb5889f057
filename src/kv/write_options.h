#pragma once

#include <string_view>

#include "kv/write_deadline.h"

namespace hivegraph::kv {

inline constexpr size_t max_origin_size_bytes = 32;

// What every write of a client has. The call that receives it copies the origin.
struct WriteOptions {
  // NOLINTBEGIN(google-explicit-constructor): only the deadline is required.
  WriteOptions(MonotonicTime time) : deadline(time) {}
  WriteOptions(WriteDeadline write_deadline = {}, std::string_view writer_name = {})
      : deadline(write_deadline), origin(writer_name.substr(0, max_origin_size_bytes)) {}
  // NOLINTEND(google-explicit-constructor)

  WriteDeadline deadline;
  std::string_view origin;                // Names the writer in the change stream.
  const void* callback_object = nullptr;  // Prefetched before the callback of an edge write runs.
};

}  // namespace hivegraph::kv
