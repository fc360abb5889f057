#include "graph/service/property_page_reader.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <bit>
#include <memory>
#include <string>

#include "graph/service/edge_reader.h"

namespace hivegraph::graph {
namespace {

// With properties of the maximum size, the replies of one round take 8 MiB.
constexpr size_t max_round_link_count = 128;

}  // namespace

class PropertyPageReader::Operation : public std::enable_shared_from_this<Operation> {
 public:
  Operation(PropertyPageReader& reader, const PageRequest& request, MonotonicTime deadline,
            ResultCallback<Page> on_done)
      : reader_(reader), request_(request), deadline_(deadline), on_done_(std::move(on_done)) {}

  void read_page() {
    if (request_.list.direction == Direction::In || request_.order == ScanOrder::Ascending) {
      start_round(request_.range);
      return;
    }
    reader_.fetcher_.fetch(
        ReadRequest::for_list(ReadKind::PropertyPage, request_.list, request_.range,
                              request_.limit),
        deadline_, [self = shared_from_this()](const absl::StatusOr<std::string_view>& reply) {
          if (reply.ok()) {
            self->handle_property_page(ReadReply(*reply));
          } else {
            self->on_done_(reply.status());
          }
        });
  }

 private:
  struct Element {
    Link link;
    bool is_present = false;
    std::string properties;
  };

  void handle_property_page(const ReadReply& reply) {
    ByteReader body(reply.body);
    if (body.empty()) {
      start_round(request_.range);
      return;
    }
    const LinkSpan links(body.read_string());
    absl::InlinedVector<std::string_view, max_round_link_count> properties(links.size());
    for (size_t index = 0; !body.empty(); ++index) properties[index] = body.read_string();
    if (reply.next) remaining_range_ = LinkRange{*reply.next, request_.range.oldest};
    on_done_(Page{links, properties, remaining_range_});
  }

  void start_round(const LinkRange& range) {
    const size_t limit = std::min(request_.limit - elements_.size(), max_round_link_count);
    reader_.pages_.read_page({.list = request_.list,
                              .range = range,
                              .limit = static_cast<uint32_t>(limit),
                              .order = request_.order},
                             deadline_,
                             [self = shared_from_this()](const absl::StatusOr<Page>& page) {
                               if (page.ok()) {
                                 self->read_properties(*page);
                               } else {
                                 self->on_done_(page);
                               }
                             });
  }

  void read_properties(const Page& page) {
    remaining_range_ = page.remaining_range;
    round_.assign(page.size(), {});
    std::vector<VertexId> neighbors(page.size());
    for (size_t index = 0; index < page.size(); ++index) {
      round_[index].link = page.get_link(index);
      neighbors[index] = round_[index].link.neighbor;
    }
    if (neighbors.empty()) {
      finish_round(absl::OkStatus());
      return;
    }
    read_neighbor_edges(
        reader_.fetcher_, reader_.context_.router,
        {ReadKind::GetEdges, request_.list, neighbors, deadline_,
         [this](size_t index, const EdgeValue& edge) { store_properties(round_[index], edge); },
         [self = shared_from_this()](const auto& result) { self->finish_round(result.status()); }});
  }

  static void store_properties(Element& element, const EdgeValue& edge) {
    if (edge.time_ms != element.link.time_ms) return;
    element.is_present = true;
    element.properties = edge.properties;
  }

  void finish_round(const absl::Status& status) {
    if (!status.ok()) {
      on_done_(status);
      return;
    }
    for (const Element& element : std::span(elements_).subspan(earlier_neighbors_.size())) {
      earlier_neighbors_.insert(element.link.neighbor);
    }
    for (Element& element : round_) {
      if (size_bytes_ >= max_page_properties_size_bytes) {
        remaining_range_ = request_.range.get_remainder(element.link, request_.order);
        break;
      }
      if (!element.is_present) continue;
      // An edge of an earlier round can have been removed and added with another time.
      if (earlier_neighbors_.contains(element.link.neighbor)) continue;
      size_bytes_ += element.properties.size();
      elements_.push_back(std::move(element));
    }
    if (remaining_range_ && elements_.size() < request_.limit &&
        size_bytes_ < max_page_properties_size_bytes) {
      start_round(*remaining_range_);
    } else {
      complete_page();
    }
  }

  void complete_page() {
    std::string links(elements_.size() * link_size_bytes, '\0');
    std::vector<std::string_view> properties;
    for (const Element& element : elements_) {
      properties.push_back(element.properties);
      store_link(&links[links.size() - properties.size() * link_size_bytes], element.link);
    }
    on_done_(Page{LinkSpan(links), properties, remaining_range_});
  }

  PropertyPageReader& reader_;
  PageRequest request_;
  MonotonicTime deadline_;
  ResultCallback<Page> on_done_;
  std::vector<Element> elements_;  // In the order of the page.
  size_t size_bytes_ = 0;          // Of their properties.
  std::optional<LinkRange> remaining_range_;
  std::vector<Element> round_;
  absl::flat_hash_set<VertexId> earlier_neighbors_;  // Of the elements of earlier rounds.
};

void PropertyPageReader::read_page(const PageRequest& request, MonotonicTime deadline,
                                   ResultCallback<Page> on_done) {
  if (request.list.direction == Direction::Out) {
    std::make_shared<Operation>(*this, request, deadline, std::move(on_done))->read_page();
    return;
  }
  const auto key = std::bit_cast<decltype(waiters_)::key_type>(ReadRequest::for_page(request));
  std::vector<Waiter>& waiters = waiters_[key];
  waiters.push_back({deadline, std::move(on_done)});
  if (waiters.size() > 1) return;
  context_.reactor.defer(Phase::Process, [this, request, key] {
    start_shared_read(request, std::move(waiters_.extract(key).mapped()));
  });
}

void PropertyPageReader::start_shared_read(const PageRequest& request,
                                           std::vector<Waiter> waiters) {
  context_.statistics.coalesced_read_count += waiters.size() - 1;
  const MonotonicTime deadline = get_earliest_deadline(waiters);
  auto on_done = [this, request,
                  waiters = std::move(waiters)](const absl::StatusOr<Page>& page) mutable {
    waiters = complete_waiters(std::move(waiters), page, context_.reactor.get_time());
    if (!waiters.empty()) start_shared_read(request, std::move(waiters));
  };
  std::make_shared<Operation>(*this, request, deadline, std::move(on_done))->read_page();
}

}  // namespace hivegraph::graph
