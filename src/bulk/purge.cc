#include "bulk/purge.h"

#include <algorithm>
#include <atomic>
#include <nlohmann/json.hpp>

#include "base/progress.h"
#include "bulk/verify/losses.h"

namespace hivegraph::bulk {
namespace {

using client::Direction;

constexpr uint32_t removals_per_round_trip = 500;

// One interval of one of the vertex's lists.
struct ListInterval {
  PurgedList& list;
  std::string cursor;
  uint64_t edge_count = 0;
  std::vector<client::Link> self_links;
};

absl::Status remove_links(client::Client& client, uint64_t vertex, const PurgedList& list,
                          std::span<const client::Link> links) {
  const client::Graph graph(client, list.edge_type);
  std::vector<client::Command> removals;
  removals.reserve(links.size());
  for (const client::Link& link : links) {
    removals.push_back(list.direction == Direction::Out
                           ? graph.build_remove_command(vertex, link.neighbor)
                           : graph.build_remove_command(link.neighbor, vertex));
  }
  execute_all(client, removals);
  // A link remains if its index entry is lost or has another time, whatever the removal replied.
  std::vector<client::Command> checks;
  checks.reserve(links.size());
  for (const client::Link& link : links) {
    checks.push_back(
        graph.build_has_link_command(list.direction, vertex, link.neighbor, link.time_ms));
  }
  if (std::ranges::none_of(execute_all(client, checks), &client::Reply::get_integer)) {
    return absl::OkStatus();
  }
  return absl::DataLossError(fmt::format(
      "{} {} {}: a link remains after its removal; run verify --repair, then purge again",
      list.edge_type, get_direction_name(list.direction), vertex));
}

absl::Status purge_interval(client::Client& client, uint64_t vertex, const PurgeOptions& options,
                            ListInterval& interval, ProgressReporter& progress) {
  const PurgedList& list = interval.list;
  client::Graph graph(client, list.edge_type);
  client::PageOptions page_options{.limit = removals_per_round_trip,
                                   .cursor = interval.cursor,
                                   .since_ms = options.since_ms,
                                   .until_ms = options.until_ms};
  page_options.with_all_links = true;
  do {
    client::Page page = graph.read_page(list.direction, vertex, page_options);
    if (list.direction == Direction::In && !options.direction) {
      // The OUT list should have the same edge, so this link is checked last.
      const auto is_self_link = [&](const client::Link& link) { return link.neighbor == vertex; };
      std::ranges::copy_if(page.links, std::back_inserter(interval.self_links), is_self_link);
      std::erase_if(page.links, is_self_link);
    }
    if (!options.is_dry_run) RETURN_IF_ERROR(remove_links(client, vertex, list, page.links));
    interval.edge_count += page.links.size();
    progress.add_count(page.links.size());
    page_options.cursor = page.next_cursor;
  } while (page_options.cursor != client::initial_cursor);
  return absl::OkStatus();
}

absl::StatusOr<std::vector<PurgedList>> select_lists(client::Client& client,
                                                     const PurgeOptions& options) {
  for (const std::string& edge_type : options.edge_types) {
    RETURN_IF_ERROR(check_edge_type_exists(client, edge_type));
  }
  std::vector<PurgedList> lists;
  for (const std::string& edge_type : client::get_edge_types(client)) {
    if (!options.edge_types.empty() && std::ranges::count(options.edge_types, edge_type) == 0) {
      continue;
    }
    for (const Direction direction : {Direction::Out, Direction::In}) {
      if (options.direction.value_or(direction) == direction)
        lists.push_back({edge_type, direction});
    }
  }
  return lists;
}

// Tells the consumers of the change stream which edges of `vertex` must not return.
absl::Status record_purge(client::Client& client, uint64_t vertex,
                          const PurgeOptions& options) try {
  nlohmann::json filters = nlohmann::json::object();
  if (!options.edge_types.empty()) filters["types"] = options.edge_types;
  if (options.direction) filters["direction"] = get_direction_name(*options.direction);
  if (options.since_ms) filters["since"] = *options.since_ms;
  if (options.until_ms) filters["until"] = *options.until_ms;
  client.execute({"CHANGES.MARKPURGE", fmt::to_string(vertex), filters.dump()},
                 client::Retry::Always);
  return absl::OkStatus();
} catch (const client::Error& error) {
  const client::ErrorCode code = error.get_code();
  if (code != client::ErrorCode::Unavailable && code != client::ErrorCode::Indeterminate) throw;
  // The removals may not need that shard.
  return absl::UnavailableError(fmt::format(
      "removed the edges in the lists of vertex {}; purge again once every shard is available, to "
      "record the purge in the change stream: {}",
      vertex, error.what()));
}

}  // namespace

absl::StatusOr<std::vector<PurgedList>> purge_vertex(ClientPool& pool, uint64_t vertex,
                                                     const PurgeOptions& options) {
  if (options.since_ms && options.until_ms && *options.since_ms > *options.until_ms) {
    return absl::InvalidArgumentError(fmt::format("--since must be at most --until {}, got {}",
                                                  *options.until_ms, *options.since_ms));
  }
  ASSIGN_OR_RETURN(std::vector<PurgedList> lists, select_lists(pool.get_control_client(), options));
  std::optional<LossSummary> losses;
  absl::Status loss_status;
  try {
    if (!options.is_dry_run) losses = read_losses(pool.get_control_client());
  } catch (const client::Error& error) {
    if (error.get_code() != client::ErrorCode::Unavailable) throw;
    // The removals may not need that shard.
    loss_status = absl::UnavailableError(
        fmt::format("removed the edges in the lists of vertex {}; purge again once every shard is "
                    "available, to confirm that no other remains: {}",
                    vertex, error.what()));
  }
  if (!options.is_dry_run)
    loss_status.Update(record_purge(pool.get_control_client(), vertex, options));
  std::vector<ListInterval> intervals;
  uint64_t degree_sum = 0;
  for (PurgedList& list : lists) {
    client::Graph graph(pool.get_control_client(), list.edge_type);
    degree_sum += graph.get_degree(list.direction, vertex);
    for (std::string& cursor : graph.get_scan_cursors(list.direction, vertex, pool.size())) {
      intervals.push_back({list, std::move(cursor)});
    }
  }
  ProgressReporter progress("purge", "edges",
                            options.since_ms || options.until_ms ? 0 : degree_sum);
  std::atomic<size_t> next_index = 0;
  RETURN_IF_ERROR(pool.run_workers([&](client::Client& client, size_t /*worker_index*/) {
    for (size_t index = 0; !pool.is_cancelled() && (index = next_index++) < intervals.size();) {
      RETURN_IF_ERROR(purge_interval(client, vertex, options, intervals[index], progress));
    }
    client.wait_for_unanswered_writes();
    return absl::OkStatus();
  }));
  for (const ListInterval& interval : intervals) {
    interval.list.edge_count += interval.edge_count;
    if (options.is_dry_run) continue;
    RETURN_IF_ERROR(
        remove_links(pool.get_control_client(), vertex, interval.list, interval.self_links));
  }
  pool.get_control_client().wait_for_unanswered_writes();
  RETURN_IF_ERROR(loss_status);
  if (losses && losses->needs_repair) {
    return absl::FailedPreconditionError(fmt::format(
        "the lists of vertex {} can lack edges after a recovery or restore; run verify --repair, "
        "then purge again",
        vertex));
  }
  if (losses) RETURN_IF_ERROR(check_no_loss_since(pool.get_control_client(), *losses));
  return lists;
}

}  // namespace hivegraph::bulk
