#include "raft/payload.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace hivegraph::raft {
namespace {

constexpr size_t tested_sizes[] = {0, 1, Payload::min_shared_size_bytes - 1,
                                   Payload::min_shared_size_bytes};

TEST(PayloadTest, CopyOutlivesOriginalAndSharesOnlyLargePayloads) {
  for (const size_t size_bytes : tested_sizes) {
    const std::string head(size_bytes / 2, 'h');
    const std::string tail(size_bytes - head.size(), 't');
    Payload original(head, tail);
    const Payload copy = original;
    EXPECT_EQ(copy.data() == original.data(), size_bytes >= Payload::min_shared_size_bytes);
    original = Payload(std::string(size_bytes, 'x'));
    EXPECT_EQ(std::string_view(copy), head + tail);
  }
}

TEST(PayloadTest, HasStoredFormatOfSharedString) {
  for (const size_t size_bytes : tested_sizes) {
    const auto bytes = std::make_shared<const std::string>(size_bytes, 'x');
    const std::optional payload = Payload(*bytes);
    EXPECT_EQ(encode(payload), encode(bytes));
    EXPECT_TRUE(decode_trusted<std::optional<Payload>>(encode(bytes)) == payload);
  }
}

}  // namespace
}  // namespace hivegraph::raft
