#include "base/checksum.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <string>

namespace hivegraph {
namespace {

TEST(ChecksumTest, EqualsTheStoredFormAtEverySizeAndAlignment) {
  std::string bytes;
  for (size_t index = 0; index < 5000; ++index) bytes.push_back(static_cast<char>(index * index));
  for (size_t offset = 0; offset <= bytes.size(); ++offset) {
    const std::string_view input = std::string_view(bytes).substr(offset);
    ASSERT_EQ(compute_xxh3_checksum(input), XXH3_64bits(input.data(), input.size())) << offset;
  }
}

}  // namespace
}  // namespace hivegraph
