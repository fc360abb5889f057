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

std::optional<EdgeValue> parse_edge_reply(std::string_view reply) {
  ByteReader body(ReadReply(reply).body);
  if (body.empty()) return std::nullopt;
  return EdgeValue{body.read_value<uint64_t>(), body.get_remaining()};
}

class NeighborEdgeReader : public std::enable_shared_from_this<NeighborEdgeReader> {
 public:
  NeighborEdgeReader(Fetcher& fetcher, NeighborEdgeRead read)
      : fetcher_(fetcher),
        list_(read.list),
        neighbors_(read.neighbors.begin(), read.neighbors.end()),
        deadline_(read.deadline),
        on_done_(std::move(read.on_done)),
        results_(neighbors_.size()) {}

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

void read_edge(Fetcher& fetcher, const EdgeId& edge, size_t credit_bytes, MonotonicTime deadline,
               ResultCallback<std::optional<EdgeValue>> on_done) {
  ReadRequest request = ReadRequest::for_edge(ReadKind::GetEdge, edge);
  if (credit_bytes <= UINT16_MAX) request.limit = static_cast<uint16_t>(credit_bytes);
  fetcher.fetch(
      request, deadline,
      [on_done = std::move(on_done)](const absl::StatusOr<std::string_view>& reply) mutable {
        if (!reply.ok()) return on_done(reply.status());
        if (ReadReply(*reply).next) return on_done(kv::create_credit_error());
        on_done(parse_edge_reply(*reply));
      });
}

void read_edge_time(Fetcher& fetcher, const EdgeId& edge, MonotonicTime deadline,
                    ResultCallback<std::optional<uint64_t>> on_done) {
  fetcher.fetch(
      ReadRequest::for_edge(ReadKind::CheckEdge, edge), deadline,
      [on_done = std::move(on_done)](const absl::StatusOr<std::string_view>& reply) mutable {
        if (!reply.ok()) return on_done(reply.status());
        const std::optional<EdgeValue> value = parse_edge_reply(*reply);
        on_done(value ? std::optional(value->time_ms) : std::nullopt);
      });
}

void read_neighbor_edges(Fetcher& fetcher, kv::Router& router, NeighborEdgeRead read) {
  std::make_shared<NeighborEdgeReader>(fetcher, std::move(read))->send_requests(router);
}

}  // namespace hivegraph::graph
