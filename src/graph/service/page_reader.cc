#include "graph/service/page_reader.h"

#include "graph/service/list_walker.h"

namespace hivegraph::graph {

void PageReader::read_page(const PageRequest& request, MonotonicTime deadline,
                           ResultCallback<Page> on_done) {
  Operation& operation = *operations_.acquire();
  operation.request = ReadRequest::for_page(request);
  operation.deadline = deadline;
  operation.with_all_links = request.with_all_links;
  operation.on_done = std::move(on_done);
  const SpanHint& hint = get_span_hint(operation.request);
  if (hint.list == request.list && hint.part_starts.size() > 1 &&
      operation.request.starts_at_list_end()) {
    operation.walk = std::make_unique<Walk>(Walk{.next = operation.request.get_start()});
    walk_parts(operation, hint.part_starts);
    return;
  }
  fetcher_.fetch(operation.request, deadline,
                 [this, &operation](const absl::StatusOr<std::string_view>& reply) {
                   if (reply.ok()) {
                     handle_first_reply(operation, ReadReply(*reply));
                   } else {
                     finish_operation(operation, reply.status());
                   }
                 },
                 {&operation, request.callback_object});
}

void PageReader::handle_first_reply(Operation& operation, const ReadReply& reply) {
  const LinkSpan links(reply.body);
  if (!reply.next || links.size() == operation.request.limit) {
    complete_page(operation, links, reply.next);
    return;
  }
  operation.walk = std::make_unique<Walk>(
      Walk{std::string(reply.body), reply.next, {operation.request.get_start()}});
  walk_parts(operation, {});
}

void PageReader::walk_parts(Operation& operation, std::span<const Link> expected_starts) {
  ReadRequest rest = operation.request;
  rest.range = rest.range.get_remainder(*operation.walk->next, rest.get_order());
  rest.limit -= LinkSpan(operation.walk->links).size();
  walk_list(
      fetcher_, routes_,
      {.request = rest,
       .deadline = operation.deadline,
       .visit_reply =
           [&operation, neighbors = absl::flat_hash_set<VertexId>()](
               const ReadReply& part) mutable { return add_links(operation, part, neighbors); },
       .on_done =
           [this, &operation](const absl::Status& status) {
             if (status.ok()) {
               if (const ReadRequest& request = operation.request; request.starts_at_list_end()) {
                 get_span_hint(request) = {request.get_list(), operation.walk->part_starts};
               }
               complete_page(operation, LinkSpan(operation.walk->links), operation.walk->next);
             } else {
               finish_operation(operation, status);
             }
           },
       .expected_starts = expected_starts});
}

bool PageReader::add_links(Operation& operation, const ReadReply& reply,
                           absl::flat_hash_set<VertexId>& neighbors) {
  const LinkSpan earlier_links(operation.walk->links);
  const size_t missing_count = operation.request.limit - earlier_links.size();
  LinkSpan links(reply.body);
  std::string distinct_links;
  if (!earlier_links.empty() && !links.empty() && !operation.with_all_links) {
    if (neighbors.empty()) {
      neighbors.reserve(earlier_links.size() + links.size());
      for (size_t index = 0; index < earlier_links.size(); ++index) {
        neighbors.insert(earlier_links[index].neighbor);
      }
    }
    distinct_links.reserve(reply.body.size());
    for (size_t index = 0; index < links.size(); ++index) {
      if (!neighbors.insert(links[index].neighbor).second) continue;
      distinct_links += links.slice(index, index + 1).get_bytes();
    }
    links = LinkSpan(distinct_links);
  }
  operation.walk->part_starts.push_back(*operation.walk->next);
  operation.walk->next = reply.next;
  if (links.size() > missing_count) {
    links = links.slice(links.size() - missing_count, links.size());
    operation.walk->next = get_next_link(links[0], operation.request.get_order());
  }
  operation.walk->links.insert(0, links.get_bytes());
  return links.size() < missing_count;
}

void PageReader::complete_page(Operation& operation, LinkSpan links, std::optional<Link> next) {
  Page page{.reversed_links = links};
  const ReadRequest& request = operation.request;
  // A full page that ends a sub-partition has also covered the positions up to the next one. The
  // next page must read them again, because links can be added there meanwhile.
  if (next && !links.empty()) next = get_next_link(links[0], request.get_order());
  if (next) page.remaining_range = request.range.get_remainder(*next, request.get_order());
  finish_operation(operation, page);
}

void PageReader::finish_operation(Operation& operation, const absl::StatusOr<Page>& result) {
  operation.on_done(result);
  operations_.release(&operation);
}

}  // namespace hivegraph::graph
