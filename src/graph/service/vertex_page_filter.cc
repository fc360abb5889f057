#include "graph/service/vertex_page_filter.h"

#include <memory>
#include <utility>

namespace hivegraph::graph {
namespace {

struct PendingPage {
  VertexPage page;
  size_t remaining_read_count;
  ResultCallback<VertexPage> on_done;
  absl::Status status;
};

void erase_list(VertexPage& page, const ListId& list) {
  for (ptrdiff_t index = 0; index < std::ssize(page.vertices); ++index) {
    if (page.vertices[index] != list.vertex) continue;
    if (!page.types.empty()) {
      if (page.types[index] != list.type) continue;
      page.types.erase(page.types.begin() + index);
    }
    page.vertices.erase(page.vertices.begin() + index);
    return;
  }
}

}  // namespace

void remove_empty_lists(PageReader& pages, VertexPage page, MonotonicTime deadline,
                        ResultCallback<VertexPage> on_done) {
  const std::vector<ListId> lists = std::exchange(page.unconfirmed_lists, {});
  if (lists.empty()) return on_done(std::move(page));
  const auto pending =
      std::make_shared<PendingPage>(std::move(page), lists.size(), std::move(on_done));
  for (const ListId& list : lists) {
    pages.read_page({.list = list, .limit = 1}, deadline, [=](const absl::StatusOr<Page>& links) {
      pending->status.Update(links.status());
      if (links.ok() && links->size() == 0) erase_list(pending->page, list);
      if (--pending->remaining_read_count > 0) return;
      if (!pending->status.ok()) return pending->on_done(pending->status);
      pending->on_done(std::move(pending->page));
    });
  }
}

}  // namespace hivegraph::graph
