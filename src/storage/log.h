#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "runtime/runtime.h"

namespace hivegraph::storage {

// Grows with every record, across restarts too. A sync rounds it up to a whole block, so the
// difference of two positions approximates bytes on disk.
using LogPosition = uint64_t;

struct LogOptions {
  std::string directory;
  size_t segment_size_bytes = 8 * mebibyte;  // A multiple of 4 KiB. Applies to a new log only.
};

using ReplayFunction = absl::FunctionRef<absl::Status(std::string_view record)>;

// The write-ahead log that all reactors of a node share: checksummed, with group commit and
// recycled segments. Thread-safe. A crash keeps a prefix of the records that includes every durable
// one. A failed write or sync stops the node.
class Log {
 public:
  virtual ~Log() = default;

  // Copies `record`, which may exceed a segment. `on_durable` runs on `reactor` after the sync, in
  // the order of that reactor's appends. It may be null.
  virtual void append(Reactor& reactor, std::string_view record, Callback<> on_durable) = 0;

  // The position that follows the last appended record, and the last synced one.
  virtual LogPosition get_end_position() const = 0;
  virtual LogPosition get_durable_position() const = 0;

  // Declares that `reactor` needs no record before `position`. A segment is recycled when no
  // reactor needs a record that it appended there. Recovered records count for every reactor.
  virtual void release(Reactor& reactor, LogPosition position) = 0;

  // Passes `replay` every intact record that the files still hold, released or not. Blocks.
  virtual absl::Status salvage_records(ReplayFunction replay) const = 0;

  // The log ignores the files of a Spool in it.
  virtual const std::string& get_directory() const = 0;
};

// Opens or creates a log and passes each retained record to `replay`, oldest first; released
// records can be among them. Blocks. Returns DataLoss if a durable record is damaged or missing,
// and FailedPrecondition for an unknown format version.
absl::StatusOr<std::unique_ptr<Log>> open_log(Runtime& runtime, const LogOptions& options,
                                              ReplayFunction replay);

}  // namespace hivegraph::storage
