#pragma once

#include "graph/graph_service.h"
#include "server/protocol/reply_writer.h"

namespace hivegraph::server {

struct PageFormat {
  bool with_times = false;
  bool with_properties = false;
  bool is_packed = false;  // Excludes `with_properties`.
};

// Writes the second element of an EDGE.PAGE reply: the links of `page`, in its order.
void write_page_links(ReplyWriter& writer, const graph::Page& page, PageFormat format);

}  // namespace hivegraph::server
