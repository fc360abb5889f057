// Combines and presents the reports behind `status --top`.
#pragma once

#include <optional>

#include "server/frontend/top_report.h"
#include "server/monitoring/cluster_json.h"
#include "server/users.h"

namespace hivegraph::server {

// The user who asks for a report about clients.
struct Viewer {
  Role role = Role::None;
  std::string user;

  // Other users' connections need the role `admin`.
  bool can_access(std::string_view owner) const { return role == Role::Admin || owner == user; }
};

// Adds up equal elements, and keeps the greatest of each kind, in descending order.
TopReport merge_top_reports(std::span<const TopReport> reports);

// `report` must be merged.
Json describe_top(const cluster::ClusterView& view, const TopReport& report, const Viewer& viewer);

}  // namespace hivegraph::server
