#include "graph/service/edge_reader.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

namespace hivegraph::graph {
namespace {

// With properties of the maximum size, the replies of one round take 8 MiB.
constexpr size_t max_round_link_count = 128;

std::optional<EdgeValue> parse_edge_reply(std::string_view reply) {
  ByteReader body(ReadReply(reply).body);
  if (body.empty()) return std::nullopt;
  return EdgeValue{body.read_value<uint64_t>(), body.get_remaining()};
}

class PropertyPageReader : public std::enable_shared_from_this<PropertyPageReader> {
 public:
  PropertyPageReader(Fetcher& fetcher, PageReader& pages, const PageRequest& request,
                     MonotonicTime deadline, ResultCallback<Page> on_done)
      : fetcher_(fetcher),
        pages_(pages),
        request_(request),
        deadline_(deadline),
        on_done_(std::move(on_done)) {}

  void start_round(const LinkRange& range) {
    const size_t limit = std::min(request_.limit - elements_.size(), max_round_link_count);
    pages_.read_page({request_.list, range, static_cast<uint32_t>(limit)}, deadline_,
                     [self = shared_from_this()](const absl::StatusOr<Page>& page) {
                       if (page.ok()) {
                         self->read_properties(*page);
                       } else {
                         self->on_done_(page);
                       }
                     });
  }

 private:
  struct Element {
    Link link;
    bool is_present = false;
    std::string properties;
  };

  void read_properties(const Page& page) {
    remaining_range_ = page.remaining_range;
    round_.assign(page.size(), {});
    pending_count_ = page.size();
    for (size_t index = 0; index < page.size(); ++index) {
      round_[index].link = page.get_link(index);
      read_edge(fetcher_, get_list_edge(request_.list, round_[index].link.neighbor), deadline_,
                [self = shared_from_this(), index](const auto& edge) {
                  self->store_properties(self->round_[index], edge);
                });
    }
    if (pending_count_ == 0) finish_round();
  }

  void store_properties(Element& element, const absl::StatusOr<std::optional<EdgeValue>>& result) {
    error_.Update(result.status());
    const std::optional<EdgeValue> edge = result.value_or(std::nullopt);
    if (edge && edge->time_ms == element.link.time_ms) {
      element.is_present = true;
      element.properties = edge->properties;
    }
    if (--pending_count_ == 0) finish_round();
  }

  void finish_round() {
    if (!error_.ok()) {
      on_done_(error_);
      return;
    }
    for (Element& element : round_) {
      if (size_bytes_ >= max_page_properties_size_bytes) {
        remaining_range_ = LinkRange{element.link, request_.range.oldest};
        break;
      }
      size_bytes_ += element.properties.size();
      if (element.is_present) elements_.push_back(std::move(element));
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

  Fetcher& fetcher_;
  PageReader& pages_;
  PageRequest request_;
  MonotonicTime deadline_;
  ResultCallback<Page> on_done_;
  std::vector<Element> elements_;  // Newest first.
  size_t size_bytes_ = 0;          // Of their properties.
  std::optional<LinkRange> remaining_range_;
  std::vector<Element> round_;
  size_t pending_count_ = 0;
  absl::Status error_;
};

}  // namespace

void read_edge(Fetcher& fetcher, const EdgeId& edge, MonotonicTime deadline,
               ResultCallback<std::optional<EdgeValue>> on_done) {
  fetcher.fetch(
      ReadRequest::for_edge(ReadKind::GetEdge, edge), deadline,
      [on_done = std::move(on_done)](const absl::StatusOr<std::string_view>& reply) mutable {
        if (reply.ok()) {
          on_done(parse_edge_reply(*reply));
        } else {
          on_done(reply.status());
        }
      });
}

void check_neighbors(Fetcher& fetcher, const ListId& list, std::span<const VertexId> neighbors,
                     MonotonicTime deadline, ResultCallback<std::span<const uint8_t>> on_done) {
  struct Operation {
    ResultCallback<std::span<const uint8_t>> on_done;
    size_t pending_count = 0;
    absl::InlinedVector<uint8_t, 32> results;
    absl::Status error;
  };
  const auto operation = std::make_shared<Operation>(std::move(on_done), neighbors.size());
  operation->results.resize(neighbors.size());
  for (size_t index = 0; index < neighbors.size(); ++index) {
    const EdgeId edge = get_list_edge(list, neighbors[index]);
    fetcher.fetch(ReadRequest::for_edge(ReadKind::CheckEdge, edge), deadline,
                  [operation, index](const absl::StatusOr<std::string_view>& reply) {
                    operation->error.Update(reply.status());
                    if (reply.ok() && parse_edge_reply(*reply)) operation->results[index] = 1;
                    if (--operation->pending_count > 0) return;
                    if (operation->error.ok()) {
                      operation->on_done(std::span<const uint8_t>(operation->results));
                    } else {
                      operation->on_done(operation->error);
                    }
                  });
  }
}

void read_page_with_properties(Fetcher& fetcher, PageReader& pages, const PageRequest& request,
                               MonotonicTime deadline, ResultCallback<Page> on_done) {
  std::make_shared<PropertyPageReader>(fetcher, pages, request, deadline, std::move(on_done))
      ->start_round(request.range);
}

}  // namespace hivegraph::graph
