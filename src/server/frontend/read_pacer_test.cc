#include "server/frontend/read_pacer.h"

#include <gtest/gtest.h>

namespace hivegraph::server {
namespace {

Duration get_interval(Duration latency, size_t size_bytes, size_t pending_count) {
  ReadPacer pacer;
  for (int count = 0; count < 100; ++count) pacer.record_replies(latency);
  pacer.record_read(size_bytes, pending_count);
  return std::chrono::round<std::chrono::microseconds>(pacer.get_interval());
}

TEST(ReadPacerTest, PostponesSmallReadsByABoundedShareOfTheLatency) {
  EXPECT_EQ(get_interval(4ms, /*size_bytes=*/100, /*pending_count=*/1), 1ms);
  EXPECT_EQ(get_interval(1s, /*size_bytes=*/100, /*pending_count=*/1), 2ms);
}

TEST(ReadPacerTest, NeverDelaysAClientThatAwaitsItsReplies) {
  EXPECT_EQ(get_interval(4ms, /*size_bytes=*/100, /*pending_count=*/0), 0ms);
}

TEST(ReadPacerTest, DelaysNeitherLargeReadsNorFastConnections) {
  EXPECT_EQ(get_interval(4ms, /*size_bytes=*/4 * kibibyte, /*pending_count=*/1), 0ms);
  EXPECT_EQ(get_interval(500us, /*size_bytes=*/100, /*pending_count=*/1), 0ms);
}

}  // namespace
}  // namespace hivegraph::server
