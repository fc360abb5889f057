#include "hivegraph/graph.h"

#include "base/bytes.h"

namespace hivegraph::client {
namespace {

void append_option(const char* keyword, std::optional<uint64_t> value, Command& command) {
  if (value) command.insert(command.end(), {keyword, std::to_string(*value)});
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

bool Graph::remove_edge(uint64_t source, uint64_t target) {
  return client_->execute(build_remove_command(source, target)).get_integer() != 0;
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

uint64_t Graph::get_degree(Direction direction, uint64_t vertex) {
  return client_->execute(build_degree_command(direction, vertex), Retry::Always).get_unsigned();
}

std::vector<std::string> Graph::get_scan_cursors(Direction direction, uint64_t vertex,
                                                 uint32_t cursor_count) {
  Command command = build_list_command("EDGE.CURSORS", direction, vertex);
  command.push_back(std::to_string(cursor_count));
  return decode_strings(client_->execute(command, Retry::Always));
}

Command Graph::build_add_command(uint64_t source, uint64_t target,
                                 const AddOptions& options) const {
  Command command = build_edge_command("EDGE.ADD", source, target);
  append_option("TIME", options.time_ms, command);
  if (options.properties) command.insert(command.end(), {"PROPS", *options.properties});
  return command;
}

Command Graph::build_remove_command(uint64_t source, uint64_t target) const {
  return build_edge_command("EDGE.REMOVE", source, target);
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
  append_option("LIMIT", options.limit, command);
  append_option("SINCE", options.since_ms, command);
  append_option("UNTIL", options.until_ms, command);
  if (options.cursor != initial_cursor) {
    command.insert(command.end(), {"CURSOR", options.cursor});
  }
  command.insert(command.end(), {"WITHTIMES", options.with_properties ? "WITHPROPS" : "PACKED"});
  if (options.with_all_links) command.emplace_back("ALLLINKS");
  return command;
}

Command Graph::build_degree_command(Direction direction, uint64_t vertex) const {
  return build_list_command("EDGE.DEGREE", direction, vertex);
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

std::vector<std::string> get_edge_types(Client& client) {
  return decode_strings(client.execute({"EDGE.TYPES"}, Retry::Always));
}

}  // namespace hivegraph::client
