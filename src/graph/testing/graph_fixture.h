#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "graph/read_messages.h"
#include "graph/testing/test_cluster.h"
#include "graph/write_messages.h"

namespace hivegraph::graph {

inline constexpr EdgeType test_type{7};
inline constexpr GraphOptions small_options{.min_indexed_link_count = 4,
                                            .split_link_count = 20,
                                            .max_split_multiple = 1,
                                            .merge_link_count = 8};

inline EdgeId make_edge(uint64_t source, uint64_t target) {
  return {test_type, VertexId{source}, VertexId{target}};
}

inline bool is_step(const kv::ReceivedRequest& request, WriteStep step) {
  return request.kind == kv::RequestKind::Write &&
         load_value<WriteStep>(request.request.payload.data()) == step;
}

// Blocking calls of the service of a random node.
class GraphFixture : public testing::Test, public TestCluster {
 protected:
  template <typename T>
  using PendingResult = std::optional<absl::StatusOr<T>>;
  using StoredEdge = std::optional<std::pair<uint64_t, std::string>>;

  explicit GraphFixture(const GraphOptions& options = small_options) : TestCluster(options) {}

  template <typename T>
  static ResultCallback<T> store_result(PendingResult<T>& result) {
    return [&result](const absl::StatusOr<T>& value) { result.emplace(value); };
  }

  template <typename T>
  absl::StatusOr<T> wait_for_result(const PendingResult<T>& result) {
    wait_until([&] { return result.has_value(); });
    return *result;
  }

  template <typename T>
  absl::StatusOr<T> call_service(auto method, const auto&... arguments) {
    PendingResult<T> result;
    (draw_service().*method)(arguments..., get_deadline(), store_result(result));
    return wait_for_result(result);
  }

  // For results that are views: `visit` runs during the callback.
  void visit_result(auto visit, auto method, const auto&... arguments) {
    bool is_done = false;
    (draw_service().*method)(arguments..., get_deadline(), [&](const auto& result) {
      visit(result);
      is_done = true;
    });
    wait_until([&] { return is_done; });
  }

  absl::StatusOr<bool> add_edge(const EdgeId& edge, uint64_t time_ms,
                                std::optional<std::string_view> properties = {}) {
    return call_service<bool>(&GraphService::add_edge, edge, time_ms, properties);
  }
  absl::StatusOr<bool> remove_edge(const EdgeId& edge) {
    return call_service<bool>(&GraphService::remove_edge, edge);
  }
  uint64_t get_degree(const ListId& list) {
    return call_service<uint64_t>(&GraphService::get_degree, list).value();
  }

  StoredEdge get_edge(const EdgeId& edge) {
    StoredEdge stored;
    const auto copy_edge = [&](const auto& result) {
      if (const auto& value = result.value()) stored.emplace(value->time_ms, value->properties);
    };
    visit_result(copy_edge, &GraphService::get_edge, edge, kv::unlimited_credit);
    return stored;
  }

  std::vector<Link> scan_list(const ListId& list, uint32_t limit = 7,
                              std::optional<LinkRange> range = LinkRange{},
                              ScanOrder order = ScanOrder::Descending) {
    std::vector<Link> links;
    const auto append_page = [&](const absl::StatusOr<Page>& page) {
      range = page.value().remaining_range;
      EXPECT_TRUE(page->size() == limit || !range) << "only the last page may be short";
      for (size_t index = 0; index < page->size(); ++index) links.push_back(page->get_link(index));
    };
    while (range) {
      visit_result(append_page, &GraphService::read_page,
                   PageRequest{.list = list, .range = *range, .limit = limit, .order = order});
    }
    return links;
  }

  // Deletes the rows of `section`, as a lost write does, and returns them.
  Rows erase_section(const Section& section) {
    Rows erased;
    for (auto row = packed_rows.lower_bound(section.get_start_key());
         row != packed_rows.end() && row->first.starts_with(section.get_start_key());) {
      erased.insert(packed_rows.extract(row++));
    }
    return erased;
  }

  // Checks the index entry and both lists of `edge`, which must hold no other edge.
  void expect_edge_time(const EdgeId& edge, std::optional<uint64_t> time_ms) {
    const StoredEdge stored = get_edge(edge);
    EXPECT_EQ(stored ? std::optional(stored->first) : std::nullopt, time_ms);
    for (const auto& [list, neighbor] : {std::pair(edge.get_forward_list(), edge.target),
                                         std::pair(edge.get_reverse_list(), edge.source)}) {
      const std::vector<Link> expected(time_ms ? 1 : 0, {time_ms.value_or(0), neighbor});
      EXPECT_EQ(scan_list(list), expected);
      EXPECT_EQ(get_degree(list), expected.size());
    }
  }
};

}  // namespace hivegraph::graph
