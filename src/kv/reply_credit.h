// A read whose size depends on stored data carries a credit: the bytes for which its caller has
// reserved memory. A larger result is never sent. The read fails with the credit error instead, and
// the caller repeats it with more. See journal/flow-control.md.
#pragma once

#include <cstdint>

#include "base/status.h"

namespace hivegraph::kv {

inline constexpr size_t unlimited_credit = SIZE_MAX;

inline absl::Status create_credit_error() {
  return absl::FailedPreconditionError("the result exceeds credit_bytes");
}

inline bool is_credit_error(const absl::Status& status) {
  return absl::IsFailedPrecondition(status) && status == create_credit_error();
}

}  // namespace hivegraph::kv
