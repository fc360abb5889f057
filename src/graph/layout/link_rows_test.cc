#include "graph/layout/link_rows.h"

#include <gtest/gtest.h>

namespace hivegraph::graph {
namespace {

TEST(LinkRowsTest, ConvertsAnyNumberOfLinksToSuffixesAndBack) {
  std::string links;
  std::string suffixes;
  for (uint64_t link_count = 0; link_count <= 40; ++link_count) {
    for (const auto& [source, expected] : {std::pair(links, suffixes), {suffixes, links}}) {
      std::string output(source.size() + 2, '#');
      EXPECT_EQ(store_reversed_complement(&output[1], source), &output.back());
      EXPECT_EQ(output, "#" + expected + "#") << "link_count=" << link_count;
    }
    const Link link{mix_bits(link_count + 100) >> 16, VertexId{mix_bits(link_count + 1)}};
    LinkSuffix bytes;
    store_link(bytes.data(), link);
    links.append(view_bytes(bytes));
    store_suffix(bytes.data(), link);
    suffixes.insert(0, view_bytes(bytes));
  }
}

}  // namespace
}  // namespace hivegraph::graph
