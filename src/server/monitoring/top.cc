#include "server/monitoring/top.h"

#include <nlohmann/json.hpp>

#include <cmath>
#include <map>

namespace hivegraph::server {
namespace {

// A node reports more than is shown, because the sums over the nodes can have another order.
constexpr size_t max_merged_count = 64;
constexpr size_t max_shown_count = 10;
constexpr size_t max_shown_detail_count = 3;

// Folds the elements of equal keys into the heaviest of them, and sorts the results by `weight`.
template <typename Element>
std::vector<Element> merge_elements(std::vector<Element> elements, double Element::* weight,
                                    auto get_key, auto add_fields) {
  std::ranges::sort(elements, std::greater(), weight);
  std::map<decltype(get_key(elements.front())), size_t> indexes;  // Keys point into `elements`.
  std::vector<Element> totals;
  for (const Element& element : elements) {
    const auto [entry, is_new] = indexes.try_emplace(get_key(element), totals.size());
    if (is_new) {
      totals.push_back(element);
    } else {
      totals[entry->second].*weight += element.*weight;
      add_fields(totals[entry->second], element);
    }
  }
  std::ranges::sort(totals, std::greater(), weight);
  totals.resize(std::min(totals.size(), max_merged_count));
  return totals;
}

std::vector<TopReport::Wait> merge_waits(std::vector<TopReport::Wait> waits, auto get_key) {
  return merge_elements(std::move(waits), &TopReport::Wait::seconds_per_second, get_key,
                        [](TopReport::Wait& total, const TopReport::Wait& wait) {
                          total.slow_request_count += wait.slow_request_count;
                        });
}

double round_rate(double rate) { return std::round(rate * 1000) / 1000; }

Json describe_first(const auto& elements, size_t max_count, auto describe) {
  Json array = Json::array();
  for (const auto& element : std::span(elements).first(std::min(elements.size(), max_count))) {
    array.push_back(describe(element));
  }
  return array;
}

Json describe_client(const ClientIdentity& client, const Viewer& viewer) {
  if (!viewer.can_access(client.user)) return {{"is_hidden", true}};
  return {{"host", client.get_host()}, {"name", client.name}, {"user", client.user}};
}

Json add_totals(Json description, const TopReport::Wait& wait) {
  description["wait_seconds_per_second"] = round_rate(wait.seconds_per_second);
  description["slow_request_count"] = wait.slow_request_count;
  return description;
}

Json describe_waits(const cluster::ClusterView& view, const std::vector<TopReport::Wait>& waits,
                    const Viewer& viewer) {
  using Wait = TopReport::Wait;
  const auto get_cause = [](const Wait& wait) { return std::pair(wait.node, wait.stage); };
  std::vector<Wait> causes = merge_waits(waits, get_cause);
  // The ordinary waits of many fast requests must not hide the cause of the slow ones.
  std::ranges::sort(causes, std::greater(), [](const Wait& wait) {
    return std::pair(wait.slow_request_count, wait.seconds_per_second);
  });
  return describe_first(causes, max_shown_count, [&](const Wait& cause) {
    std::vector<Wait> parts = waits;
    std::erase_if(parts, [&](const Wait& wait) { return get_cause(wait) != get_cause(cause); });
    Json description = add_totals({{"node", get_client_address(view, cause.node)},
                                   {"stage", trace::get_stage_name(cause.stage)}},
                                  cause);
    description["commands"] = describe_first(
        merge_waits(parts, [](const Wait& wait) { return wait.command; }), max_shown_detail_count,
        [](const Wait& wait) { return add_totals({{"command", wait.command}}, wait); });
    description["clients"] = describe_first(
        merge_waits(parts, [](const Wait& wait) { return wait.client.get_group(); }),
        max_shown_detail_count,
        [&](const Wait& wait) { return add_totals(describe_client(wait.client, viewer), wait); });
    return description;
  });
}

}  // namespace

TopReport merge_top_reports(std::span<const TopReport> reports) {
  const auto concatenate = [reports]<typename Element>(std::vector<Element> TopReport::* field) {
    std::vector<Element> elements;
    for (const TopReport& report : reports) {
      std::ranges::copy(report.*field, std::back_inserter(elements));
    }
    return elements;
  };
  const auto add_nothing = [](auto& /*total*/, const auto& /*element*/) {};
  return {.clients = merge_elements(
              concatenate(&TopReport::clients), &TopReport::Client::cost_per_second,
              [](const TopReport::Client& client) { return client.connection.get_group(); },
              add_nothing),
          .commands = merge_elements(
              concatenate(&TopReport::commands), &TopReport::Command::cost_per_second,
              [](const TopReport::Command& command) { return command.name; },
              [](TopReport::Command& total, const TopReport::Command& command) {
                total.requests_per_second += command.requests_per_second;
              }),
          .lists = merge_elements(
              concatenate(&TopReport::lists), &TopReport::List::cost_per_second,
              [](const TopReport::List& entry) { return entry.list; }, add_nothing),
          .waits = merge_waits(concatenate(&TopReport::waits), [](const TopReport::Wait& wait) {
            return std::tuple(wait.node, wait.stage, wait.command, wait.client.get_group());
          })};
}

Json describe_top(const cluster::ClusterView& view, const TopReport& report, const Viewer& viewer) {
  const auto describe_client_cost = [&](const TopReport::Client& client) {
    Json description = describe_client(client.connection, viewer);
    description["cost_per_second"] = round_rate(client.cost_per_second);
    description["command"] = client.command;
    if (viewer.can_access(client.connection.user)) {
      description["node"] = get_client_address(view, client.node);
      description["id"] = client.connection.id;
    }
    return description;
  };
  const auto describe_command_cost = [](const TopReport::Command& command) {
    return Json{{"command", command.name},
                {"cost_per_second", round_rate(command.cost_per_second)},
                {"requests_per_second", round_rate(command.requests_per_second)}};
  };
  const auto describe_list_cost = [&](const TopReport::List& entry) {
    Json description = describe_list(view, entry.list);
    description["cost_per_second"] = round_rate(entry.cost_per_second);
    return description;
  };
  return {{"waits", describe_waits(view, report.waits, viewer)},
          {"clients", describe_first(report.clients, max_shown_count, describe_client_cost)},
          {"commands", describe_first(report.commands, max_shown_count, describe_command_cost)},
          {"lists", describe_first(report.lists, max_shown_count, describe_list_cost)}};
}

}  // namespace hivegraph::server
