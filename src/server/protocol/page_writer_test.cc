#include "server/protocol/page_writer.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "server/protocol/neighbor_formatter.h"

namespace hivegraph::server {
namespace {

// The first neighbor becomes the newest link.
std::vector<char> encode_links(const std::vector<uint64_t>& neighbors) {
  std::vector<char> bytes(neighbors.size() * graph::link_size_bytes);
  char* output = bytes.data();
  for (size_t index = neighbors.size(); index-- > 0;) {
    output = graph::store_link(output, {1000 - index, graph::VertexId{neighbors[index]}});
  }
  return bytes;
}

// The low bits of each neighbor are the time of the link at the opposite index.
void check_link_formatters(const std::vector<uint64_t>& neighbors) {
  std::vector<char> links(neighbors.size() * graph::link_size_bytes);
  std::string expected;
  for (size_t index = 0; index < neighbors.size(); ++index) {
    const uint64_t id = neighbors[index];
    const uint64_t time_ms = neighbors[neighbors.size() - 1 - index] & graph::max_time_ms;
    graph::store_link(&links[index * graph::link_size_bytes], {time_ms, graph::VertexId{id}});
    expected.insert(
        0, fmt::format("*2\r\n${}\r\n{}\r\n:{}\r\n", std::to_string(id).size(), id, time_ms));
  }
  expected.insert(0, fmt::format("*{}\r\n", neighbors.size()));
  for (const auto format : {store_link_array, store_link_array_portably}) {
    std::vector<char> output(get_max_link_array_size(neighbors.size()));
    char* end = format(output.data(), graph::LinkSpan({links.data(), links.size()}));
    ASSERT_EQ(std::string(output.data(), end), expected);
  }
}

void check_formatters(const std::vector<uint64_t>& neighbors) {
  check_link_formatters(neighbors);
  std::string expected = fmt::format("*{}\r\n", neighbors.size());
  for (const uint64_t id : neighbors) {
    expected += fmt::format("${}\r\n{}\r\n", std::to_string(id).size(), id);
  }
  const std::vector<char> links = encode_links(neighbors);
  for (const auto format : {store_neighbor_array, store_neighbor_array_portably}) {
    std::vector<char> output(get_max_neighbor_array_size(neighbors.size()));
    char* end = format(output.data(), graph::LinkSpan({links.data(), links.size()}));
    ASSERT_EQ(std::string(output.data(), end), expected);
  }
}

std::string format_page(PageFormat format) {
  const std::vector<char> links = encode_links({7, 42});
  const std::string_view properties[] = {"new", ""};
  ByteBuffer output;
  ReplyWriter writer(output, ProtocolVersion::Resp2);
  write_page_links(writer, {graph::LinkSpan({links.data(), links.size()}), properties}, format);
  return std::string(output.view());
}

TEST(NeighborFormatterTest, FormatsValuesAroundMultiplesOfPowersOfTen) {
  std::mt19937_64 random(1);
  uint64_t power = 1;
  for (int exponent = 0; exponent < 20; ++exponent, power *= 10) {
    check_formatters({power - 1, power, power + 1, UINT64_MAX, UINT64_MAX - power});
    for (int iteration = 0; iteration < 1000; ++iteration) {
      const uint64_t multiple = (random() >> (iteration % 8)) / power * power;
      check_formatters({multiple - 1, multiple, multiple + 1});
    }
  }
}

TEST(NeighborFormatterTest, FormatsPagesOfEverySize) {
  std::mt19937_64 random(2);
  for (size_t size = 0; size < 300; ++size) {
    std::vector<uint64_t> neighbors(size, UINT64_MAX);
    check_formatters(neighbors);
    for (uint64_t& neighbor : neighbors) neighbor = random() >> (random() % 64);
    check_formatters(neighbors);
  }
}

TEST(PageWriterTest, WritesEachFormat) {
  EXPECT_EQ(format_page({}), "*2\r\n$1\r\n7\r\n$2\r\n42\r\n");
  EXPECT_EQ(format_page({.with_times = true, .with_properties = true}),
            "*2\r\n*3\r\n$1\r\n7\r\n:1000\r\n$3\r\nnew\r\n*3\r\n$2\r\n42\r\n:999\r\n$0\r\n\r\n");
  const std::array<uint64_t, 4> packed = {7, 1000, 42, 999};
  EXPECT_EQ(format_page({.with_times = true, .is_packed = true}),
            fmt::format("$32\r\n{}\r\n", view_bytes(packed)));
}

}  // namespace
}  // namespace hivegraph::server
