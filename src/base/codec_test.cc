#include "base/codec.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "base/key_range.h"
#include "base/types.h"

namespace hivegraph {
namespace {

struct OldRecord {
  NodeId node{};
};

struct NewRecord {
  NodeId node{};
  int32_t count = 7;
  ClusterTime time;
  std::optional<KeyRange> range;
  std::map<std::string, std::vector<double>> series;

  bool operator==(const NewRecord&) const = default;
};

NewRecord make_record() {
  return {NodeId{3}, -1, ClusterTime(5s), KeyRange{"a", "b"}, {{"rate", {1.5, 2.5}}}};
}

TEST(CodecTest, RoundTripsNestedStruct) {
  EXPECT_EQ(decode_trusted<NewRecord>(encode(make_record())), make_record());
}

TEST(CodecTest, KeepsDefaultsOfMissingTrailingFields) {
  EXPECT_EQ(decode_trusted<NewRecord>(encode(OldRecord{NodeId{3}})), NewRecord{.node = NodeId{3}});
}

TEST(CodecTest, IgnoresUnknownTrailingFields) {
  EXPECT_EQ(fmt::format("{}", decode_trusted<OldRecord>(encode(make_record())).node), "3");
}

TEST(CodecTest, RejectsEveryTruncation) {
  const std::string bytes = encode(make_record());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode<NewRecord>(bytes.substr(0, size)).ok()) << "size=" << size;
  }
}

}  // namespace
}  // namespace hivegraph
