// The commands that stock Redis clients need in order to connect.
#include <absl/strings/ascii.h>

#include "server/commands/commands.h"
#include "server/monitoring/metrics.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

constexpr size_t max_client_name_size_bytes = 256;

std::string_view read_client_name(ArgumentReader& arguments) {
  const std::string_view name = arguments.read_string("SETNAME");
  if (name.size() > max_client_name_size_bytes) {
    arguments.set_error(fmt::format("client name must be at most {} bytes, got {}",
                                    max_client_name_size_bytes, name.size()));
  }
  return name;
}

void reject_subcommand(ArgumentReader& arguments) {
  arguments.set_error("unknown subcommand " + quote_argument(arguments.read_string("subcommand")));
}

// Gives the session the user's role and calls `on_success`, or fails the request.
void log_in(Request& request, std::string_view user, std::string_view password,
            Callback<> on_success) {
  Services& services = request.get_services();
  services.authenticator.authenticate_user(
      user, password, services.reactor,
      [&request, name = std::string(user),
       on_success = std::move(on_success)](absl::StatusOr<Role> role) mutable {
        if (!role.ok()) return request.complete_with_status(role.status());
        // The users can have been reloaded during the check.
        if (*role != Role::None) role = request.get_services().authenticator.get_role(name);
        if (*role == Role::None) {
          return request.fail(ErrorKind::WrongPassword, "invalid username-password pair");
        }
        request.get_session().role = *role;
        request.get_session().user_name = std::move(name);
        on_success();
      });
}

void write_server_properties(ReplyWriter& writer, const Session& session) {
  writer.write_map_header(7);
  for (const char* text : {"server", "hivegraph", "version", HIVEGRAPH_VERSION, "proto"}) {
    writer.write_bulk_string(text);
  }
  writer.write_integer(static_cast<uint64_t>(session.version));
  writer.write_bulk_string("id");
  writer.write_integer(session.id);
  for (const char* text : {"mode", "standalone", "role", "master", "modules"}) {
    writer.write_bulk_string(text);
  }
  writer.write_array_header(0);
}

// Writes the name, arity, flags, three key positions and four empty lists that Redis 7 has.
void write_command_description(ReplyWriter& writer, const CommandSpec* command) {
  if (command == nullptr) return writer.write_null();
  writer.write_array_header(10);
  writer.write_bulk_string(absl::AsciiStrToLower(std::string(command->name)));
  const int64_t arity = command->min_argument_count + 1;
  writer.write_integer(command->max_argument_count == command->min_argument_count ? arity : -arity);
  writer.write_array_header(1);
  writer.write_simple_string(command->is_write() ? "write" : "readonly");
  for (int index = 0; index < 3; ++index) writer.write_integer(0);
  for (int index = 0; index < 4; ++index) writer.write_array_header(0);
}

void complete_with_empty_map(Request& request) {
  request.complete([](ReplyWriter& writer) { writer.write_map_header(0); });
}

}  // namespace

void negotiate_protocol(Request& request, ArgumentReader& arguments) {
  Session& session = request.get_session();
  ProtocolVersion version = session.version;
  if (arguments.consume_keyword("2")) {
    version = ProtocolVersion::Resp2;
  } else if (arguments.consume_keyword("3")) {
    version = ProtocolVersion::Resp3;
  } else if (!arguments.empty()) {
    return request.fail(
        ErrorKind::NoProtocol,
        "protocol version must be 2 or 3, got " + quote_argument(arguments.read_string("version")));
  }
  std::optional<std::array<std::string_view, 2>> credentials;
  std::string name = session.name;
  while (!arguments.empty()) {
    if (arguments.consume_keyword("AUTH")) {
      credentials = {arguments.read_string("user"), arguments.read_string("password")};
    } else if (arguments.consume_keyword("SETNAME")) {
      name = read_client_name(arguments);
    } else {
      arguments.set_error("the options of HELLO are AUTH and SETNAME");  // It could be a password.
    }
  }
  if (!arguments.ok()) return;
  const auto apply_options = [&request, &session, version, name] {
    session.version = version;
    session.name = name;
    request.complete([&](ReplyWriter& writer) { write_server_properties(writer, session); });
  };
  if (credentials) return log_in(request, (*credentials)[0], (*credentials)[1], apply_options);
  if (session.role != Role::None) return apply_options();
  request.fail(ErrorKind::NoAuthentication, "HELLO needs its AUTH option or an earlier AUTH");
}

