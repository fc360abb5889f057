#include "graph/service/page_reader.h"

#include "graph/service/list_walker.h"

namespace hivegraph::graph {
namespace {

// After an empty sub-partition, a purge has probably emptied the following ones too.
constexpr size_t width_after_empty_part = 8;

}  // namespace

void PageReader::read_page(const PageRequest& request, MonotonicTime deadline,
                           ResultCallback<Page> on_done) {
  Operation& operation = *operations_.acquire();
  operation.request =
      ReadRequest::for_list(ReadKind::Page, request.list, request.range, request.limit);
  operation.deadline = deadline;
  operation.on_done = std::move(on_done);
  const SpanHint& hint = get_span_hint(request.list);
  if (hint.part_count > 1 && hint.list == request.list && request.range.newest == max_link) {
    walk_parts(operation, max_link, hint.part_count);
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
  operation.links = reply.body;
  operation.part_count = 1;
  walk_parts(operation, *reply.next, links.empty() ? width_after_empty_part : 1);
}

void PageReader::walk_parts(Operation& operation, Link newest, size_t initial_width) {
  ReadRequest rest = operation.request;
  rest.range.newest = newest;
  rest.limit -= LinkSpan(operation.links).size();
  walk_list(
      fetcher_, routes_,
      {.request = rest,
       .deadline = operation.deadline,
       .initial_width = initial_width,
       .visit_reply = [&operation](const ReadReply& part) { return add_links(operation, part); },
       .on_done =
           [this, &operation](const absl::Status& status) {
             if (status.ok()) {
               if (operation.request.range.newest == max_link) {
                 const ListId list = operation.request.get_list();
                 get_span_hint(list) = {list, operation.part_count};
               }
               complete_page(operation, LinkSpan(operation.links), operation.next);
             } else {
               finish_operation(operation, status);
             }
           }});
}

bool PageReader::add_links(Operation& operation, const ReadReply& reply) {
  const size_t missing_count = operation.request.limit - LinkSpan(operation.links).size();
  LinkSpan links(reply.body);
  ++operation.part_count;
  operation.next = reply.next;
  if (links.size() > missing_count) {
    links = links.slice(links.size() - missing_count, links.size());
    operation.next = get_predecessor(links[0]);
  }
  operation.links.insert(0, links.get_bytes());
  return links.size() < missing_count;
}

void PageReader::complete_page(Operation& operation, LinkSpan links, std::optional<Link> next) {
  Page page{.oldest_first_links = links};
  if (next) page.remaining_range = LinkRange{*next, operation.request.range.oldest};
  finish_operation(operation, page);
}

void PageReader::finish_operation(Operation& operation, const absl::StatusOr<Page>& result) {
  operation.on_done(result);
  operations_.release(&operation);
}

}  // namespace hivegraph::graph
