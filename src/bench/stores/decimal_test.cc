#include "bench/stores/decimal.h"

#include <gtest/gtest.h>

#include <string>

namespace hivegraph::bench {
namespace {

TEST(DecimalTest, ParsesEveryLength) {
  for (uint64_t value = UINT64_MAX; value > 0; value /= 3) {
    EXPECT_EQ(parse_decimal(std::to_string(value)), value);
  }
}

TEST(DecimalTest, RejectsOtherText) {
  for (const char* text :
       {"", "-1", "1234567:9", "/2345678", "12345678x", "18446744073709551616"}) {
    EXPECT_EQ(parse_decimal(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace hivegraph::bench