void authenticate_session(Request& request, ArgumentReader& arguments) {
  const std::string_view user = arguments.size() == 2 ? arguments.read_string("user") : "default";
  log_in(request, user, arguments.read_string("password"),
         [&request] { request.complete_with_status(absl::OkStatus()); });
}

void answer_ping(Request& request, ArgumentReader& arguments) {
  if (!arguments.empty()) return echo_message(request, arguments);
  request.complete([](ReplyWriter& writer) { writer.write_simple_string("PONG"); });
}

void echo_message(Request& request, ArgumentReader& arguments) {
  request.complete_with_string(arguments.read_string("message"));
}

void quit_session(Request& request, ArgumentReader& /*arguments*/) {
  request.get_session().has_quit = true;
  request.complete_with_status(absl::OkStatus());
}

void get_info(Request& request, ArgumentReader& /*arguments*/) {
  Services& services = request.get_services();
  spawn_task(services.monitor->sample_node(services), [&request](const NodeSample& sample) {
    request.complete_with_string(format_info(sample));
  });
}

void describe_commands(Request& request, ArgumentReader& arguments) {
  const CommandTable& table = get_command_table();
  if (arguments.consume_keyword("DOCS")) return complete_with_empty_map(request);
  if (arguments.consume_keyword("COUNT")) {
    return request.complete(
        [&](ReplyWriter& writer) { writer.write_integer(table.get_commands().size()); });
  }
  if (!arguments.empty() && !arguments.consume_keyword("INFO")) return reject_subcommand(arguments);
  std::vector<const CommandSpec*> commands;
  while (!arguments.empty()) commands.push_back(table.find_command(arguments.read_string("name")));
  if (commands.empty()) {
    for (const CommandSpec& command : table.get_commands()) commands.push_back(&command);
  }
  request.complete([&](ReplyWriter& writer) {
    writer.write_array_header(commands.size());
    for (const CommandSpec* command : commands) write_command_description(writer, command);
  });
}

void configure_client(Request& request, ArgumentReader& arguments) {
  Session& session = request.get_session();
  if (arguments.consume_keyword("SETNAME")) {
    const std::string_view name = read_client_name(arguments);
    if (!arguments.ok()) return;
    session.name = name;
    request.complete_with_status(absl::OkStatus());
  } else if (arguments.consume_keyword("SETINFO")) {
    request.complete_with_status(absl::OkStatus());
  } else if (arguments.consume_keyword("GETNAME")) {
    request.complete([&](ReplyWriter& writer) {
      session.name.empty() ? writer.write_null() : writer.write_bulk_string(session.name);
    });
  } else if (arguments.consume_keyword("ID")) {
    request.complete([&](ReplyWriter& writer) { writer.write_integer(session.id); });
  } else {
    reject_subcommand(arguments);
  }
}

void select_database(Request& request, ArgumentReader& arguments) {
  arguments.read_integer("database index", 0, 0);
  if (arguments.ok()) request.complete_with_status(absl::OkStatus());
}

// Hivegraph has none of Redis's parameters, and Redis also answers an unknown one with no entry.
void get_config(Request& request, ArgumentReader& arguments) {
  if (!arguments.consume_keyword("GET")) return reject_subcommand(arguments);
  complete_with_empty_map(request);
}

}  // namespace hivegraph::server
