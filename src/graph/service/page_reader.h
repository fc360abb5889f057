#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "graph/object_pool.h"
#include "graph/service/fetcher.h"

namespace hivegraph::graph {

// Reads pages of links. A page that one shard fills is passed on without being copied.
//
// Sub-partitions are read at different times, so an edge that is removed and added again can be in
// two of their replies. A page keeps only the link that comes first in its order.
class PageReader {
 public:
  PageReader(Fetcher& fetcher, const kv::RouteTable& routes) : fetcher_(fetcher), routes_(routes) {}

  // Ignores `request.with_properties`.
  void read_page(const PageRequest& request, MonotonicTime deadline, ResultCallback<Page> on_done);

 private:
  // The progress of a page that spans sub-partitions.
  struct Walk {
    std::string links;
    std::optional<Link> next;
    std::vector<Link> part_starts;
  };
  struct alignas(cache_line_size_bytes) Operation {
    ResultCallback<Page> on_done;
    ReadRequest request;
    MonotonicTime deadline;
    bool with_all_links = false;
    std::unique_ptr<Walk> walk;  // Null for most pages.
  };
  static_assert(sizeof(Operation) == 2 * cache_line_size_bytes);

  // The sub-partitions that the last first page of a list visited, in one order. After a purge of
  // the first links, the next one reads them all at once and so still takes one round trip.
  struct SpanHint {
    ListId list;
    std::vector<Link> part_starts;
  };

  SpanHint& get_span_hint(const ReadRequest& request) {
    auto& hints = span_hints_[static_cast<size_t>(request.get_order())];
    return hints[hash_vertex(request.vertex) % hints.size()];
  }
  // Reads the links that `operation` lacks, from `operation.walk->next` on.
  void walk_parts(Operation& operation, std::span<const Link> expected_starts);
  void handle_first_reply(Operation& operation, const ReadReply& reply);
  // Returns whether the page needs more links. `neighbors` is empty until a second reply has links,
  // and then holds those of the page.
  static bool add_links(Operation& operation, const ReadReply& reply,
                        absl::flat_hash_set<VertexId>& neighbors);
  void complete_page(Operation& operation, LinkSpan links, std::optional<Link> next);
  void finish_operation(Operation& operation, const absl::StatusOr<Page>& result);

  Fetcher& fetcher_;
  const kv::RouteTable& routes_;
  ObjectPool<Operation> operations_;
  std::array<std::array<SpanHint, 32>, 2> span_hints_;  // By scan order.
};

}  // namespace hivegraph::graph
