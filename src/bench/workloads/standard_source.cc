#include "bench/workloads/standard_source.h"

#include <algorithm>
#include <utility>

namespace hivegraph::bench {
namespace {

// Cumulative shares of `total_share`. The remainder is removals.
constexpr uint64_t total_share = 10'000;
constexpr uint64_t page_out_end = 6000;
constexpr uint64_t page_in_end = page_out_end + 1500;
constexpr uint64_t hub_page_end = page_in_end + 830;
constexpr uint64_t add_end = hub_page_end + 1110;
constexpr uint64_t deployment_add_end = (hub_page_end + total_share) / 2;

constexpr uint64_t deployment_epoch_operation_count = 96'000;
constexpr uint64_t counter_batch_size = 64;
constexpr uint64_t absent_list_interval = 5;
// No workload writes an edge of the vertices from this index on, up to twice this index.
constexpr uint64_t first_absent_index = GraphModel::first_unused_index / 4;

constexpr uint64_t properties_page_interval = 10;
constexpr uint64_t continuation_interval = 10;
constexpr size_t open_scan_count = 16;
constexpr size_t max_added_edge_count = 65536;

}  // namespace

StandardSource::StandardSource(ExpectedGraph& graph, const SourceOptions& options)
    : GraphSource(graph, options),
      is_deployment_(graph.model.get_options().is_deployment),
      hubs_(0, graph.model.get_hub_count()),
      accounts_(hubs_.order.size(), graph.model.get_account_count() - hubs_.order.size()),
      absent_accounts_(first_absent_index, graph.model.get_account_count()),
      hot_key_seed_(options.hot_key_seed) {
  const std::span<const EdgeSet> edge_sets = graph.model.get_regular_edge_sets();
  for (const EdgeType type : edge_types) {
    TypeLists& lists = types_.emplace_back();
    for (const EdgeSet& edge_set : edge_sets) {
      if (edge_set.get_type() == type) lists.edge_count += edge_set.get_edge_count();
    }
    for (const Direction direction : {Direction::Out, Direction::In}) {
      const EdgeSet& largest =
          *std::ranges::max_element(edge_sets, {}, [&](const EdgeSet& edge_set) {
            return edge_set.get_type() == type ? edge_set.get_list_count(direction) : 0;
          });
      lists.directions.emplace_back(&largest, Population(0, largest.get_list_count(direction)));
    }
  }
}

bool StandardSource::create_operation(Operation& operation) {
  advance_epoch(operation);
  const uint64_t choice = get_random()() % total_share;
  if (choice < page_out_end) {
    create_page(operation, OperationClass::PageOut, draw_account_list_to_read(Direction::Out));
    operation.has_properties =
        get_graph().model.get_options().has_properties && choice % properties_page_interval == 0;
    operation.needs_times = operation.has_properties || (is_deployment_ && choice % 2 == 0);
  } else if (choice < page_in_end) {
    create_page(operation, OperationClass::PageIn, draw_account_list_to_read(Direction::In));
  } else if (choice < hub_page_end) {
    create_hub_page(operation);
  } else if (choice < (is_deployment_ ? deployment_add_end : add_end)) {
    create_add(operation);
  } else {
    create_removal(operation);
  }
  return true;
}

void StandardSource::advance_epoch(const Operation& operation) {
  if (!is_deployment_) {
    epoch_ = get_epoch(operation);
  } else if (operation_count_++ % counter_batch_size == 0) {
    const uint64_t client_count = get_graph().planner.get_sequences().get_client().count;
    epoch_ = get_graph().operation_count.fetch_add(counter_batch_size) * client_count /
             deployment_epoch_operation_count;
  }
}

EdgeType StandardSource::draw_type() {
  if (!is_deployment_) return EdgeType::Follow;
  uint64_t edge_number = get_random()() % get_graph().model.get_removable_edge_count();
  size_t index = 0;
  for (; edge_number >= types_[index].edge_count; ++index) edge_number -= types_[index].edge_count;
  return edge_types[index];
}

// Each epoch rotates the ranks by a random amount. The four combinations of access and direction
// are a further quarter of the population apart, so their hot keys differ.
uint64_t StandardSource::draw_index(const Population& population, Direction direction,
                                    Access access) {
  const uint64_t quarter = 2 * static_cast<uint64_t>(access) + static_cast<uint64_t>(direction);
  const uint64_t rotation =
      hash_integer(epoch_, hot_key_seed_) / 2 + quarter * population.order.size() / 4;
  return population.first_index +
         population.order.map_value(population.ranks.draw_rank(get_random()) + rotation);
}

ListId StandardSource::draw_list(const Population& population, Direction direction, Access access,
                                 EdgeType type) {
  const uint64_t index = draw_index(population, direction, access);
  return {direction, get_graph().model.get_ids().get_id(index), type};
}

ListId StandardSource::draw_account_list_to_read(Direction direction) {
  if (!is_deployment_) return draw_list(accounts_, direction, Access::Read);
  const EdgeType type = draw_type();
  if (get_random()() % absent_list_interval == 0) {
    return draw_list(absent_accounts_, direction, Access::Read, type);
  }
  const auto& [edge_set, ranks] =
      types_[static_cast<size_t>(type)].directions[static_cast<size_t>(direction)];
  return edge_set->get_list(direction, draw_index(ranks, direction, Access::Read));
}

void StandardSource::create_page(Operation& operation, OperationClass operation_class,
                                 ListId list) {
  prepare_page(operation, operation_class, list,
               get_graph().history.is_tracked(list.vertex) || draw_sample());
}

void StandardSource::create_hub_page(Operation& operation) {
  if (get_random()() % continuation_interval == 0 && !open_scans_.empty()) {
    const OpenScan& scan = open_scans_.front();
    create_page(operation, OperationClass::HubPage, scan.list);
    operation.cursor = scan.cursor;
    operation.tag = scan.last_neighbor;
    operation.needs_cursor = true;
    open_scans_.pop_front();
  } else {
    create_page(operation, OperationClass::HubPage, draw_list(hubs_, Direction::In, Access::Read));
    operation.needs_cursor = open_scans_.size() < open_scan_count;
  }
  operation.needs_neighbors |= operation.needs_cursor;
}

// One end of a new edge is skewed and the other uniform: two skewed ends would soon leave no new
// edge between the hottest vertices.
void StandardSource::create_add(Operation& operation) {
  const uint64_t choice = get_random()() % 4;
  const ListId list =
      draw_list(choice < 2 ? hubs_ : accounts_, choice < 3 ? Direction::In : Direction::Out,
                Access::Write, choice < 2 ? EdgeType::Follow : draw_type());
  prepare_add(operation, OperationClass::Add,
              list.get_edge(get_graph().planner.choose_new_neighbor(list)));
}

void StandardSource::create_removal(Operation& operation) {
  if (added_edges_.empty() || get_random()() % 2 == 0) {
    if (const auto removal = get_graph().planner.choose_removal()) {
      return prepare_removal(operation, *removal);
    }
  }
  if (added_edges_.empty()) return create_add(operation);
  std::swap(added_edges_[get_random()() % added_edges_.size()], added_edges_.back());
  prepare_removal(operation, {.edge = added_edges_.back()});
  added_edges_.pop_back();
}

Verdict StandardSource::complete_operation(const Operation& operation, const Outcome& outcome) {
  Verdict verdict = GraphSource::complete_operation(operation, outcome);
  if (!outcome.error.empty() || !verdict.violation.empty()) return verdict;
  if (operation.kind == OperationKind::Add && added_edges_.size() < max_added_edge_count) {
    added_edges_.push_back(operation.edge);
  } else if (operation.kind == OperationKind::Add) {
    added_edges_[get_random()() % max_added_edge_count] = operation.edge;
  } else if (operation.needs_cursor && !outcome.is_last_page &&
             (!operation.cursor.empty() || open_scans_.size() < open_scan_count)) {
    open_scans_.push_back({operation.list, outcome.neighbors.back(), std::string(outcome.cursor)});
  }
  return verdict;
}

}  // namespace hivegraph::bench
