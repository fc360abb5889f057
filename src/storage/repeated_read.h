#pragma once

#include "base/status.h"

namespace hivegraph::storage {

// Calls `read`, which returns a StatusOr, once more if it returns DataLoss. One wrong read can come
// from memory or a bus, and proves no damage on the disk.
template <typename ReadFunction>
auto repeat_on_data_loss(ReadFunction read) {
  auto result = read();
  if (absl::IsDataLoss(result.status())) return read();
  return result;
}

}  // namespace hivegraph::storage
