// COMMAND and its subcommands, in the formats of Redis 7.
#include <absl/strings/ascii.h>

#include "server/commands/command_syntax.h"
#include "server/commands/commands.h"

namespace hivegraph::server {
namespace {

std::string convert_to_lower_case(std::string_view text) {
  return absl::AsciiStrToLower(std::string(text));
}

void write_field(ReplyWriter& writer, std::string_view name, std::string_view value) {
  writer.write_bulk_string(name);
  writer.write_bulk_string(value);
}

// Writes the name, arity, flags, first key, last key, key step, and four empty lists.
void write_description(ReplyWriter& writer, const CommandSpec* command) {
  if (command == nullptr) return writer.write_null();
  writer.write_array_header(10);
  writer.write_bulk_string(convert_to_lower_case(command->name));
  const int64_t arity = command->min_argument_count + 1;
  writer.write_integer(command->max_argument_count == command->min_argument_count ? arity : -arity);
  writer.write_array_header(1);
  writer.write_simple_string(command->is_write() ? "write" : "readonly");
  // With a second key, a cluster client would refuse a command whose keys are in different slots.
  writer.write_integer(command->help.key_index);
  writer.write_integer(command->help.key_index);
  writer.write_integer(command->help.key_index == 0 ? 0 : 1);
  for (int index = 0; index < 4; ++index) writer.write_array_header(0);
}

void write_arguments(ReplyWriter& writer, const std::vector<SyntaxNode>& nodes) {
  writer.write_bulk_string("arguments");
  writer.write_array_header(nodes.size());
  for (const SyntaxNode& node : nodes) {
    const bool is_token = node.type == "pure-token";
    const size_t flag_count = size_t{node.is_optional} + size_t{node.is_repeated};
    writer.write_map_header(is_token || !node.children.empty() ? 4 : 3);
    write_field(writer, "name", convert_to_lower_case(node.text));
    write_field(writer, "type", node.type);
    if (is_token) write_field(writer, "token", node.text);
    writer.write_bulk_string("flags");
    writer.write_array_header(flag_count);
    if (node.is_optional) writer.write_simple_string("optional");
    if (node.is_repeated) writer.write_simple_string("multiple");
    if (!node.children.empty()) write_arguments(writer, node.children);
  }
}

void write_documentation(ReplyWriter& writer, const CommandSpec& command) {
  const size_t dot_index = command.name.find('.');
  const std::string name = convert_to_lower_case(command.name);
  writer.write_bulk_string(name);
  writer.write_map_header(3);
  write_field(writer, "summary", command.help.summary);
  write_field(writer, "group",
              dot_index == std::string::npos ? "connection" : name.substr(0, dot_index));
  write_arguments(writer, parse_syntax(command.help.syntax));
}

// Returns all commands if no name follows, and null for an unknown name.
std::vector<const CommandSpec*> read_commands(ArgumentReader& arguments) {
  const CommandTable& table = get_command_table();
  std::vector<const CommandSpec*> commands;
  while (!arguments.empty()) commands.push_back(table.find_command(arguments.read_string("name")));
  if (commands.empty()) {
    for (const CommandSpec& command : table.get_commands()) commands.push_back(&command);
  }
  return commands;
}

}  // namespace

void describe_commands(Request& request, ArgumentReader& arguments) {
  if (arguments.consume_keyword("COUNT")) {
    request.complete([](ReplyWriter& writer) {
      writer.write_integer(get_command_table().get_commands().size());
    });
  } else if (arguments.consume_keyword("DOCS")) {
    std::vector<const CommandSpec*> commands = read_commands(arguments);
    std::erase(commands, nullptr);
    request.complete([&](ReplyWriter& writer) {
      writer.write_map_header(commands.size());
      for (const CommandSpec* command : commands) write_documentation(writer, *command);
    });
  } else if (arguments.empty() || arguments.consume_keyword("INFO")) {
    const std::vector<const CommandSpec*> commands = read_commands(arguments);
    request.complete([&](ReplyWriter& writer) {
      writer.write_array_header(commands.size());
      for (const CommandSpec* command : commands) write_description(writer, command);
    });
  } else {
    reject_subcommand(arguments);
  }
}

}  // namespace hivegraph::server
