#include "server/protocol/page_writer.h"

#include "server/protocol/neighbor_formatter.h"

namespace hivegraph::server {
namespace {

void write_packed_links(ReplyWriter& writer, const graph::Page& page, bool with_times) {
  char* output = writer.allocate_bulk_string(page.size() * sizeof(uint64_t) * (with_times ? 2 : 1));
  for (size_t index = 0; index < page.size(); ++index) {
    const graph::Link link = page.get_link(index);
    output = store_value(output, link.neighbor);
    if (with_times) output = store_value(output, link.time_ms);
  }
}

void write_links_with_properties(ReplyWriter& writer, const graph::Page& page, PageFormat format) {
  writer.write_array_header(page.size());
  for (size_t index = 0; index < page.size(); ++index) {
    const graph::Link link = page.get_link(index);
    writer.write_array_header(format.with_times ? 3 : 2);
    writer.write_bulk_decimal(format_as(link.neighbor));
    if (format.with_times) writer.write_integer(link.time_ms);
    writer.write_bulk_string(page.properties[index]);
  }
}

}  // namespace

void write_page_links(ReplyWriter& writer, const graph::Page& page, PageFormat format) {
  if (format.is_packed) return write_packed_links(writer, page, format.with_times);
  if (format.with_properties) return write_links_with_properties(writer, page, format);
  ByteBuffer& buffer = writer.get_buffer();
  const char* end =
      format.with_times
          ? store_link_array(buffer.extend(get_max_link_array_size(page.size())),
                             page.reversed_links)
          : store_neighbor_array(buffer.extend(get_max_neighbor_array_size(page.size())),
                                 page.reversed_links);
  buffer.resize(end - buffer.data());
}

}  // namespace hivegraph::server
