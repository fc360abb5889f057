#include "simulation/workloads/scan_workload.h"

#include <absl/container/flat_hash_set.h>

#include "simulation/workloads/payload.h"

namespace hivegraph::simulation {
namespace {

using graph::LinkRange;

void check_page_shape(const TrackedList& list, const ScanOptions& options, const PageCopy& page) {
  const graph::ScanOrder order = options.order;
  LinkRange remaining_range = options.range;
  absl::flat_hash_set<graph::VertexId> neighbors(page.links.size());
  for (const graph::Link link : page.links) {
    HIVEGRAPH_CHECK(remaining_range.contains(link) && list.edges.contains(link.neighbor),
                    "list {}: neighbor {} at time {} is repeated, out of order or unknown",
                    format_list(list.id), link.neighbor, link.time_ms);
    HIVEGRAPH_CHECK(neighbors.insert(link.neighbor).second,
                    "list {}: one page holds neighbor {} twice", format_list(list.id),
                    link.neighbor);
    remaining_range = remaining_range.get_remainder(get_next_link(link, order), order);
  }
  const size_t link_count = page.links.size();
  HIVEGRAPH_CHECK(
      page.remaining_range ? link_count == options.page_limit : link_count <= options.page_limit,
      "list {}: a page has {} links for limit {}", format_list(list.id), link_count,
      options.page_limit);
  const LinkRange cursor = page.remaining_range.value_or(remaining_range);
  HIVEGRAPH_CHECK(!is_before(cursor.get_start(order), remaining_range.get_start(order), order) &&
                      cursor == remaining_range.get_remainder(cursor.get_start(order), order),
                  "list {}: the cursor repeats a link or changes the scan's bound",
                  format_list(list.id));
}

void record_page(const TrackedList& list, const ScanOptions& options,
                 const Outcome<PageCopy>& outcome) {
  const PageCopy& page = *outcome.result;
  const std::string_view name = list.id.direction == graph::Direction::Out ? "page OUT" : "page IN";
  for (size_t index = 0; options.with_properties && index < page.links.size(); ++index) {
    History& history = list.edges.at(page.links[index].neighbor)->history;
    history.record_outcome(outcome,
                           {.name = name, .expected_properties = page.properties.at(index)});
    if (options.visit_link) options.visit_link(page.links[index], page.properties[index]);
  }
  LinkRange covered_range = options.range;
  if (page.remaining_range && options.order == graph::ScanOrder::Ascending) {
    covered_range.newest = get_predecessor(page.remaining_range->oldest);
  } else if (page.remaining_range) {
    covered_range.oldest = get_successor(page.remaining_range->newest);
  }
  record_links(list, name, covered_range, outcome);
}

}  // namespace

void record_links(const TrackedList& list, std::string_view name, const LinkRange& range,
                  const Outcome<PageCopy>& outcome) {
  const PageCopy& page = *outcome.result;
  for (const auto& [time_ms, neighbor] : page.links) {
    list.edges.at(neighbor)->history.record_outcome(outcome, {name, expect_value(time_ms)});
  }
  const auto [newest, oldest] = range;
  for (const auto& [neighbor, edge] : list.edges) {
    if (std::ranges::find(page.links, neighbor, &graph::Link::neighbor) != page.links.end())
      continue;
    const uint64_t min_time_ms =
        std::max<uint64_t>(oldest.time_ms + (neighbor < oldest.neighbor ? 1 : 0), 1);
    const uint64_t end_time_ms = newest.time_ms + (neighbor <= newest.neighbor ? 1 : 0);
    if (min_time_ms >= end_time_ms) continue;
    edge->history.record_outcome(outcome,
                                 {name, {min_time_ms, end_time_ms - 1, /*is_negated=*/true}});
  }
}

PageCopy copy_page(const graph::Page& page) {
  PageCopy copy{.remaining_range = page.remaining_range};
  for (size_t index = 0; index < page.size(); ++index) copy.links.push_back(page.get_link(index));
  for (const auto payload : page.properties) copy.properties.push_back(parse_payload(payload));
  return copy;
}

Task<std::optional<uint64_t>> scan_list(SimulatedCluster& cluster, const TrackedList& list,
                                        ScanOptions options) {
  uint64_t link_count = 0;
  for (size_t request_count = 0; request_count < options.max_request_count; ++request_count) {
    const auto outcome = co_await cluster.send_data_request<PageCopy>(
        [&](Services& services, MonotonicTime deadline, auto on_done) {
          services.graph.read_page({.list = list.id,
                                    .range = options.range,
                                    .limit = options.page_limit,
                                    .with_properties = options.with_properties,
                                    .order = options.order},
                                   deadline, convert_result(std::move(on_done), copy_page));
        });
    if (outcome.result.ok()) {
      const PageCopy& page = *outcome.result;
      check_page_shape(list, options, page);
      record_page(list, options, outcome);
      link_count += page.links.size();
      if (!page.remaining_range) co_return link_count;
      options.range = *page.remaining_range;
    }
    co_await cluster.sleep_for({0s, options.max_page_delay});
  }
  co_return std::nullopt;
}

Task<std::optional<graph::SubPartition>> draw_sub_partition(SimulatedCluster& cluster,
                                                            const TrackedList& list) {
  const auto outcome = co_await cluster.send_request<std::vector<graph::SubPartition>>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.locate_list(list.id, deadline, std::move(on_done));
      },
      /*timeout=*/500ms);
  if (!outcome.result.ok()) co_return std::nullopt;
  co_return draw_element(cluster, *outcome.result);
}

Task<> scan_parallel_range(SimulatedCluster& cluster, const TrackedList& list, LinkRange window) {
  const auto outcome = co_await cluster.send_request<std::vector<LinkRange>>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.graph.get_scan_ranges(list.id, window, /*range_count=*/5, deadline,
                                       std::move(on_done));
      });
  if (!outcome.result.ok()) co_return;
  graph::Link expected_newest = window.newest;
  for (const LinkRange& range : *outcome.result) {
    HIVEGRAPH_CHECK(range.newest == expected_newest && !range.empty(),
                    "list {}: scan ranges overlap or have a gap", format_list(list.id));
    expected_newest = get_predecessor(range.oldest);
  }
  HIVEGRAPH_CHECK(expected_newest == get_predecessor(window.oldest),
                  "list {}: scan ranges omit the oldest links", format_list(list.id));
  co_await scan_list(cluster, list, {.range = draw_element(cluster, *outcome.result)});
}

}  // namespace hivegraph::simulation
