// The wire format that follows the handshake: checksummed frames, each a batch of messages.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "rpc/transport.h"

namespace hivegraph::rpc {

// The state of the sender when it completed a frame.
struct SenderStamp {
  ClusterTime cluster_time;
  ClusterId cluster_id = 0;
  uint64_t log_position = 0;  // Covers every acknowledgment in the frame.
};

// Lets a node measure the round trip of a link with its own clock. Zero means absent.
struct LinkTimestamps {
  uint32_t send_time_us = 0;
  // The `send_time_us` of the last frame in the other direction, plus the time since its arrival.
  uint32_t echo_time_us = 0;
};

struct FrameHeader {
  uint64_t checksum = 0;  // XXH3 of the rest of the frame.
  uint32_t body_size_bytes = 0;
  // Lets a receiver reject a damaged size without waiting for that many bytes.
  uint32_t body_size_complement = 0;
  SenderStamp stamp;
  LinkTimestamps timestamps;
};

enum class MessageKind : uint8_t {
  OneWay,
  Request,
  Response,
  Refusal,     // The receiver dropped a one-way message that needs a shared cluster ID.
  Aggregated,  // One-way, on the link of a sibling. The payload starts with the sender's lane.
};

struct MessageHeader {
  uint32_t size_bytes = 0;
  MessageType type{};
  MessageKind kind{};
  Lane lane{};  // Of the destination.
};

struct Message {
  MessageHeader header;
  std::string_view payload;
};

// A frame takes no further message from this size on, so that it stays in the processor's cache
// between its checksum and its dispatch.
inline constexpr size_t target_frame_size_bytes = 64 * kibibyte;
inline constexpr size_t max_frame_body_size_bytes =
    max_message_size_bytes + 2 * target_frame_size_bytes;

struct Frame {
  SenderStamp stamp;
  LinkTimestamps timestamps;
  std::string_view body;
};

struct FrameParseResult {
  std::optional<Frame> frame;  // Empty if the input is incomplete.
  size_t size_bytes = 0;       // Consumed, or else needed before the next attempt.
};

// Parses the frame at the start of `input`. Returns DataLoss if it is damaged.
absl::StatusOr<FrameParseResult> parse_frame(std::string_view input);

// Reads the next message of a frame's body. The caller checks `body.ok()`.
inline Message read_message(ByteReader& body) {
  const auto header = body.read_value<MessageHeader>();
  return {header, body.read_bytes(header.size_bytes)};
}

// Builds consecutive frames in the buffer that is later written to a socket.
class FrameWriter {
 public:
  size_t get_size() const { return buffer_.size(); }
  // Whether a frame is open and below the target size.
  bool has_room() const { return buffer_.size() < frame_limit_; }
  bool has_open_frame() const { return frame_limit_ != 0; }

  void open_frame() {
    frame_limit_ = buffer_.size() + target_frame_size_bytes;
    buffer_.extend(sizeof(FrameHeader));
  }

  // Returns the payload, which is valid until the next call.
  char* allocate_message(MessageHeader header) {
    return store_value(buffer_.extend(sizeof(header) + header.size_bytes), header);
  }

  void append_bytes(std::string_view bytes) { buffer_.append(bytes); }
  void close_frame(const SenderStamp& stamp, LinkTimestamps timestamps = {});

  // No frame may be open. The caller may take the content.
  ByteBuffer& get_frames() { return buffer_; }
  // Returns the size of the frames within `max_ordinary_message_size_bytes`. None may be open.
  size_t measure_ordinary_frames() const;

 private:
  ByteBuffer buffer_;
  size_t frame_limit_ = 0;
};

}  // namespace hivegraph::rpc
