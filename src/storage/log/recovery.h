#pragma once

#include "storage/log.h"
#include "storage/log/frame.h"
#include "storage/log/segment_directory.h"

namespace hivegraph::storage {

struct RecoveredLog {
  LogPosition end_position = 0;
  FrameLocation end_location;  // Where the next frame goes.
  // The files have all numbers from the oldest to the newest.
  uint32_t oldest_segment_number = 0;
  uint32_t first_replayed_segment_number = 0;
  uint32_t newest_segment_number = 0;
};

// Passes every record to `replay`, makes those records durable and erases a torn frame after them.
absl::StatusOr<RecoveredLog> recover_log(const SegmentDirectory& directory, ReplayFunction replay);

// Passes `replay` the records of every intact batch, also of those that follow a damaged frame or a
// missing segment. Changes no file.
absl::Status salvage_log(const SegmentDirectory& directory, ReplayFunction replay);

}  // namespace hivegraph::storage
