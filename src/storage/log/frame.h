// The format of a log segment.
//
// A segment is a series of frames, each written and synced once. Frames are padded to whole blocks,
// so no write touches a durable one. Every 512-byte sector has a checksum and names its frame.
// A device writes a sector atomically, so a torn frame has an intact sector from the file's earlier
// use, whereas a damaged frame has a sector with a wrong checksum. Each sector also states how many
// blocks before its frame were not yet durable, so it proves that the earlier frames were.
#pragma once

#include <boost/align/aligned_allocator.hpp>

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"
#include "runtime/file_system.h"

namespace hivegraph::storage {

using AlignedBytes =
    std::vector<char, boost::alignment::aligned_allocator<char, File::alignment_bytes>>;

inline constexpr size_t max_frame_size_bytes = mebibyte;
// The most that may precede a frame, in its segment, without being durable when it is written.
inline constexpr size_t max_unsynced_size_bytes = 31 * File::alignment_bytes;

struct FrameLocation {
  uint32_t segment_number = 0;  // Counts from one.
  uint32_t offset = 0;

  bool operator==(const FrameLocation&) const = default;
};

// The records of one group commit form a batch, which recovery keeps or drops as a whole. A large
// batch spans frames and segments.
struct FrameHeader {
  uint64_t end_position = 0;  // The log position that follows the batch.
  uint64_t batch_size_bytes = 0;
  uint64_t batch_offset = 0;          // Of this frame's payload.
  uint32_t first_segment_number = 0;  // Earlier segments may be missing once the batch is durable.
  uint32_t payload_size_bytes = 0;
};

// The payload that fits into `frame_size_bytes`, a positive multiple of the block size.
size_t get_payload_capacity(size_t frame_size_bytes);

size_t get_frame_size(size_t payload_size_bytes);

// Returns the frame, a prefix of `output`. The `unsynced_size_bytes` before it may not be durable.
std::string_view encode_frame(FrameLocation location, const FrameHeader& header,
                              std::string_view payload, std::span<char> output,
                              size_t unsynced_size_bytes = 0);

enum class FrameState : uint8_t { Complete, Incomplete, Damaged };

struct DecodedFrame {
  FrameState state = FrameState::Incomplete;  // Also the state of a frame that was never written.
  size_t size_bytes = 0;
  FrameHeader header;
  std::string_view payload;
};

// `segment` is the whole file. The payload is stored in `buffer`.
DecodedFrame decode_frame(FrameLocation location, std::string_view segment, ByteBuffer& buffer);

// Returns true if `sectors` includes part of a frame that was written to the segment of `location`
// when everything before `location` was durable.
bool contains_frame_from(FrameLocation location, std::string_view sectors);

}  // namespace hivegraph::storage
