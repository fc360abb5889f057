#include "graph/service/list_intersection.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <memory>

#include "graph/service/edge_reader.h"
#include "graph/service/list_walker.h"

namespace hivegraph::graph {
namespace {

// A round reads one page of candidates from the scanned list and looks them up in the other.
constexpr size_t max_round_candidate_count = 1024;
// The first round of a small limit is smaller, because it may already fill the page.
constexpr size_t first_round_candidates_per_neighbor = 64;
// A page ends with the round that reaches this many candidates, or its limit if that is greater.
constexpr size_t max_page_candidate_count = 4 * max_round_candidate_count;

class ListIntersector : public std::enable_shared_from_this<ListIntersector> {
 public:
  ListIntersector(IntersectionReaders readers, const IntersectionRequest& request,
                  MonotonicTime deadline, ResultCallback<IntersectionPage> on_done)
      : readers_(readers),
        lists_(request.lists),
        limit_(request.limit),
        deadline_(deadline),
        on_done_(std::move(on_done)) {}

  // Counts the sub-partitions of a list only until one of the lists is known to be the shorter.
  void count_list(size_t list_index) {
    const auto self = shared_from_this();
    walk_list(
        readers_.fetcher, readers_.router.get_routes(),
        {.request = ReadRequest::for_list(ReadKind::Count, lists_[list_index]),
         .deadline = deadline_,
         .visit_reply = [self, list_index](
                            const ReadReply& reply) { return self->add_count(list_index, reply); },
         .on_done =
             [self](const absl::Status& status) {
               if (!status.ok() && !std::exchange(self->is_counting_done_, true)) {
                 self->on_done_(status);
               }
             }});
  }

  void start_scan(const IntersectionPosition& position) {
    is_counting_done_ = true;
    scanned_list_index_ = position.scanned_list_index;
    read_candidates(position.remaining_range, std::min(limit_ * first_round_candidates_per_neighbor,
                                                       max_round_candidate_count));
  }

 private:
  struct ListCount {
    uint64_t link_count = 0;
    bool is_complete = false;
  };

  // Returns whether the counting continues.
  bool add_count(size_t list_index, const ReadReply& reply) {
    counts_[list_index].link_count += load_value<uint64_t>(reply.body.data());
    counts_[list_index].is_complete = !reply.next;
    for (size_t index = 0; index < counts_.size() && !is_counting_done_; ++index) {
      if (counts_[index].is_complete &&
          counts_[index].link_count <= counts_[1 - index].link_count) {
        start_scan({.scanned_list_index = index});
      }
    }
    return !is_counting_done_;
  }

  void read_candidates(const LinkRange& range, size_t candidate_count) {
    readers_.pages.read_page(
        {lists_[scanned_list_index_], range, static_cast<uint32_t>(candidate_count)}, deadline_,
        [self = shared_from_this()](const absl::StatusOr<Page>& page) {
          if (!page.ok()) return self->on_done_(page.status());
          self->check_candidates(*page);
        });
  }

  void check_candidates(const Page& page) {
    remaining_range_ = page.remaining_range;
    candidates_.clear();
    page.reversed_links.append_reversed(candidates_);
    if (candidates_.empty()) return finish_round({});
    std::vector<VertexId> neighbors(candidates_.size());
    std::ranges::transform(candidates_, neighbors.begin(), &Link::neighbor);
    read_neighbor_edges(readers_.fetcher, readers_.router,
                        {lists_[1 - scanned_list_index_], neighbors, deadline_,
                         [self = shared_from_this()](const auto& presences) {
                           if (!presences.ok()) return self->on_done_(presences.status());
                           self->finish_round(*presences);
                         }});
  }

  void finish_round(std::span<const uint8_t> presences) {
    for (size_t index = 0; index < presences.size(); ++index) {
      if (presences[index] == 0) continue;
      const Link link = candidates_[index];
      if (page_.neighbors.size() == limit_) {
        remaining_range_ = LinkRange{.newest = link};
        break;
      }
      // An edge of an earlier round can have been removed and added with an older time.
      if (page_neighbors_.insert(link.neighbor).second) page_.neighbors.push_back(link.neighbor);
    }
    checked_count_ += presences.size();
    if (remaining_range_) {
      if (page_.neighbors.size() < limit_ &&
          checked_count_ < std::max(limit_, max_page_candidate_count)) {
        return read_candidates(*remaining_range_, max_round_candidate_count);
      }
      page_.next_position = {scanned_list_index_, *remaining_range_};
    }
    on_done_(std::move(page_));
  }

  IntersectionReaders readers_;
  std::array<ListId, 2> lists_;
  size_t limit_;
  MonotonicTime deadline_;
  ResultCallback<IntersectionPage> on_done_;

  std::array<ListCount, 2> counts_;
  bool is_counting_done_ = false;

  size_t scanned_list_index_ = 0;
  std::vector<Link> candidates_;              // Of the current round.
  std::optional<LinkRange> remaining_range_;  // After `candidates_`.
  size_t checked_count_ = 0;
  IntersectionPage page_;
  absl::flat_hash_set<VertexId> page_neighbors_;
};

}  // namespace

void read_intersection_page(IntersectionReaders readers, const IntersectionRequest& request,
                            MonotonicTime deadline, ResultCallback<IntersectionPage> on_done) {
  const auto intersector =
      std::make_shared<ListIntersector>(readers, request, deadline, std::move(on_done));
  if (request.position) return intersector->start_scan(*request.position);
  intersector->count_list(0);
  intersector->count_list(1);
}

}  // namespace hivegraph::graph
