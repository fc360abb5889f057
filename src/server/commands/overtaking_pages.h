// The parts of the handlers for a page that has overtaken writes, and for those writes. See
// WriteRound.
#pragma once

#include "graph/graph_service.h"
#include "server/frontend/request.h"

namespace hivegraph::server {

// Like GraphService::read_page() for the newest links without properties, but releases the claim
// of `request` once they are read. The result includes the writes that precede `position`.
void read_overtaking_page(Request& request, OvertakenWrites::Position position,
                          const graph::PageRequest& page_request,
                          graph::ResultCallback<graph::Page> on_done);

// Returns the callback for an add of `written.edge` at `written.time_ms`, or for its removal if
// that is nullopt. The callback completes `request`.
graph::ResultCallback<bool> make_write_completion(Request& request, const WrittenEdge& written);

}  // namespace hivegraph::server
