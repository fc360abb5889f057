#include "server/protocol/arguments.h"

#include <gmock/gmock.h>

#include <random>

namespace hivegraph::server {
namespace {

TEST(ParseDecimalTest, AcceptsValuesOfEveryLength) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    const uint64_t expected = iteration == 0 ? UINT64_MAX : random() >> (iteration % 64);
    uint64_t actual = 0;
    ASSERT_TRUE(parse_decimal(std::to_string(expected), actual));
    ASSERT_EQ(actual, expected);
  }
}

TEST(ParseDecimalTest, RejectsOverflowAndEveryOtherByte) {
  uint64_t value = 0;
  for (const char* text : {"", "18446744073709551616", "100000000000000000000000"}) {
    EXPECT_FALSE(parse_decimal(text, value)) << text;
  }
  for (size_t index = 0; index < 19; ++index) {
    for (int byte = 0; byte < 256; ++byte) {
      std::string text(19, '1');
      text[index] = static_cast<char>(byte);
      ASSERT_EQ(parse_decimal(text, value), byte >= '0' && byte <= '9') << quote_argument(text);
    }
  }
}

TEST(ArgumentReaderTest, KeepsTheFirstError) {
  const std::string_view arguments[] = {"limit", "0\r\n", "x"};
  ArgumentReader reader(arguments);
  EXPECT_FALSE(reader.consume_keyword("LIMITS"));
  EXPECT_TRUE(reader.consume_keyword("LIMIT"));
  reader.read_integer("LIMIT", 1, 10);
  reader.read_integer("count");
  EXPECT_TRUE(reader.empty());
  EXPECT_EQ(reader.get_status().message(), R"(LIMIT must be an integer in [1, 10], got '0\r\n')");
}

}  // namespace
}  // namespace hivegraph::server
