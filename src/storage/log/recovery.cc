#include "storage/log/recovery.h"

#include <algorithm>

#include "base/logging.h"

namespace hivegraph::storage {
namespace {

class LogReader {
 public:
  LogReader(const SegmentDirectory& directory, ReplayFunction replay)
      : directory_(directory), replay_(replay), segment_(directory.get_segment_size()) {}

  absl::StatusOr<RecoveredLog> read_log() {
    RETURN_IF_ERROR(find_segments());
    FrameLocation& location = log_.end_location;
    ASSIGN_OR_RETURN(log_.first_replayed_segment_number, find_first_needed_segment());
    for (location = {log_.first_replayed_segment_number};;
         location = {location.segment_number + 1}) {
      // The writer fills a segment only when the next one exists.
      if (location.segment_number > log_.newest_segment_number) {
        return make_missing_error(location.segment_number);
      }
      RETURN_IF_ERROR(replay_segment());
      if (location.offset < segment_.size()) break;
    }
    if (first_required_number_ < log_.oldest_segment_number) {
      return make_missing_error(log_.oldest_segment_number - 1);
    }
    RETURN_IF_ERROR(verify_no_later_frame());

    // Otherwise sectors of the torn frame could later combine with those of its replacement, or a
    // frame that overlapped its sync could follow that replacement.
    static_assert(2 * max_unsynced_size_bytes <= max_frame_size_bytes);
    ASSIGN_OR_RETURN(const auto file, directory_.open_segment(location.segment_number));
    RETURN_IF_ERROR(clear_file_range(
        *file, location.offset, std::min(location.offset + max_frame_size_bytes, segment_.size())));
    for (const uint32_t number : detached_numbers_) {
      log_warning("removing the obsolete log segment {}", directory_.get_segment_path(number));
      RETURN_IF_ERROR(directory_.remove_segment(number));
    }
    return log_;
  }

  absl::Status read_intact_batches() {
    ASSIGN_OR_RETURN(const auto numbers, directory_.list_segments());
    for (const uint32_t number : numbers) {
      const absl::StatusOr<std::string_view> segment = read_segment({number}, segment_.size());
      if (!segment.ok()) {
        log_warning("skipping a log segment: {}", segment.status().ToString());
        batch_.clear();
        continue;
      }
      for (FrameLocation location{number}; location.offset < segment->size();) {
        const DecodedFrame frame = decode_frame(location, *segment, frame_buffer_);
        if (frame.state == FrameState::Complete) {
          RETURN_IF_ERROR(replay_frame(frame));
          location.offset += frame.size_bytes;
        } else {
          batch_.clear();
          location.offset += File::alignment_bytes;
        }
      }
    }
    return absl::OkStatus();
  }

 private:
  absl::Status make_missing_error(uint32_t segment_number) const {
    return absl::DataLossError(
        fmt::format("log segment {} is missing", directory_.get_segment_path(segment_number)));
  }

  absl::Status make_damage_error() const {
    const auto [segment_number, offset] = log_.end_location;
    return absl::DataLossError(fmt::format("log segment {} has a damaged frame at offset {}",
                                           directory_.get_segment_path(segment_number), offset));
  }

  // A copy in several passes keeps segments that were recycled between them. A gap is damage only
  // if the last batch requires a segment in it.
  absl::Status find_segments() {
    ASSIGN_OR_RETURN(detached_numbers_, directory_.list_segments());
    if (detached_numbers_.empty()) return make_missing_error(1);
    log_.newest_segment_number = detached_numbers_.back();
    do {
      log_.oldest_segment_number = detached_numbers_.back();
      detached_numbers_.pop_back();
    } while (!detached_numbers_.empty() &&
             detached_numbers_.back() + 1 == log_.oldest_segment_number);
    return absl::OkStatus();
  }

