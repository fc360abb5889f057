#include "graph/service/list_walker.h"

#include <algorithm>
#include <map>
#include <memory>

namespace hivegraph::graph {
namespace {

constexpr size_t width_growth_factor = 8;
// Bounds the replies that a walk holds, and the work that it wastes if it stops early.
constexpr size_t max_speculative_link_count = 100'000;

class ListWalker : public std::enable_shared_from_this<ListWalker> {
 public:
  ListWalker(Fetcher& fetcher, const kv::RouteTable& routes, ListWalk walk)
      : fetcher_(fetcher),
        routes_(routes),
        walk_(std::move(walk)),
        position_(walk_.request.get_start()),
        width_(walk_.initial_width) {}

  void start_walk() {
    if (walk_.expected_starts.empty()) request_parts();
    request_part(position_);
    for (const Link start : std::exchange(walk_.expected_starts, {})) request_part(start);
  }

 private:
  void request_parts() {
    const Section section(walk_.request.get_list());
    width_ =
        std::min({width_, max_walk_width, max_speculative_link_count / (walk_.request.limit + 1)});
    std::optional<Link> start = position_;
    for (size_t count = 0; count < width_ && start && walk_.request.range.contains(*start);
         ++count) {
      request_part(*start);
      const kv::Route* route = routes_.find_route(section.get_position_key(*start).view());
      if (route == nullptr) break;
      start = find_next_start(section, route->descriptor.range);
    }
    width_ *= width_growth_factor;
  }

  // Returns where the walk enters the sub-partition after the one with `range`.
  std::optional<Link> find_next_start(const Section& section, const KeyRange& range) const {
    if (walk_.request.get_order() == ScanOrder::Descending) {
      return section.parse_position_key(range.end);
    }
    const Link bound = section.parse_position_key(range.start).value_or(max_link);
    return bound == max_link ? std::nullopt : std::optional(get_successor(bound));
  }

  void request_part(Link start) {
    if (!walk_.request.range.contains(start) || !replies_.try_emplace(start).second) return;
    ReadRequest request = walk_.request;
    request.range = request.range.get_remainder(start, request.get_order());
    fetcher_.fetch(
        request, walk_.deadline,
        [self = shared_from_this(), start](const absl::StatusOr<std::string_view>& reply) {
          if (self->is_done_) return;
          self->replies_[start].emplace(reply);
          self->visit_replies();
        });
  }

  void visit_replies() {
    while (replies_.contains(position_)) {
      std::optional<absl::StatusOr<std::string>>& slot = replies_[position_];
      if (!slot) return;
      const absl::StatusOr<std::string> bytes = *std::move(slot);
      replies_.erase(position_);
      if (!bytes.ok() || !visit_reply(ReadReply(*bytes))) {
        is_done_ = true;
        walk_.on_done(bytes.status());
        return;
      }
    }
    request_parts();
  }

  // Returns whether the walk continues.
  bool visit_reply(const ReadReply& reply) {
    if (!walk_.visit_reply(reply) || !reply.next) return false;
    position_ = *reply.next;
    return true;
  }

  Fetcher& fetcher_;
  const kv::RouteTable& routes_;
  ListWalk walk_;
  Link position_;  // The start of the next reply to visit.
  size_t width_;
  bool is_done_ = false;
  // By their start. Nullopt while in flight.
  std::map<Link, std::optional<absl::StatusOr<std::string>>> replies_;
};

}  // namespace

void walk_list(Fetcher& fetcher, const kv::RouteTable& routes, ListWalk walk) {
  std::make_shared<ListWalker>(fetcher, routes, std::move(walk))->start_walk();
}

}  // namespace hivegraph::graph
