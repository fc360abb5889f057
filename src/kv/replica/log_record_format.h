// The stored format of a record of the shared log, which is a sequence of LogRecords.
//
// It starts with 32 zero bits, unlike the earlier formats that legacy/ reads, and uses
// variable-length integers.
#pragma once

#include <absl/functional/function_ref.h>

#include "kv/replica/records.h"
#include "raft/log.h"

namespace hivegraph::kv {

// `output` must be empty or hold only earlier results of this function.
// Unless `log_entries` is empty, it replaces `record.entries`.
void append_log_record(ByteBuffer& output, const LogRecord& record,
                       raft::EntryRange log_entries = {});

// Returns the first error of `visit`, or Internal if `bytes` is malformed.
absl::Status visit_log_records(std::string_view bytes,
                               absl::FunctionRef<absl::Status(LogRecord)> visit);

}  // namespace hivegraph::kv
