// The stored format of a record of the shared log, which is a sequence of LogRecords.
//
// Version 1 encodes them with base/codec.h, and so starts with a nonzero 32-bit length. Version 2
// starts with 32 zero bits and uses variable-length integers, which saves 85 bytes for each entry.
#pragma once

#include <absl/functional/function_ref.h>

#include "kv/replica/records.h"

namespace hivegraph::kv {

// `output` must be empty or hold only earlier results of this function.
void append_log_record(ByteBuffer& output, const LogRecord& record);

// Returns the first error of `visit`, or Internal if `bytes` is malformed.
absl::Status visit_log_records(std::string_view bytes,
                               absl::FunctionRef<absl::Status(LogRecord)> visit);

}  // namespace hivegraph::kv
