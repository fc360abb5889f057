#include "rpc/frame.h"

#include "base/checksum.h"

namespace hivegraph::rpc {
namespace {

uint64_t compute_checksum(std::string_view frame) {
  frame.remove_prefix(sizeof(FrameHeader::checksum));
  return compute_xxh3_checksum(frame);
}

}  // namespace

absl::StatusOr<FrameParseResult> parse_frame(std::string_view input) {
  if (input.size() < sizeof(FrameHeader))
    return FrameParseResult{.size_bytes = sizeof(FrameHeader)};
  const auto header = load_value<FrameHeader>(input.data());
  if (header.body_size_bytes != ~header.body_size_complement ||
      header.body_size_bytes > max_frame_body_size_bytes) {
    return absl::DataLossError(fmt::format("invalid frame size {}", header.body_size_bytes));
  }
  const size_t size_bytes = sizeof(FrameHeader) + header.body_size_bytes;
  if (input.size() < size_bytes) return FrameParseResult{.size_bytes = size_bytes};
  input = input.substr(0, size_bytes);
  if (compute_checksum(input) != header.checksum) {
    return absl::DataLossError(fmt::format("checksum mismatch in a frame of {} bytes", size_bytes));
  }
  return FrameParseResult{Frame{header.stamp, header.timestamps, input.substr(sizeof(FrameHeader))},
                          size_bytes};
}

void FrameWriter::close_frame(const SenderStamp& stamp, LinkTimestamps timestamps) {
  const size_t offset = std::exchange(frame_limit_, 0) - target_frame_size_bytes;
  const auto body_size_bytes = static_cast<uint32_t>(buffer_.size() - offset - sizeof(FrameHeader));
  char* frame = buffer_.data() + offset;
  store_value(frame, FrameHeader{0, body_size_bytes, ~body_size_bytes, stamp, timestamps});
  store_value(frame, compute_checksum(buffer_.view().substr(offset)));
}

size_t FrameWriter::measure_ordinary_frames() const {
  size_t size_bytes = 0;
  for (ByteReader frames(buffer_.view()); !frames.empty();) {
    const size_t body_size_bytes =
        frames.read_bytes(frames.read_value<FrameHeader>().body_size_bytes).size();
    if (body_size_bytes <= max_ordinary_message_size_bytes) {
      size_bytes += sizeof(FrameHeader) + body_size_bytes;
    }
  }
  return size_bytes;
}

}  // namespace hivegraph::rpc
