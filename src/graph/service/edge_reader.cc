#include "graph/service/edge_reader.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <numeric>
#include <string>
#include <vector>

#include "graph/write_messages.h"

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

  void read_page() {
    if (request_.list.direction == Direction::In) {
      start_round(request_.range);
      return;
    }
    fetcher_.fetch(ReadRequest::for_list(ReadKind::PropertyPage, request_.list, request_.range,
                                         request_.limit),
                   deadline_,
                   [self = shared_from_this()](const absl::StatusOr<std::string_view>& reply) {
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
    pages_.read_page({request_.list, range, static_cast<uint32_t>(limit)}, deadline_,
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

// Sends one request to each shard, and then one for each edge that its shard left undetermined.
class NeighborChecker : public std::enable_shared_from_this<NeighborChecker> {
 public:
  NeighborChecker(Fetcher& fetcher, const ListId& list, std::span<const VertexId> neighbors,
                  MonotonicTime deadline, ResultCallback<std::span<const uint8_t>> on_done)
      : fetcher_(fetcher),
        list_(list),
        neighbors_(neighbors.begin(), neighbors.end()),
        deadline_(deadline),
        on_done_(std::move(on_done)),
        results_(neighbors.size()) {}

  void send_requests(kv::Router& router) {
    if (neighbors_.size() == 1) {
      check_edge(0);
      return;
    }
    std::vector<size_t> indexes(neighbors_.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    const auto get_key = [&](size_t index) { return make_edge_request(index).get_key(); };
    for (auto& [shard, group] : group_by_shard(router.get_routes(), indexes, get_key)) {
      if (group.size() == 1) {
        check_edge(group.front());
      } else {
        check_group(router, std::move(group));
      }
    }
  }

 private:
  ReadRequest make_edge_request(size_t index) const {
    return ReadRequest::for_edge(ReadKind::CheckEdge, get_list_edge(list_, neighbors_[index]));
  }

  void check_edge(size_t index) {
    ++pending_count_;
    fetcher_.fetch(
        make_edge_request(index), deadline_,
        [self = shared_from_this(), index](const absl::StatusOr<std::string_view>& reply) {
          if (reply.ok() && parse_edge_reply(*reply)) self->results_[index] = 1;
          self->finish_request(reply.status());
        });
  }

  void check_group(kv::Router& router, std::vector<size_t> indexes) {
    ByteBuffer payload;
    payload.append_value(ReadRequest::for_list(ReadKind::CheckEdges, list_));
    for (const size_t index : indexes) payload.append_value(neighbors_[index]);
    const Key key = make_edge_request(indexes.front()).get_key();
    ++pending_count_;
    router.send_request(
        key.view(), payload.view(), {kv::RequestKind::Read, kv::Priority::Interactive, deadline_},
        [self = shared_from_this(),
         indexes = std::move(indexes)](const absl::StatusOr<std::string_view>& reply) {
          if (reply.ok()) self->store_presences(indexes, ReadReply(*reply).body);
          self->finish_request(reply.status());
        });
  }

  void store_presences(std::span<const size_t> indexes, std::string_view body) {
    ByteReader presences(body);
    for (const size_t index : indexes) {
      const auto presence = presences.read_value<EdgePresence>();
      if (presence == EdgePresence::Present) results_[index] = 1;
      if (presence == EdgePresence::Undetermined) check_edge(index);
    }
  }

  void finish_request(const absl::Status& status) {
    error_.Update(status);
    if (--pending_count_ > 0) return;
    if (error_.ok()) {
      on_done_(std::span<const uint8_t>(results_));
    } else {
      on_done_(error_);
    }
  }

  Fetcher& fetcher_;
  ListId list_;
  absl::InlinedVector<VertexId, 4> neighbors_;
  MonotonicTime deadline_;
  ResultCallback<std::span<const uint8_t>> on_done_;
  absl::InlinedVector<uint8_t, 32> results_;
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

void check_neighbors(Fetcher& fetcher, kv::Router& router, const ListId& list,
                     std::span<const VertexId> neighbors, MonotonicTime deadline,
                     ResultCallback<std::span<const uint8_t>> on_done) {
  std::make_shared<NeighborChecker>(fetcher, list, neighbors, deadline, std::move(on_done))
      ->send_requests(router);
}

void read_page_with_properties(Fetcher& fetcher, PageReader& pages, const PageRequest& request,
                               MonotonicTime deadline, ResultCallback<Page> on_done) {
  std::make_shared<PropertyPageReader>(fetcher, pages, request, deadline, std::move(on_done))
      ->read_page();
}

}  // namespace hivegraph::graph
