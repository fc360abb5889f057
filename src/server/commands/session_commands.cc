// The commands that stock Redis clients need in order to connect.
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

void get_time(Request& request, ArgumentReader& /*arguments*/) {
  const Duration time = request.get_services().reactor.get_wall_time().time_since_epoch();
  request.complete([time](ReplyWriter& writer) {
    writer.write_array_header(2);
    writer.write_bulk_decimal(time / 1s);
    writer.write_bulk_decimal(time % 1s / 1us);
  });
}

void get_info(Request& request, ArgumentReader& arguments) {
  constexpr std::string_view cluster_section = "# Cluster\r\ncluster_enabled:1\r\n";
  Services& services = request.get_services();
  // Clients ask this on each new connection, so it does not wait for the other reactors.
  if (arguments.size() == 1 && arguments.consume_keyword("CLUSTER")) {
    return request.complete_with_string(
        fmt::format("{}cluster_id:{}\r\n", cluster_section, services.get_view().cluster_id));
  }
  spawn_task(services.monitor->sample_node(services), [&request,
                                                       cluster_section](const NodeSample& sample) {
    request.complete_with_string(fmt::format("{}\r\n{}", format_info(sample), cluster_section));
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
  } else if (arguments.consume_keyword("CAPA")) {
    while (!arguments.empty()) {  // As in Valkey, an unknown capability is ignored.
      session.expects_closing_notice |= matches_keyword(arguments.read_string("CAPA"), "CLOSING");
    }
    request.complete_with_status(absl::OkStatus());
  } else if (arguments.consume_keyword("GETNAME")) {
    request.complete([&](ReplyWriter& writer) {
      session.name.empty() ? writer.write_null() : writer.write_bulk_string(session.name);
    });
  } else if (arguments.consume_keyword("ID")) {
    request.complete([&](ReplyWriter& writer) { writer.write_integer(session.id); });
  } else if (arguments.consume_keyword("LIST")) {
    list_clients(request, arguments);
  } else if (arguments.consume_keyword("KILL")) {
    kill_clients(request, arguments);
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
  request.complete([](ReplyWriter& writer) { writer.write_map_header(0); });
}

}  // namespace hivegraph::server
