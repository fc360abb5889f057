#include "bench/workloads/standard_source.h"

#include <utility>

namespace hivegraph::bench {
namespace {

// Cumulative shares in thousandths. The remaining 56 are removals.
constexpr uint64_t page_out_end = 600;
constexpr uint64_t page_in_end = page_out_end + 150;
constexpr uint64_t hub_page_end = page_in_end + 83;
constexpr uint64_t add_end = hub_page_end + 111;

constexpr uint64_t continuation_interval = 10;
constexpr size_t open_scan_count = 16;
constexpr size_t max_added_edge_count = 65536;

}  // namespace

StandardSource::StandardSource(ExpectedGraph& graph, const SourceOptions& options)
    : GraphSource(graph, options),
      hubs_(0, GraphModel::hub_count),
      accounts_(GraphModel::hub_count, graph.model.get_account_count() - GraphModel::hub_count),
      hot_key_seed_(options.hot_key_seed) {}

bool StandardSource::create_operation(Operation& operation) {
  const uint64_t choice = get_random()() % 1000;
  if (choice < page_out_end) {
    create_page(operation, OperationClass::PageOut,
                draw_list(accounts_, Direction::Out, Access::Read, operation));
  } else if (choice < page_in_end) {
    create_page(operation, OperationClass::PageIn,
                draw_list(accounts_, Direction::In, Access::Read, operation));
  } else if (choice < hub_page_end) {
    create_hub_page(operation);
  } else if (choice < add_end) {
    create_add(operation);
  } else {
    create_removal(operation);
  }
  return true;
}

// Each epoch rotates the ranks by a random amount. The four combinations of access and direction
// are a further quarter of the population apart, so their hot keys differ.
ListId StandardSource::draw_list(const Population& population, Direction direction, Access access,
                                 const Operation& operation) {
  const uint64_t quarter = 2 * static_cast<uint64_t>(access) + static_cast<uint64_t>(direction);
  const uint64_t rotation =
      hash_integer(get_epoch(operation), hot_key_seed_) / 2 + quarter * population.order.size() / 4;
  const uint64_t offset =
      population.order.map_value(population.ranks.draw_rank(get_random()) + rotation);
  return {direction, get_graph().model.get_ids().get_id(population.first_index + offset)};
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
    create_page(operation, OperationClass::HubPage,
                draw_list(hubs_, Direction::In, Access::Read, operation));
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
                Access::Write, operation);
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
