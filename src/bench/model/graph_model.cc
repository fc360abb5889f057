#include "bench/model/graph_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace hivegraph::bench {
namespace {

constexpr uint64_t extra_hub_index = GraphModel::first_unused_index - 1;
constexpr uint64_t extra_following_index = GraphModel::first_unused_index - 2;
constexpr uint64_t max_regular_degree = 5000;
constexpr double total_edges_per_account = 20;
// Without the edges to hubs.
constexpr double follows_per_account = 4.0;
constexpr double likes_per_account = 1.5;
constexpr double memberships_per_account = 0.65;

Endpoints create_single_vertex(uint64_t index, uint64_t degree) {
  return {.degrees = DegreeSequence::create_constant(1, degree), .first_index = index};
}

}  // namespace

GraphModel::GraphModel(const GraphOptions& options)
    : options_(options),
      account_count_(std::llround((options.is_deployment ? 8e6 : 2e6) * options.scale)),
      ids_(options.seed, options.id_scheme, account_count_) {
  double density = 1;
  if (options.is_deployment) {
    add_hub_edge_sets(0.5e6 * options.scale, 6e6 * options.scale, /*separate_hub_count=*/16);
    density = (total_edges_per_account - static_cast<double>(edge_count_) / account_count_) /
              (follows_per_account + likes_per_account + memberships_per_account);
  } else {
    add_hub_edge_sets(5000 * options.scale, 60000 * options.scale, /*separate_hub_count=*/0);
  }
  add_regular_edge_set(EdgeType::Follow, density * follows_per_account);
  const uint64_t follow_count = edge_count_;
  add_regular_edge_set(EdgeType::Like, density * likes_per_account);
  add_regular_edge_set(EdgeType::Member, density * memberships_per_account);
  removable_edge_count_ = options.is_deployment ? edge_count_ : follow_count;
  regular_edge_set_count_ = edge_sets_.size();
  if (const uint64_t count = options.hub_follower_count; count > 0) {
    add_edge_set(EdgeType::Follow, create_neighbors(count),
                 create_single_vertex(extra_hub_index, count));
  }
  if (const uint64_t count = options.following_count; count > 0) {
    add_edge_set(EdgeType::Follow, create_single_vertex(extra_following_index, count),
                 create_neighbors(count));
  }
}

void GraphModel::add_edge_set(EdgeType type, Endpoints sources, Endpoints targets) {
  edge_sets_.emplace_back(type, std::move(sources), std::move(targets), edge_count_, options_.seed,
                          ids_);
  edge_count_ += edge_sets_.back().get_edge_count();
}

// In one edge set, a source's degree is at most the edge count over twice the largest hub's degree.
// The `separate_hub_count` largest hubs have a set each, which raises that bound for the others.
void GraphModel::add_hub_edge_sets(double min_degree, double max_degree,
                                   uint64_t separate_hub_count) {
  const uint64_t hub_count = get_hub_count();
  DegreeSequence hubs = DegreeSequence::create_bounded(hub_count, min_degree, max_degree);
  for (uint64_t index = 0; index < separate_hub_count; ++index) {
    const uint64_t degree = hubs.get_stubs(index).count;
    add_edge_set(EdgeType::Follow, assign_accounts(0, DegreeSequence::create_constant(degree, 1)),
                 {DegreeSequence::create_constant(1, degree), index, hub_count - index});
    max_degree = hubs.get_stubs(index + 1).count;
  }
  hubs = DegreeSequence::create_bounded(hub_count - separate_hub_count, min_degree, max_degree);
  const uint64_t edge_count = hubs.get_stub_count();
  add_edge_set(EdgeType::Follow,
               create_accounts(0, edge_count, edge_count / (2 * hubs.get_max_degree())),
               {hubs, separate_hub_count, hubs.get_vertex_count()});
}

// Hubs are not targets here, so that no edge is in two sets.
void GraphModel::add_regular_edge_set(EdgeType type, double edges_per_account) {
  const uint64_t edge_count = std::llround(edges_per_account * account_count_);
  const uint64_t max_degree =
      std::min(max_regular_degree, static_cast<uint64_t>(std::sqrt(edge_count / 2.0)));
  add_edge_set(type, create_accounts(0, edge_count, max_degree),
               create_accounts(get_hub_count(), edge_count, max_degree));
}

Endpoints GraphModel::create_accounts(uint64_t first_index, uint64_t edge_count,
                                      uint64_t max_degree) const {
  // A power law needs a mean well above the minimum degree, so a sparse type omits accounts.
  const uint64_t vertex_count = std::min(account_count_ - first_index, edge_count / 3);
  return assign_accounts(first_index,
                         DegreeSequence::create_with_sum(vertex_count, edge_count, max_degree));
}

// Continues past the regular accounts if there are too few of them.
Endpoints GraphModel::create_neighbors(uint64_t count) const {
  return {.degrees = DegreeSequence::create_constant(count, 1),
          .first_index = get_hub_count(),
          .index_count = count};
}

Endpoints GraphModel::assign_accounts(uint64_t first_index, DegreeSequence degrees) const {
  const uint64_t index_count = account_count_ - first_index;
  return {.degrees = std::move(degrees),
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
  return get_edge_sets().subspan(regular_edge_set_count_);
}

std::span<const EdgeSet> GraphModel::get_regular_edge_sets() const {
  return get_edge_sets().first(regular_edge_set_count_);
}

std::optional<uint64_t> GraphModel::find_edge_time(const Edge& edge) const {
  for (const EdgeSet& edge_set : edge_sets_) {
    if (edge_set.get_type() != edge.type) continue;
    if (const auto time_ms = edge_set.find_edge_time(edge.source, edge.target)) return time_ms;
  }
  return std::nullopt;
}

LinkIterator::LinkIterator(const GraphModel& model, ListId list, Link after)
    : direction_(list.direction) {
  for (const EdgeSet& edge_set : model.get_edge_sets()) {
    if (edge_set.get_type() != list.type) continue;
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
