#include "cli/top_report.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "cli/report_table.h"

namespace hivegraph::cli {
namespace {

using Json = nlohmann::ordered_json;

// A client chooses its name, which must not control the terminal.
std::string format_client(const Json& client) {
  if (client.value("is_hidden", false)) return "(another user's)";
  const std::string name = absl::Utf8SafeCHexEscape(client.value("name", ""));
  const std::string user = client.value("user", "");
  return fmt::format("{}{}{}", name.empty() ? "" : "'" + name + "' ",
                     user.empty() ? "" : user + "@", client.value("host", ""));
}

void print_section(std::string_view title, const Json& rows,
                   const std::vector<std::string>& columns) {
  fmt::print("\n{}:{}\n", title, rows.empty() ? " none" : "");
  if (!rows.empty()) print_table(rows, columns);
}

}  // namespace

void print_top(const Json& top) {
  Json waits = top.at("waits");
  for (Json& wait : waits) {
    wait["slow_requests"] = wait.at("slow_request_count");
    wait["wait_ms_per_second"] = 1000 * wait.at("wait_seconds_per_second").get<double>();
    wait["command"] = wait.at("commands").at(0).at("command");
    wait["client"] = format_client(wait.at("clients").at(0));
  }
  Json clients = top.at("clients");
  for (Json& client : clients) {
    client["client"] = format_client(client);
    client["connection"] =
        client.contains("id")
            ? fmt::format("ID {} on {}", client.at("id").dump(), client.value("node", ""))
            : "";
  }
  print_section("Where requests waited longest in the last 10 to 20 s", waits,
                {"node", "stage", "slow_requests", "wait_ms_per_second", "command", "client"});
  print_section("Most expensive clients", clients,
                {"client", "cost_per_second", "command", "connection"});
  print_section("Most expensive commands", top.at("commands"),
                {"command", "cost_per_second", "requests_per_second"});
  print_section("Most expensive lists", top.at("lists"),
                {"type", "direction", "vertex", "cost_per_second"});
  for (const Json& node : top.at("silent_nodes")) {
    fmt::print("Node {} did not answer, so its clients are missing\n", node.get<std::string>());
  }
}

}  // namespace hivegraph::cli
