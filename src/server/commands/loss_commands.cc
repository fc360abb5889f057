#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "server/commands/commands.h"
#include "server/commands/edge_arguments.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

// A cursor is 0, or a key of the graph in hexadecimal without its prefix.
std::string read_cursor_key(ArgumentReader& arguments) {
  constexpr size_t max_cursor_size_bytes = 64;
  const std::string_view cursor = arguments.read_string("cursor");
  std::string key(1, graph::key_space_prefix);
  if (cursor.size() % 2 == 0 && !cursor.empty() && cursor.size() <= max_cursor_size_bytes &&
      std::ranges::all_of(cursor, absl::ascii_isxdigit)) {
    key += absl::HexStringToBytes(std::string(cursor));
  } else if (cursor != "0") {
    arguments.set_error("cursor must be 0 or a result of EDGE.LOSSES, got " +
                        quote_argument(cursor));
  }
  return key;
}

void write_losses(ReplyWriter& writer, const graph::LossPage& page) {
  writer.write_array_header(2);
  writer.write_bulk_string(page.next_key.front() == graph::key_space_prefix
                               ? absl::BytesToHexString(page.next_key.substr(1))
                               : "0");
  writer.write_array_header(page.losses.size());
  for (const graph::Loss& loss : page.losses) {
    writer.write_array_header(2);
    writer.write_bulk_decimal(loss.id);
    writer.write_bulk_string(loss.needs_repair() ? "unrepaired" : "repaired");
  }
}

void write_integrity(ReplyWriter& writer, const graph::EdgeIntegrity& copies) {
  constexpr std::array names = {"intact", "lost", "unknown"};
  writer.write_array_header(copies.size());
  for (const graph::Integrity copy : copies) {
    writer.write_bulk_string(names.at(static_cast<size_t>(copy)));
  }
}

void write_key_value_losses(ReplyWriter& writer, const kv::KeyValueLossPage& page) {
  writer.write_array_header(2);
  writer.write_bulk_string(page.next_key);
  writer.write_array_header(page.loss_ids.size());
  for (const uint64_t id : page.loss_ids) writer.write_bulk_decimal(id);
}

}  // namespace

void list_losses(Request& request, ArgumentReader& arguments) {
  const std::string key = read_cursor_key(arguments);
  if (!arguments.ok() || !require_cluster(request)) return;
  request.get_services().graph.read_losses(key, request.get_deadline(),
                                           request.make_completion(write_losses));
}

void list_key_value_losses(Request& request, ArgumentReader& arguments) {
  const std::string_view key = arguments.read_string("start");
  if (!arguments.ok() || !require_cluster(request)) return;
  request.get_services().key_values.read_losses(key, request.get_deadline(),
                                                request.make_completion(write_key_value_losses));
}

void get_integrity(Request& request, ArgumentReader& arguments) {
  const EdgeName name = read_edge_name(arguments);
  const uint64_t time_ms = arguments.read_integer("time", 0, graph::max_time_ms);
  const auto edge = claim_edge_for_read(request, arguments, name);
  if (!edge) return;
  request.get_services().graph.read_integrity(*edge, time_ms, request.get_deadline(),
                                              request.make_completion(write_integrity));
}

void end_repair(Request& request, ArgumentReader& arguments) {
  const std::string key = read_cursor_key(arguments);
  const uint64_t loss_id = arguments.read_integer("id");
  if (!arguments.ok() || !require_cluster(request)) return;
  request.get_services().graph.end_repair(key, loss_id, request.get_deadline(),
                                          request.make_status_completion());
}

}  // namespace hivegraph::server
