#include "kv/routing/protocol.h"

#include <gtest/gtest.h>

namespace hivegraph::kv {
namespace {

TEST(ProtocolTest, ParsedRequestHasProxyCountKeyAndPayload) {
  ByteBuffer message;
  message.append_value(RequestHeader{.key_size_bytes = 3, .proxy_count = 2});
  message.append("keypayload");
  const ReceivedRequest received = parse_request({}, message.view(), {});
  EXPECT_EQ(received.proxy_count, 2);
  EXPECT_EQ(received.request.key, "key");
  EXPECT_EQ(received.request.payload, "payload");
}

}  // namespace
}  // namespace hivegraph::kv
