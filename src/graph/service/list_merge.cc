#include "graph/service/list_merge.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <memory>

#include "graph/newest_links.h"
#include "graph/read_messages.h"

namespace hivegraph::graph {
namespace {

constexpr size_t max_batch_list_count = 256;
// These bound the work that one merge adds to an iteration of any reactor, and its replies.
constexpr size_t max_in_flight_list_count = 4096;
constexpr size_t max_in_flight_link_count = 16 * max_merge_read_link_count;

class ListMerger : public std::enable_shared_from_this<ListMerger> {
 public:
  ListMerger(kv::Router& router, const MergeRequest& request, MonotonicTime deadline,
             ResultCallback<MergePage> on_done)
      : router_(router), request_(request), deadline_(deadline), on_done_(std::move(on_done)) {
    vertex_hashes_.reserve(request.vertices.size());
    for (const VertexId vertex : std::exchange(request_.vertices, {})) {
      vertex_hashes_.push_back(hash_vertex(vertex));
    }
    std::ranges::sort(vertex_hashes_);
    vertex_hashes_.erase(std::ranges::unique(vertex_hashes_).begin(), vertex_hashes_.end());
  }

  // Reads the links that the page lacks, and one more that shows whether the scan continues.
  void start_pass() {
    newest_ = NewestLinks(request_.limit - page_.links.size() + 1, request_.range.oldest);
    for (const uint64_t hash : vertex_hashes_) {
      VertexLink start{request_.range.newest, invert_vertex_hash(hash)};
      if (const std::optional<VertexLink>& last = request_.last_link) {
        const bool includes_last = start.vertex < last->vertex;
        if (!includes_last && last->link == min_link) continue;
        start.link = std::min(start.link, includes_last ? last->link : get_predecessor(last->link));
      }
      unread_starts_.push_back(start);
    }
    send_batches();
  }

 private:
  Key get_start_key(const VertexLink& start) const {
    return Section({request_.type, request_.direction, start.vertex}).get_position_key(start.link);
  }

  void send_batches() {
    const size_t max_batch_count =
        max_in_flight_link_count / std::min(newest_.get_limit(), max_merge_read_link_count);
    while (!unread_starts_.empty() && in_flight_batch_count_ < max_batch_count &&
           in_flight_list_count_ < max_in_flight_list_count) {
      if (unread_starts_.front().link < newest_.get_min_link()) {
        unread_starts_.pop_front();
      } else {
        send_batch();
      }
    }
    if (in_flight_batch_count_ == 0) finish_pass();
  }

  // Routes only suggest the batch: its shard returns the lists that it does not hold.
  void send_batch() {
    const Link oldest = newest_.get_min_link();
    const Key key = get_start_key(unread_starts_.front());
    const kv::RouteTable& routes = router_.get_routes();
    const kv::Route* route = routes.find_route(key.view());
    ByteBuffer payload;
    payload.append_value(ReadRequest::for_list(ReadKind::MergePage,
                                               {request_.type, request_.direction},
                                               {.oldest = oldest}, newest_.get_limit()));
    size_t list_count = 0;
    for (; !unread_starts_.empty() && list_count < max_batch_list_count;
         unread_starts_.pop_front()) {
      const VertexLink& start = unread_starts_.front();
      if (start.link < oldest) continue;
      if (routes.find_route(get_start_key(start).view()) != route) break;
      payload.append_value(start);
      ++list_count;
    }
    ++in_flight_batch_count_;
    in_flight_list_count_ += list_count;
    router_.send_request(
        key.view(), payload.view(), {kv::RequestKind::Read, kv::Priority::Interactive, deadline_},
        [self = shared_from_this(), list_count](const absl::StatusOr<std::string_view>& reply) {
          self->finish_batch(list_count, reply);
        });
  }

  void finish_batch(size_t list_count, const absl::StatusOr<std::string_view>& reply) {
    if (!on_done_) return;
    if (!reply.ok()) return std::exchange(on_done_, nullptr)(reply.status());
    --in_flight_batch_count_;
    in_flight_list_count_ -= list_count;
    ByteReader body(ReadReply(*reply).body);
    for (ByteReader links(body.read_string()); !links.empty();) {
      newest_.add_link(links.read_value<VertexLink>());
    }
    while (!body.empty()) unread_starts_.push_back(body.read_value<VertexLink>());
    send_batches();
  }

  // A list can take several reads, so an edge that is removed and added with an older time can be
  // read twice. The page keeps its newer link, and another pass replaces the other.
  void finish_pass() {
    const std::vector<VertexLink> links = newest_.take_sorted_links();
    page_edges_.reserve(links.size());
    for (const VertexLink& link : links) {
      if (page_.links.size() == request_.limit) break;
      if (page_edges_.emplace(link.vertex, link.link.neighbor).second) page_.links.push_back(link);
      request_.last_link = link;
    }
    page_.has_more = links.size() == newest_.get_limit();
    if (page_.has_more && page_.links.size() < request_.limit) return start_pass();
    on_done_(std::move(page_));
  }

  kv::Router& router_;
  MergeRequest request_;
  MonotonicTime deadline_;
  ResultCallback<MergePage> on_done_;    // Null after a failure.
  std::vector<uint64_t> vertex_hashes_;  // Sorted, so that the lists of a shard are adjacent.
  MergePage page_;
  absl::flat_hash_set<std::pair<VertexId, VertexId>> page_edges_;

  // The state of one pass.
  NewestLinks newest_{1, min_link};
  std::deque<VertexLink> unread_starts_;
  size_t in_flight_batch_count_ = 0;
  size_t in_flight_list_count_ = 0;
};

}  // namespace

void read_merge_page(kv::Router& router, QueryLimiter& limiter, const MergeRequest& request,
                     MonotonicTime deadline, ResultCallback<MergePage> on_done) {
  auto start_merge = [&router, &limiter, merge = request, deadline, on_done = std::move(on_done),
                      vertices = std::vector(request.vertices.begin(), request.vertices.end())](
                         QueryLimiter::QueryId id) mutable {
    auto finish_merge = [&limiter, id, on_done = std::move(on_done)](const auto& page) mutable {
      limiter.finish_query(id);
      on_done(page);
    };
    merge.vertices = vertices;
    std::make_shared<ListMerger>(router, merge, deadline, std::move(finish_merge))->start_pass();
  };
  limiter.schedule_query(request.vertices.size() + request.limit, deadline, std::move(start_merge));
}

}  // namespace hivegraph::graph
