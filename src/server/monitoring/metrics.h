// The text forms of a node's statistics.
#pragma once

#include <string>

#include "server/monitoring/monitor.h"

namespace hivegraph::server {

// Returns the Prometheus text exposition format, version 0.0.4.
std::string format_prometheus_metrics(const NodeSample& sample, const NodeProfile& profile);

// Returns the reply to ADMIN.PROFILE.
Json describe_profile(const NodeProfile& profile);

// Returns the reply to INFO: lines of `name:value`.
std::string format_info(const NodeSample& sample);

}  // namespace hivegraph::server
