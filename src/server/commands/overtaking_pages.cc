#include "server/commands/overtaking_pages.h"

#include <bit>
#include <ranges>

#include "server/services.h"

namespace hivegraph::server {
namespace {

struct OvertakingPage {
  void complete_page(const WriteRound& round) {
    const absl::Status status = round.apply_writes(position.earlier_write_count, page_request.list,
                                                   page_request.range.oldest, links);
    if (!status.ok()) return on_done(status);
    graph::Page page;
    if (has_more_links || links.size() > page_request.limit) {
      links.resize(page_request.limit);
      page.remaining_range = {get_predecessor(links.back()), page_request.range.oldest};
    }
    std::string bytes(links.size() * graph::link_size_bytes, '\0');
    char* output = bytes.data();
    for (const graph::Link& link : std::views::reverse(links)) output = store_link(output, link);
    page.reversed_links = graph::LinkSpan(bytes);
    on_done(page);
  }

  OvertakenWrites::Position position;
  graph::PageRequest page_request;
  graph::ResultCallback<graph::Page> on_done;
  std::vector<graph::Link> links;  // Newest first.
  bool has_more_links = false;
};

void complete_write(Request& request, const absl::StatusOr<bool>& has_changed,
                    const WriteResult& result) {
  request.get_overtaken_writes().finish_write(request, result);
  request.make_integer_completion()(has_changed);
}

// The write still holds the claim of its edge, so no later one of its connection has started.
void read_written_edge(Request& request, const graph::EdgeId& edge,
                       const absl::StatusOr<bool>& has_changed) {
  request.get_services().graph.get_edge_time(
      edge, request.get_deadline(),
      [&request, edge, has_changed](const absl::StatusOr<std::optional<uint64_t>>& time_ms) {
        complete_write(request, has_changed,
                       time_ms.ok() ? WriteResult(WrittenEdge{edge, *time_ms}) : time_ms.status());
      });
}

}  // namespace

// Each write removes at most one link, so the spare ones keep the page full. Their count is a power
// of two, so that the reads of a hot list can still be coalesced.
void read_overtaking_page(Request& request, OvertakenWrites::Position position,
                          const graph::PageRequest& page_request,
                          graph::ResultCallback<graph::Page> on_done) {
  graph::PageRequest extended_request = page_request;
  extended_request.limit += std::bit_ceil(position.earlier_write_count);
  auto page = std::make_unique<OvertakingPage>(
      OvertakingPage{std::move(position), page_request, std::move(on_done)});
  request.get_services().graph.read_page(
      extended_request, request.get_deadline(),
      [&request, page = std::move(page)](const absl::StatusOr<graph::Page>& result) mutable {
        if (!result.ok()) return page->on_done(result);
        page->links.reserve(result->size());
        result->reversed_links.append_reversed(page->links);
        page->has_more_links = result->remaining_range.has_value();
        request.release_claims();
        // The round owns the waiting page, so the page must not own the round.
        const std::shared_ptr<WriteRound> round = std::move(page->position.round);
        const size_t write_count = page->position.earlier_write_count;
        round->wait_for_writes(
            write_count, [page = std::move(page), &round = *round] { page->complete_page(round); });
      });
}

graph::ResultCallback<bool> make_write_completion(Request& request, const WrittenEdge& written) {
  if (!request.get_overtaken_writes().is_overtaken(request)) [[likely]] {
    return request.make_integer_completion();
  }
  return [&request, written](const absl::StatusOr<bool>& has_changed) {
    // An add that changes nothing leaves an earlier time, which its reply does not give.
    if (has_changed.ok() ? !*has_changed && written.time_ms
                         : absl::IsUnknown(has_changed.status())) {
      return read_written_edge(request, written.edge, has_changed);
    }
    complete_write(request, has_changed, has_changed.ok() ? std::optional(written) : std::nullopt);
  };
}

}  // namespace hivegraph::server
