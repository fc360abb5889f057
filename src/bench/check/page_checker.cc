#include "bench/check/page_checker.h"

#include <fmt/core.h>

#include <algorithm>

#include "bench/model/edge_properties.h"

namespace hivegraph::bench {
namespace {

bool is_allowed(Presence presence, bool is_returned) {
  return presence != (is_returned ? Presence::Forbidden : Presence::Required);
}

std::string describe_violation(std::string_view origin, Link link, bool is_returned) {
  return fmt::format("{} neighbor {} with time {} is {}", origin, link.neighbor, link.time_ms,
                     is_returned ? "returned after its removal" : "missing or out of order");
}

// `neighbor` refers to an element of `page.neighbors`.
bool has_wrong_time(const ObservedPage& page, const uint64_t& neighbor, Link expected) {
  return !page.times_ms.empty() &&
         page.times_ms[&neighbor - page.neighbors.data()] != expected.time_ms;
}

std::string describe_wrong_time(Link expected) {
  return fmt::format("neighbor {} does not have time {}", expected.neighbor, expected.time_ms);
}

}  // namespace

Verdict PageChecker::check_page(const ObservedPage& page) {
  const std::string violation = find_violation(page);
  if (violation.empty()) return {.is_checked = true};
  return {.is_checked = true,
          .violation = fmt::format("{} page of {} {} with {} links: {}",
                                   page.previous_neighbor ? "continued" : "first",
                                   client::get_direction_name(page.list.direction),
                                   page.list.vertex, page.neighbors.size(), violation)};
}

// Every added link is newer than every generated link, so a page has two parts.
std::string PageChecker::find_violation(const ObservedPage& page) {
  for (size_t index = 0; index < page.properties.size(); ++index) {
    if (page.properties[index] != create_properties(page.list.get_edge(page.neighbors[index]))) {
      return fmt::format("neighbor {} has wrong properties", page.neighbors[index]);
    }
  }
  const auto find_time = [&](uint64_t neighbor) {
    return graph_.model.find_edge_time(page.list.get_edge(neighbor));
  };
  if (const auto previous = page.previous_neighbor) {
    if (std::ranges::count(page.neighbors, *previous) > 0) {
      return fmt::format("neighbor {} is in the previous page too", *previous);
    }
    if (const auto time_ms = find_time(*previous)) {
      return check_generated_links(page, {*time_ms, *previous}, page.neighbors);
    }
  }
  const auto first_generated = std::ranges::find_if(
      page.neighbors, [&](uint64_t neighbor) { return find_time(neighbor).has_value(); });
  const std::span added(page.neighbors.begin(), first_generated);
  std::string violation = check_added_neighbors(page.list, added);
  if (violation.empty()) violation = check_history(page, added);
  if (!violation.empty()) return violation;
  return check_generated_links(page, list_start, page.neighbors.subspan(added.size()));
}

std::string PageChecker::check_added_neighbors(ListId list, std::span<const uint64_t> neighbors) {
  for (const uint64_t neighbor : neighbors) {
    if (!graph_.planner.could_be_added(list.get_edge(neighbor))) {
      return fmt::format("neighbor {} was never added", neighbor);
    }
  }
  sorted_neighbors_.assign(neighbors.begin(), neighbors.end());
  std::ranges::sort(sorted_neighbors_);
  const auto duplicate = std::ranges::adjacent_find(sorted_neighbors_);
  if (duplicate == sorted_neighbors_.end()) return {};
  return fmt::format("neighbor {} is returned twice", *duplicate);
}

std::string PageChecker::check_history(const ObservedPage& page,
                                       std::span<const uint64_t> neighbors) {
  graph_.history.copy_links(page.list, history_);
  const auto end = history_.rend();
  const auto find_neighbor = [&](auto first, auto last, uint64_t neighbor) {
    return std::find_if(first, last,
                        [&](const AddedLink& added) { return added.link.neighbor == neighbor; });
  };
  auto next = history_.rbegin();
  const auto skip_until = [&](auto position) {
    while (next != position && is_allowed(next->get_presence(page.send_time), false)) ++next;
    return next == position;
  };
  if (page.previous_neighbor) {
    next = find_neighbor(next, end, *page.previous_neighbor);
    if (next == end) return {};  // The page's position among the added links is unknown.
    ++next;
  }

  bool covers_history = page.is_last || neighbors.size() < page.neighbors.size();
  for (const uint64_t& neighbor : neighbors) {
    const auto match = find_neighbor(next, end, neighbor);
    if (match != end) {
      if (!skip_until(match)) return describe_violation("added", next->link, false);
      if (!is_allowed(next->get_presence(page.send_time), true)) {
        return describe_violation("added", next->link, true);
      }
      if (has_wrong_time(page, neighbor, next->link)) return describe_wrong_time(next->link);
      ++next;
    } else if (find_neighbor(history_.rbegin(), next, neighbor) != next) {
      return fmt::format("added neighbor {} is out of order", neighbor);
    } else if (graph_.planner.get_sequences().get_client().count == 1) {
      covers_history = true;  // Without other clients, an unknown link is older than the history.
    }
  }
  if (covers_history && !skip_until(end)) return describe_violation("added", next->link, false);
  return {};
}

std::string PageChecker::check_generated_links(const ObservedPage& page, Link after,
                                               std::span<const uint64_t> neighbors) const {
  const uint64_t first_extra_number = graph_.model.get_removable_edge_count();
  const Presence extra_presence = page.send_time < graph_.extra_edges_loaded_time.load()
                                      ? Presence::Optional
                                      : Presence::Required;
  LinkIterator iterator(graph_.model, page.list, after);
  while (!neighbors.empty() || page.is_last) {
    const std::optional<NumberedLink> expected = iterator.read_link();
    if (!expected) break;
    const bool is_returned = !neighbors.empty() && neighbors.front() == expected->link.neighbor;
    const Presence presence =
        expected->edge_number >= first_extra_number
            ? extra_presence
            : graph_.planner.get_presence(expected->edge_number, page.send_time);
    if (!is_allowed(presence, is_returned)) {
      return describe_violation("generated", expected->link, is_returned);
    }
    if (!is_returned) continue;
    if (has_wrong_time(page, neighbors.front(), expected->link)) {
      return describe_wrong_time(expected->link);
    }
    neighbors = neighbors.subspan(1);
  }
  if (neighbors.empty()) return {};
  return fmt::format("neighbor {} is unexpected or out of order", neighbors.front());
}

}  // namespace hivegraph::bench
