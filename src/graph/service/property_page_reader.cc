#include "graph/service/property_page_reader.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <bit>
#include <memory>
#include <string>

#include "graph/service/link_properties.h"

namespace hivegraph::graph {
namespace {

// Smaller pages of a hot list share their fetches, whose replies have a fixed size limit.
constexpr size_t max_shared_page_limit = 256;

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
    const ReadRequest request = ReadRequest::for_list(ReadKind::PropertyPage, request_.list,
                                                      request_.range, request_.limit);
    auto on_reply = [self = shared_from_this()](const absl::StatusOr<std::string_view>& reply) {
      if (!reply.ok()) return self->on_done_(reply.status());
      self->handle_property_page(ReadReply(*reply));
    };
    if (request_.limit <= max_shared_page_limit && reader_.fetcher_.is_hot(request_.list)) {
      reader_.fetcher_.fetch(request, deadline_, std::move(on_reply));
      return;
    }
    std::array<char, sizeof(request) + sizeof(uint64_t)> payload{};
    store_value(store_value(payload.data(), request),
                uint64_t{std::min(request_.credit_bytes, max_page_properties_size_bytes - 1)});
    reader_.context_.router.send_request(
        request.get_key().view(), view_bytes(payload),
        {kv::RequestKind::Read, kv::Priority::Interactive, deadline_}, std::move(on_reply));
  }

 private:
  void handle_property_page(const ReadReply& reply) {
    ByteReader body(reply.body);
    if (body.empty()) {
      start_round(request_.range);
      return;
    }
    const LinkSpan links(body.read_string());
    absl::InlinedVector<std::string_view, 128> properties(links.size());
    for (size_t index = 0; !body.empty(); ++index) {
      properties[index] = body.read_string();
      size_bytes_ += properties[index].size();
    }
    if (size_bytes_ > request_.credit_bytes) return on_done_(kv::create_credit_error());
    if (reply.next) remaining_range_ = LinkRange{*reply.next, request_.range.oldest};
    on_done_(Page{links, properties, remaining_range_});
  }

  void start_round(const LinkRange& range) {
    reader_.pages_.read_page({.list = request_.list,
                              .range = range,
                              .limit = static_cast<uint32_t>(request_.limit - elements_.size()),
                              .order = request_.order},
                             deadline_,
                             [self = shared_from_this()](const absl::StatusOr<Page>& page) {
                               if (!page.ok()) return self->on_done_(page);
                               self->read_properties(*page);
                             });
  }

  void read_properties(const Page& page) {
    remaining_range_ = page.remaining_range;
    std::vector<Link> links;
    links.reserve(page.size());
    page.reversed_links.append_reversed(links);
    const size_t budget_bytes =
        std::min(request_.credit_bytes, max_page_properties_size_bytes + max_properties_size_bytes);
    read_link_properties(reader_.context_.router,
                         {.list = request_.list,
                          .links = std::move(links),
                          .target_bytes = max_page_properties_size_bytes - size_bytes_,
                          .budget_bytes = budget_bytes - size_bytes_,
                          .deadline = deadline_,
                          .pacer = {reader_.context_.reactor, reader_.lookup_sizer_, deadline_}},
                         [self = shared_from_this(),
                          link_count = page.size()](absl::StatusOr<LinkPropertiesResult> result) {
                           if (!result.ok()) return self->on_done_(result.status());
                           self->finish_round(*result, link_count);
                         });
  }

  void finish_round(LinkPropertiesResult& result, size_t link_count) {
    if (result.read_link_count < link_count) {
      remaining_range_ = request_.range.get_remainder(
          get_next_link(result.elements.back().link, request_.order), request_.order);
    }
    for (const LinkProperties& element : std::span(elements_).subspan(earlier_neighbors_.size())) {
      earlier_neighbors_.insert(element.link.neighbor);
    }
    elements_.reserve(elements_.size() + result.elements.size());
    for (LinkProperties& element : result.elements) {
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
    properties.reserve(elements_.size());
    for (const LinkProperties& element : elements_) {
      properties.push_back(element.properties);
      store_link(&links[links.size() - properties.size() * link_size_bytes], element.link);
    }
    on_done_(Page{LinkSpan(links), properties, remaining_range_});
  }

  PropertyPageReader& reader_;
  PageRequest request_;
  MonotonicTime deadline_;
  ResultCallback<Page> on_done_;
  std::vector<LinkProperties> elements_;  // In the order of the page.
  size_t size_bytes_ = 0;                 // Of their properties.
  std::optional<LinkRange> remaining_range_;
  absl::flat_hash_set<VertexId> earlier_neighbors_;  // Of the elements of earlier rounds.
};

void PropertyPageReader::read_page(const PageRequest& request, MonotonicTime deadline,
                                   ResultCallback<Page> on_done) {
  if (request.list.direction == Direction::Out) {
    std::make_shared<Operation>(*this, request, deadline, std::move(on_done))->read_page();
    return;
  }
  const SharingKey key{std::bit_cast<SharingKey::first_type>(ReadRequest::for_page(request)),
                       request.credit_bytes};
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
