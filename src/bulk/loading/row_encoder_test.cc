#include "bulk/loading/row_encoder.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <tuple>

#include "graph/bulk/row_batch.h"

namespace hivegraph::bulk {
namespace {

using graph::RowKind;
// The hash of the vertex, the kind, the complements of the time and the neighbor, and the value.
using Row = std::tuple<uint64_t, RowKind, uint64_t, uint64_t, std::string>;

constexpr uint64_t default_time_ms = 777;

std::vector<Row> decode_rows(std::string_view bytes) {
  std::vector<Row> rows;
  for (ByteReader reader(bytes); !reader.empty();) {
    const auto hash = reader.read_value<uint64_t>();
    const auto kind = reader.read_value<RowKind>();
    for (int count = reader.read_value<uint8_t>(); count > 0; --count) {
      const graph::Link link = graph::load_suffix(reader.read_bytes(graph::link_size_bytes).data());
      rows.emplace_back(hash, kind, ~link.time_ms, ~format_as(link.neighbor),
                        graph::has_row_value(kind) ? reader.read_string() : "");
    }
  }
  return rows;
}

// Has a hub in each direction, an edge with many records, and many other duplicates.
TimedEdge generate_edge(std::mt19937_64& random) {
  const uint64_t shape = random() % 8;
  TimedEdge edge{random() % 300, UINT64_MAX - (random() % 300), random() % 3};
  if (shape == 0) edge = {1, random() % 30'000, random() % 1000};
  if (shape == 1) edge = {random(), 2, graph::max_time_ms - (random() % 1000)};
  if (shape == 2) edge.source = edge.target = 3;
  if (shape == 3) edge.time_ms = unspecified_time;
  return edge;
}

class RowEncoderTest
    : public testing::TestWithParam<std::tuple<RepeatedEdges, bool /*fits_memory*/>> {};

TEST_P(RowEncoderTest, EncodesBothDirectionsOfTheVersionThatSequentialAddsKeep) {
  const auto [repeated_edges, fits_memory] = GetParam();
  SpillFile file(fits_memory ? 100 * mebibyte : 200'000);
  RowEncoder encoder(file, {.repeated_edges = repeated_edges,
                            .thread_count = 3,
                            .sort_size_bytes = fits_memory ? 100 * mebibyte : 20'000,
                            .max_sample_count = 500});
  std::map<std::pair<uint64_t, uint64_t>, std::pair<uint64_t, std::string>> edges;
  std::mt19937_64 random(1);
  for (size_t index = 0; index < 200'000; ++index) {
    const TimedEdge edge = generate_edge(random);
    std::string properties = random() % 4 == 0 ? std::to_string(index) : "";
    if (index % 10'000 == 0) properties.resize(65'536, 'x');
    encoder.add_record({edge, properties});
    auto& stored = edges.try_emplace({edge.source, edge.target}, edge.time_ms, "").first->second;
    if (!properties.empty() &&
        (repeated_edges == RepeatedEdges::Merge || stored.first == edge.time_ms)) {
      stored.second = properties;
    }
  }
  std::vector<Row> expected_rows;
  for (const auto& [vertices, value] : edges) {
    const auto [source, target] = vertices;
    const uint64_t time_ms = value.first == unspecified_time ? default_time_ms : value.first;
    expected_rows.emplace_back(mix_bits(source), RowKind::Forward, ~time_ms, ~target, "");
    expected_rows.emplace_back(mix_bits(target), RowKind::Reverse, ~time_ms, ~source, "");
    if (value.second.empty()) continue;
    expected_rows.emplace_back(mix_bits(source), RowKind::Properties, ~time_ms, ~target,
                               value.second);
  }

  EncodedEdges result = encoder.encode_rows(default_time_ms);
  std::vector<Row> rows;
  for (StoredBatch& batch : result.batches) {
    const std::string bytes = batch.take_rows(file);
    EXPECT_LE(bytes.size(), graph::max_row_batch_size_bytes);
    std::vector<Row> batch_rows = decode_rows(bytes);
    EXPECT_EQ(batch.first_vertex_hash, std::get<0>(batch_rows.front()));
    rows.insert(rows.end(), batch_rows.begin(), batch_rows.end());
    std::erase_if(batch_rows,
                  [](const Row& row) { return std::get<1>(row) == RowKind::Properties; });
    EXPECT_EQ(batch.link_count, batch_rows.size());
    EXPECT_TRUE(!fits_memory || std::ranges::is_sorted(batch_rows));
  }
  std::ranges::sort(rows);
  std::ranges::sort(expected_rows);
  EXPECT_TRUE(rows == expected_rows);
  EXPECT_EQ(result.edge_count, edges.size());
  EXPECT_NEAR(result.sample.size() * result.sample_interval, edges.size(),
              3 * result.sample_interval);
}

INSTANTIATE_TEST_SUITE_P(AllModes, RowEncoderTest,
                         testing::Combine(testing::Values(RepeatedEdges::Merge,
                                                          RepeatedEdges::KeepFirstVersion),
                                          testing::Bool()));

}  // namespace
}  // namespace hivegraph::bulk