  // Takes it from the last batch. Released segments can hold anything, and reading them would delay
  // the start.
  absl::StatusOr<uint32_t> find_first_needed_segment() {
    for (uint32_t number = log_.newest_segment_number; number > log_.oldest_segment_number;
         --number) {
      ASSIGN_OR_RETURN(const auto first_block, read_segment({number}, File::alignment_bytes));
      if (!contains_frame_from({number}, first_block)) continue;
      ASSIGN_OR_RETURN(const auto segment, read_segment({number}, segment_.size()));
      uint32_t first_number = 0;
      for (FrameLocation location{number}; location.offset < segment.size();) {
        const DecodedFrame frame = decode_frame(location, segment, frame_buffer_);
        if (frame.state != FrameState::Complete) break;
        if (frame.header.batch_offset + frame.payload.size() == frame.header.batch_size_bytes) {
          first_number = frame.header.first_segment_number;
        }
        location.offset += frame.size_bytes;
      }
      if (first_number != 0) return std::max(first_number, log_.oldest_segment_number);
    }
    return log_.oldest_segment_number;
  }

  // Reads at most `size_bytes` from `start` to the same offset of `segment_`.
  absl::StatusOr<std::string_view> read_segment(FrameLocation start, size_t size_bytes) {
    ASSIGN_OR_RETURN(const auto file, directory_.open_existing_segment(start.segment_number));
    // A killed process can leave a complete frame that a power loss would still take.
    RETURN_IF_ERROR(file->sync());
    const std::span buffer(segment_.data() + start.offset,
                           std::min(size_bytes, segment_.size() - start.offset));
    RETURN_IF_ERROR(file->read_at(start.offset, buffer).status());
    return std::string_view(buffer.data(), buffer.size());
  }

  // Advances the end location to the end of its segment or to the first incomplete frame.
  absl::Status replay_segment() {
    FrameLocation& location = log_.end_location;
    ASSIGN_OR_RETURN(const auto segment, read_segment(location, segment_.size()));
    while (location.offset < segment.size()) {
      DecodedFrame frame = decode_frame(location, segment, frame_buffer_);
      if (frame.state != FrameState::Complete) {
        // One wrong read proves neither damage nor the end of the log.
        RETURN_IF_ERROR(read_segment(location, max_frame_size_bytes).status());
        frame = decode_frame(location, segment, frame_buffer_);
      }
      if (frame.state == FrameState::Incomplete) break;
      if (frame.state == FrameState::Damaged) return make_damage_error();
      RETURN_IF_ERROR(replay_frame(frame));
      location.offset += frame.size_bytes;
    }
    return absl::OkStatus();
  }

  absl::Status replay_frame(const DecodedFrame& frame) {
    // A batch lacks its end if a crash interrupted it, and its start if that was recycled.
    if (frame.header.batch_offset == 0) batch_.clear();
    if (frame.header.batch_offset != batch_.size()) return absl::OkStatus();
    batch_.append(frame.payload);
    if (batch_.size() < frame.header.batch_size_bytes) return absl::OkStatus();

    for (ByteReader records(batch_.view()); !records.empty();) {
      const std::string_view record = records.read_string();
      if (!records.ok()) return absl::InternalError("the log holds a malformed batch");
      RETURN_IF_ERROR(replay_(record));
    }
    log_.end_position = frame.header.end_position;
    first_required_number_ = frame.header.first_segment_number;
    return absl::OkStatus();
  }

  // A later frame proves damage, unless it was written during the sync of the incomplete one. The
  // first frame of a segment never is.
  absl::Status verify_no_later_frame() {
    const auto [end_number, end_offset] = log_.end_location;
    if (contains_frame_from({end_number, end_offset + 1}, {segment_.data(), segment_.size()})) {
      return make_damage_error();
    }
    for (uint32_t number = log_.newest_segment_number; number > end_number; --number) {
      ASSIGN_OR_RETURN(const auto first_block, read_segment({number}, File::alignment_bytes));
      if (contains_frame_from({number, 0}, first_block)) return make_damage_error();
    }
    return absl::OkStatus();
  }

  const SegmentDirectory& directory_;
  ReplayFunction replay_;
  RecoveredLog log_;
  std::vector<uint32_t> detached_numbers_;  // The segments before the last gap.
  uint32_t first_required_number_ = 1;
  AlignedBytes segment_;
  ByteBuffer frame_buffer_;
  ByteBuffer batch_;
};

}  // namespace

absl::StatusOr<RecoveredLog> recover_log(const SegmentDirectory& directory, ReplayFunction replay) {
  return LogReader(directory, replay).read_log();
}

absl::Status salvage_log(const SegmentDirectory& directory, ReplayFunction replay) {
  return LogReader(directory, replay).read_intact_batches();
}

}  // namespace hivegraph::storage
