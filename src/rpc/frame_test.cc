#include "rpc/frame.h"

#include <gtest/gtest.h>

namespace hivegraph::rpc {
namespace {

std::string build_frame(std::string_view payload) {
  FrameWriter writer;
  writer.open_frame();
  store_bytes(writer.allocate_message({.size_bytes = static_cast<uint32_t>(payload.size())}),
              payload);
  writer.close_frame({.cluster_id = 7});
  return std::string(writer.get_frames().view());
}

TEST(FrameTest, ParsesFirstOfSeveralFrames) {
  const std::string input = build_frame("first") + build_frame("second");
  const FrameParseResult result = parse_frame(input).value();
  ASSERT_TRUE(result.frame);
  EXPECT_EQ(result.size_bytes, build_frame("first").size());
  EXPECT_EQ(result.frame->stamp.cluster_id, 7);
  ByteReader body(result.frame->body);
  EXPECT_EQ(read_message(body).payload, "first");
  EXPECT_TRUE(body.ok() && body.empty());
}

TEST(FrameTest, RequestsMoreBytesForEveryPrefix) {
  const std::string frame = build_frame("payload");
  for (size_t size_bytes = 0; size_bytes < frame.size(); ++size_bytes) {
    const FrameParseResult result = parse_frame(frame.substr(0, size_bytes)).value();
    EXPECT_FALSE(result.frame);
    EXPECT_GT(result.size_bytes, size_bytes);
    EXPECT_LE(result.size_bytes, frame.size());
  }
}

TEST(FrameTest, RejectsEveryFlippedBit) {
  const std::string frame = build_frame("payload");
  for (size_t bit_index = 0; bit_index < 8 * frame.size(); ++bit_index) {
    std::string damaged = frame;
    damaged[bit_index / 8] ^= 1 << (bit_index % 8);
    EXPECT_TRUE(absl::IsDataLoss(parse_frame(damaged).status())) << bit_index;
  }
}

TEST(FrameTest, RejectsOversizedFrameFromItsHeader) {
  constexpr uint32_t size_bytes = max_frame_body_size_bytes + 1;
  const FrameHeader header{0, size_bytes, ~size_bytes};
  EXPECT_TRUE(absl::IsDataLoss(parse_frame(view_bytes(header)).status()));
}

}  // namespace
}  // namespace hivegraph::rpc
