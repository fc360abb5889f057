#pragma once

#include "server/monitoring/http_server.h"
#include "server/monitoring/readiness_probe.h"
#include "server/services.h"

namespace hivegraph::server {

// Serves the probes, the metrics and the dashboard. All but the probes need a user's credentials,
// if the node has a users file.
Task<HttpResponse> route_http_request(Services& services, ReadinessProbe& readiness_probe,
                                      HttpRequest request);

}  // namespace hivegraph::server
