#include "hivegraph/graph.h"

#include "base/bytes.h"

namespace hivegraph::client {
namespace {

void append_option(const char* keyword, std::optional<uint64_t> value, Command& command) {
  if (value) command.insert(command.end(), {keyword, std::to_string(*value)});
}

void append_guards(const char* keyword, const std::vector<EdgeName>& edges, Command& command) {
  for (const auto& [edge_type, source, target] : edges) {
    command.insert(command.end(),
                   {keyword, edge_type, std::to_string(source), std::to_string(target)});
  }
}

void append_window(const TimeWindow& window, Command& command) {
  append_option("SINCE", window.since_ms, command);
  append_option("UNTIL", window.until_ms, command);
}

void append_paging_options(uint32_t limit, const std::string& cursor, Command& command) {
  append_option("LIMIT", limit, command);
  if (cursor != initial_cursor) command.insert(command.end(), {"CURSOR", cursor});
}

std::vector<std::string> decode_strings(const Reply& reply) {
  std::vector<std::string> strings;
  for (const Reply& element : reply.get_array()) strings.push_back(element.get_string());
  return strings;
}

}  // namespace

std::string get_direction_name(Direction direction) {
  return direction == Direction::Out ? "OUT" : "IN";
}

bool Graph::add_edge(uint64_t source, uint64_t target, const AddOptions& options) {
  return client_->execute(build_add_command(source, target, options)).get_integer() != 0;
}

bool Graph::remove_edge(uint64_t source, uint64_t target, const RemoveOptions& options) {
  return client_->execute(build_remove_command(source, target, options)).get_integer() != 0;
}

std::optional<Link> Graph::get_edge(uint64_t source, uint64_t target) {
  const Reply reply = client_->execute(build_get_command(source, target), Retry::Always);
  if (reply.type == ReplyType::Null) return std::nullopt;
  return Link{target, reply.get_element(0).get_unsigned(), reply.get_element(1).get_string()};
}

std::vector<bool> Graph::check_neighbors(Direction direction, uint64_t vertex,
                                         std::span<const uint64_t> neighbors) {
  std::vector<bool> results;
  if (neighbors.empty()) return results;
  const Reply reply =
      client_->execute(build_exists_command(direction, vertex, neighbors), Retry::Always);
  for (const Reply& element : reply.get_array()) results.push_back(element.get_integer() != 0);
  return results;
}

Page Graph::read_page(Direction direction, uint64_t vertex, const PageOptions& options) {
  return decode_page(
      client_->execute(build_page_command(direction, vertex, options), Retry::Always));
}

uint64_t Graph::get_degree(Direction direction, uint64_t vertex, const TimeWindow& window) {
  return client_->execute(build_degree_command(direction, vertex, window), Retry::Always)
      .get_unsigned();
}

std::vector<std::string> Graph::get_scan_cursors(Direction direction, uint64_t vertex,
                                                 uint32_t cursor_count, const TimeWindow& window) {
  Command command = build_list_command("EDGE.CURSORS", direction, vertex);
  command.push_back(std::to_string(cursor_count));
  append_window(window, command);
  return decode_strings(client_->execute(command, Retry::Always));
}

MergePage Graph::merge_lists(Direction direction, std::span<const uint64_t> vertices,
                             const MergeOptions& options) {
  if (vertices.empty()) return {.next_cursor = std::string(initial_cursor)};
  return decode_merge_page(
      client_->execute(build_merge_command(direction, vertices, options), Retry::Always));
}

IntersectionPage Graph::intersect_lists(Direction direction, uint64_t vertex, const ListName& other,
                                        const IntersectionOptions& options) {
  return decode_intersection_page(
      client_->execute(build_intersect_command(direction, vertex, other, options), Retry::Always));
}

Command Graph::build_add_command(uint64_t source, uint64_t target,
                                 const AddOptions& options) const {
  Command command = build_edge_command("EDGE.ADD", source, target);
  append_option("TIME", options.time_ms, command);
  if (options.properties) command.insert(command.end(), {"PROPS", *options.properties});
  if (options.mode != AddMode::Always) {
    command.emplace_back(options.mode == AddMode::IfAbsent ? "NX" : "XX");
  }
  append_option("MAXDEGREE", options.max_degree, command);
  append_guards("IF", options.if_edges, command);
  append_guards("UNLESS", options.unless_edges, command);
  return command;
}

Command Graph::build_remove_command(uint64_t source, uint64_t target,
                                    const RemoveOptions& options) const {
  Command command = build_edge_command("EDGE.REMOVE", source, target);
  append_option("IFTIME", options.if_time_ms, command);
  return command;
}

Command Graph::build_get_command(uint64_t source, uint64_t target) const {
  return build_edge_command("EDGE.GET", source, target);
}

Command Graph::build_exists_command(Direction direction, uint64_t vertex,
                                    std::span<const uint64_t> neighbors) const {
  Command command = build_list_command("EDGE.EXISTS", direction, vertex);
  for (const uint64_t neighbor : neighbors) command.push_back(std::to_string(neighbor));
  return command;
}

Command Graph::build_has_link_command(Direction direction, uint64_t vertex, uint64_t neighbor,
                                      uint64_t time_ms) const {
  Command command = build_list_command("EDGE.HASLINK", direction, vertex);
  command.insert(command.end(), {std::to_string(neighbor), std::to_string(time_ms)});
  return command;
}

Command Graph::build_page_command(Direction direction, uint64_t vertex,
                                  const PageOptions& options) const {
  Command command = build_list_command("EDGE.PAGE", direction, vertex);
  append_paging_options(options.limit, options.cursor, command);
  append_window({options.since_ms, options.until_ms}, command);
  command.insert(command.end(), {"WITHTIMES", options.with_properties ? "WITHPROPS" : "PACKED"});
  if (options.with_all_links) command.emplace_back("ALLLINKS");
  if (options.is_ascending) command.emplace_back("ASC");
  return command;
}

Command Graph::build_degree_command(Direction direction, uint64_t vertex,
                                    const TimeWindow& window) const {
  Command command = build_list_command("EDGE.DEGREE", direction, vertex);
  append_window(window, command);
  return command;
}

Command Graph::build_merge_command(Direction direction, std::span<const uint64_t> vertices,
                                   const MergeOptions& options) const {
  Command command{"EDGE.MERGE", edge_type_, get_direction_name(direction),
                  std::to_string(vertices.size())};
  for (const uint64_t vertex : vertices) command.push_back(std::to_string(vertex));
  append_paging_options(options.limit, options.cursor, command);
  append_window(options.window, command);
  return command;
}

Command Graph::build_intersect_command(Direction direction, uint64_t vertex, const ListName& other,
                                       const IntersectionOptions& options) const {
  Command command = build_list_command("EDGE.INTERSECT", direction, vertex);
  command.insert(command.end(), {other.edge_type, get_direction_name(other.direction),
                                 std::to_string(other.vertex)});
  append_paging_options(options.limit, options.cursor, command);
  return command;
}

Command Graph::build_edge_command(const char* name, uint64_t source, uint64_t target) const {
  return {name, edge_type_, std::to_string(source), std::to_string(target)};
}

Command Graph::build_list_command(const char* name, Direction direction, uint64_t vertex) const {
  return {name, edge_type_, get_direction_name(direction), std::to_string(vertex)};
}

Page decode_page(const Reply& reply) {
  Page page{.next_cursor = reply.get_element(0).get_string()};
  const Reply& body = reply.get_element(1);
  if (body.type == ReplyType::String) {
    ByteReader reader(body.text);
    page.links.resize(body.text.size() / (2 * sizeof(uint64_t)));
    for (Link& link : page.links) {
      link.neighbor = reader.read_value<uint64_t>();
      link.time_ms = reader.read_value<uint64_t>();
    }
    return page;
  }
  page.links.reserve(body.get_array().size());
  for (const Reply& element : body.elements) {
    page.links.push_back({.neighbor = element.get_element(0).get_unsigned(),
                          .time_ms = element.get_element(1).get_unsigned(),
                          .properties = element.get_element(2).get_string()});
  }
  return page;
}

MergePage decode_merge_page(const Reply& reply) {
  MergePage page{.next_cursor = reply.get_element(0).get_string()};
  for (const Reply& element : reply.get_element(1).get_array()) {
    page.links.push_back({.vertex = element.get_element(0).get_unsigned(),
                          .neighbor = element.get_element(1).get_unsigned(),
                          .time_ms = element.get_element(2).get_unsigned()});
  }
  return page;
}

IntersectionPage decode_intersection_page(const Reply& reply) {
  IntersectionPage page{.next_cursor = reply.get_element(0).get_string()};
  for (const Reply& element : reply.get_element(1).get_array()) {
    page.neighbors.push_back(element.get_unsigned());
  }
  return page;
}

std::vector<std::string> get_edge_types(Client& client) {
  return decode_strings(client.execute({"EDGE.TYPES"}, Retry::Always));
}

}  // namespace hivegraph::client
