#include "bench/model/graph_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace hivegraph::bench {
namespace {

constexpr size_t regular_edge_set_count = 4;
constexpr uint64_t extra_hub_index = GraphModel::first_unused_index - 1;
constexpr uint64_t extra_following_index = GraphModel::first_unused_index - 2;
constexpr uint64_t max_regular_degree = 5000;

Endpoints create_single_vertex(uint64_t index, uint64_t degree) {
  return {.degrees = DegreeSequence::create_constant(1, degree), .first_index = index};
}

// Continues past the regular accounts if there are too few of them.
Endpoints create_neighbors(uint64_t count) {
  return {.degrees = DegreeSequence::create_constant(count, 1),
          .first_index = GraphModel::hub_count,
          .index_count = count};
}

}  // namespace

GraphModel::GraphModel(const GraphOptions& options)
    : options_(options), ids_(options.seed), account_count_(std::llround(2e6 * options.scale)) {
  const DegreeSequence hubs =
      DegreeSequence::create_bounded(hub_count, 5000 * options.scale, 60000 * options.scale);
  const uint64_t hub_edge_count = hubs.get_stub_count();
  add_edge_set(workload_edge_type,
               create_accounts(0, hub_edge_count, hub_edge_count / (2 * hubs.get_max_degree())),
               {.degrees = hubs, .index_count = hub_count});
  add_regular_edge_set(workload_edge_type, 4.0);
  add_regular_edge_set("like", 1.5);
  add_regular_edge_set("member", 0.65);
  if (const uint64_t count = options.hub_follower_count; count > 0) {
    add_edge_set(workload_edge_type, create_neighbors(count),
                 create_single_vertex(extra_hub_index, count));
  }
  if (const uint64_t count = options.following_count; count > 0) {
    add_edge_set(workload_edge_type, create_single_vertex(extra_following_index, count),
                 create_neighbors(count));
  }
}

void GraphModel::add_edge_set(std::string_view type, Endpoints sources, Endpoints targets) {
  edge_sets_.emplace_back(type, std::move(sources), std::move(targets), edge_count_, options_.seed);
  edge_count_ += edge_sets_.back().get_edge_count();
}

// Hubs are not targets here, so that no edge is in two sets.
void GraphModel::add_regular_edge_set(std::string_view type, double edges_per_account) {
  const uint64_t edge_count = std::llround(edges_per_account * account_count_);
  const uint64_t max_degree =
      std::min(max_regular_degree, static_cast<uint64_t>(std::sqrt(edge_count / 2.0)));
  add_edge_set(type, create_accounts(0, edge_count, max_degree),
               create_accounts(hub_count, edge_count, max_degree));
}

Endpoints GraphModel::create_accounts(uint64_t first_index, uint64_t edge_count,
                                      uint64_t max_degree) const {
  const uint64_t index_count = account_count_ - first_index;
  // A power law needs a mean well above the minimum degree, so a sparse type omits accounts.
  const uint64_t vertex_count = std::min(index_count, edge_count / 3);
  return {.degrees = DegreeSequence::create_with_sum(vertex_count, edge_count, max_degree),
          .first_index = first_index,
          .index_count = index_count,
          .rotation = hash_integer(edge_count_ + first_index, options_.seed) % index_count};
}

ListId GraphModel::get_extra_hub_list() const {
  return {Direction::In, ids_.get_id(extra_hub_index)};
}

ListId GraphModel::get_extra_following_list() const {
  return {Direction::Out, ids_.get_id(extra_following_index)};
}

ListId GraphModel::get_main_hub_list() const {
  return options_.hub_follower_count > 0 ? get_extra_hub_list()
                                         : ListId{Direction::In, ids_.get_id(0)};
}

Edge GraphModel::get_edge(uint64_t edge_number) const {
  const EdgeSet* edge_set = edge_sets_.data();
  for (; edge_number >= edge_set->get_edge_count(); ++edge_set) {
    edge_number -= edge_set->get_edge_count();
  }
  return edge_set->get_edge(edge_number);
}

std::span<const EdgeSet> GraphModel::get_extra_edge_sets() const {
  return get_edge_sets().subspan(regular_edge_set_count);
}

uint64_t GraphModel::get_regular_follow_count() const {
  return edge_sets_[0].get_edge_count() + edge_sets_[1].get_edge_count();
}

std::optional<uint64_t> GraphModel::find_edge_time(const Edge& edge) const {
  for (const EdgeSet& edge_set : edge_sets_) {
    if (edge_set.get_type() != workload_edge_type) continue;
    if (const auto time_ms = edge_set.find_edge_time(edge.source, edge.target)) return time_ms;
  }
  return std::nullopt;
}

LinkIterator::LinkIterator(const GraphModel& model, ListId list, Link after)
    : direction_(list.direction) {
  for (const EdgeSet& edge_set : model.get_edge_sets()) {
    if (edge_set.get_type() != workload_edge_type) continue;
    const StubRange stubs = edge_set.get_stubs(list);
    if (stubs.count > 0 && edge_set.get_sorted_direction() == direction_) {
      sorted_set_ = &edge_set;
      sorted_stubs_ = stubs;
      continue;
    }
    for (uint64_t offset = 0; offset < stubs.count; ++offset) {
      const NumberedLink link = edge_set.get_link(direction_, stubs, offset);
      if (link.link < after) other_links_.push_back(link);
    }
  }
  std::ranges::sort(other_links_, {}, &NumberedLink::link);
  for (uint64_t end = sorted_stubs_.count; sorted_remaining_count_ < end;) {
    const uint64_t middle = std::midpoint(sorted_remaining_count_, end);
    if (sorted_set_->get_link(direction_, sorted_stubs_, middle).link < after) {
      sorted_remaining_count_ = middle + 1;
    } else {
      end = middle;
    }
  }
}

std::optional<NumberedLink> LinkIterator::read_link() {
  if (sorted_remaining_count_ > 0) {
    const NumberedLink link =
        sorted_set_->get_link(direction_, sorted_stubs_, sorted_remaining_count_ - 1);
    if (other_links_.empty() || other_links_.back().link < link.link) {
      --sorted_remaining_count_;
      return link;
    }
  }
  if (other_links_.empty()) return std::nullopt;
  const NumberedLink link = other_links_.back();
  other_links_.pop_back();
  return link;
}

}  // namespace hivegraph::bench
