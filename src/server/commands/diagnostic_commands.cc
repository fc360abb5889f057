// The commands that find the cause of latency. See docs/monitoring.md.
#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

#include "base/containers.h"
#include "server/commands/commands.h"
#include "server/frontend/frontend.h"
#include "server/monitoring/metrics.h"
#include "server/monitoring/top.h"

namespace hivegraph::server {
namespace {

// A report visits every reactor, so a connection runs few at a time.
constexpr size_t report_reservation_bytes = mebibyte;
constexpr size_t default_slow_request_count = 10;

// Returns false if the handler will run again.
bool reserve_report(Request& request) { return request.reserve_memory(report_reservation_bytes); }

Viewer get_viewer(const Request& request) {
  return {request.get_session().role, request.get_session().user_name};
}

// SLOWLOG

// Returns the newest first.
Task<std::vector<SlowRequest>> collect_slow_requests(Services& services, size_t max_count) {
  std::vector<SlowRequest> entries;
  co_await services.monitor->visit_frontends(services, [&entries](Frontend& frontend) {
    std::ranges::copy(frontend.get_recorder().get_slow_requests(), std::back_inserter(entries));
  });
  std::ranges::sort(entries, std::greater(), &SlowRequest::id);
  entries.resize(std::min({entries.size(), max_count, RequestRecorder::max_slow_request_count}));
  co_return entries;
}

std::vector<std::string> list_arguments(const cluster::ClusterView& view,
                                        const SlowRequest& entry) {
  const std::string name(entry.command->name);
  if (entry.subject.kind == Subject::Kind::None) return {name};
  const Json list = describe_list(view, entry.subject.list);
  const auto get_field = [&list](const char* field) { return list[field].get<std::string>(); };
  if (entry.subject.kind == Subject::Kind::List) {
    return {name, get_field("type"), get_field("direction"), get_field("vertex")};
  }
  return {name, get_field("type"), get_field("vertex"), fmt::to_string(entry.subject.target)};
}

void write_slow_request(ReplyWriter& writer, const SlowRequest& entry, const Services& services,
                        const Viewer& viewer) {
  writer.write_array_header(7);
  writer.write_integer(entry.id);
  writer.write_integer(entry.end_time.time_since_epoch() / 1s);
  writer.write_integer(entry.trace.get_total_us());
  const std::vector<std::string> arguments = list_arguments(services.get_view(), entry);
  writer.write_array_header(arguments.size());
  for (const std::string& argument : arguments) writer.write_bulk_string(argument);
  const bool is_visible = viewer.can_access(entry.client->user);
  writer.write_bulk_string(is_visible ? entry.client->address : "");
  writer.write_bulk_string(is_visible ? entry.client->name : "");

  const trace::Trace::Durations& durations = entry.trace.get_durations_us();
  writer.write_array_header(2 * (durations.size() - std::ranges::count(durations, 0) + 1));
  for (size_t index = 0; index < durations.size(); ++index) {
    if (durations[index] == 0) continue;
    writer.write_bulk_string(trace::stage_names[index]);
    writer.write_integer(durations[index]);
  }
  writer.write_bulk_string("node");
  writer.write_bulk_string(get_awaited_address(services, entry.trace));
}

void get_slow_requests(Request& request, ArgumentReader& arguments) {
  size_t count = default_slow_request_count;
  if (!arguments.empty()) {
    count = arguments.consume_keyword("-1") ? SIZE_MAX : arguments.read_integer("count");
  }
  if (!arguments.ok() || !reserve_report(request)) return;
  spawn_task(collect_slow_requests(request.get_services(), count),
             [&request](const std::vector<SlowRequest>& entries) {
               const Viewer viewer = get_viewer(request);
               request.complete([&](ReplyWriter& writer) {
                 writer.write_array_header(entries.size());
                 for (const SlowRequest& entry : entries) {
                   write_slow_request(writer, entry, request.get_services(), viewer);
                 }
               });
             });
}

void reset_slow_requests(Request& request) {
  if (request.get_session().role != Role::Admin) {
    return request.fail(ErrorKind::NoPermission,
                        fmt::format("SLOWLOG RESET needs the role 'admin', but the user has '{}'",
                                    get_role_name(request.get_session().role)));
  }
  if (!reserve_report(request)) return;
  Services& services = request.get_services();
  spawn_task(
      services.monitor->visit_frontends(
          services, [](Frontend& frontend) { frontend.get_recorder().clear_slow_requests(); }),
      [&request] { request.complete_with_status(absl::OkStatus()); });
}

// CLIENT

// A connection matches if it meets every condition that is set.
struct ClientFilter {
  std::vector<uint64_t> ids;
  std::optional<std::string> address;
  std::optional<std::string> name;
  std::optional<std::string> user;

  bool matches(const Session& session) const {
    return (ids.empty() || contains(ids, session.id)) &&
           (!address || address == session.usage.address) && (!name || name == session.name) &&
           (!user || user == get_user_name(session));
  }

  // Without a users file, every connection has Redis's default user.
  static std::string_view get_user_name(const Session& session) {
    return session.user_name.empty() && session.role != Role::None
               ? "default"
               : std::string_view(session.user_name);
  }
};

// Keeps a name from adding fields or lines to CLIENT LIST.
std::string escape_field(std::string_view text) {
  std::string escaped;
  for (const unsigned char byte : text) {
    escaped += absl::ascii_isgraph(byte) && byte != '%' ? std::string(1, static_cast<char>(byte))
                                                        : fmt::format("%{:02X}", byte);
  }
  return escaped;
}

std::string format_client(const Session& session, const Frontend& frontend) {
  const MonotonicTime now = frontend.get_reactor().get_time();
  const SessionUsage& usage = session.usage;
  return fmt::format(
      "id={} addr={} name={} age={} idle={} cmd={} user={} resp={} cost={}\n", session.id,
      usage.address, escape_field(session.name), (now - usage.accept_time) / 1s,
      (now - std::max(usage.accept_time, usage.last_command_time)) / 1s,
      usage.last_command ? absl::AsciiStrToLower(std::string(usage.last_command->name)) : "NULL",
      ClientFilter::get_user_name(session), static_cast<int>(session.version),
      usage.cost.get_sum(now));
}

Task<std::string> format_clients(Services& services, ClientFilter filter, Viewer viewer) {
  absl::btree_map<uint64_t, std::string> lines;
  co_await services.monitor->visit_frontends(services, [&](Frontend& frontend) {
    frontend.visit_sessions([&](const Session& session) {
      if (filter.matches(session) && viewer.can_access(session.user_name)) {
        lines[session.id] = format_client(session, frontend);
      }
    });
  });
  std::string text;
  for (const auto& [id, line] : lines) text += line;
  co_return text;
}

struct KillResult {
  size_t closed_count = 0;
  size_t denied_count = 0;
};

Task<KillResult> close_clients(Services& services, ClientFilter filter, Viewer viewer,
                               uint64_t own_id) {
  KillResult result;
  co_await services.monitor->visit_frontends(services, [&](Frontend& frontend) {
    frontend.visit_sessions([&](const Session& session) {
      if (session.id == own_id || !filter.matches(session)) return;
      if (!viewer.can_access(session.user_name)) {
        ++result.denied_count;
        return;
      }
      ++result.closed_count;
      frontend.close_connection(session.id);
    });
  });
  co_return result;
}

}  // namespace

void manage_slow_log(Request& request, ArgumentReader& arguments) {
  if (arguments.consume_keyword("GET")) return get_slow_requests(request, arguments);
  if (arguments.size() == 1 && arguments.consume_keyword("RESET")) {
    return reset_slow_requests(request);
  }
  if (arguments.size() != 1 || !arguments.consume_keyword("LEN")) {
    return arguments.set_error("SLOWLOG needs GET [count], LEN or RESET");
  }
  if (!reserve_report(request)) return;
  spawn_task(collect_slow_requests(request.get_services(), SIZE_MAX),
             [&request](const std::vector<SlowRequest>& entries) {
               request.complete([&](ReplyWriter& writer) { writer.write_integer(entries.size()); });
             });
}

void list_clients(Request& request, ArgumentReader& arguments) {
  ClientFilter filter;
  if (arguments.consume_keyword("ID")) {
    do {
      filter.ids.push_back(arguments.read_integer("id", 1));
    } while (!arguments.empty());
  } else if (!arguments.empty() && !(arguments.consume_keyword("TYPE") &&
                                     arguments.consume_keyword("NORMAL") && arguments.empty())) {
    arguments.set_error("the options of CLIENT LIST are ID id [id ...] and TYPE NORMAL");
  }
  if (!arguments.ok() || !reserve_report(request)) return;
  spawn_task(format_clients(request.get_services(), std::move(filter), get_viewer(request)),
             [&request](const std::string& text) { request.complete_with_string(text); });
}

void kill_clients(Request& request, ArgumentReader& arguments) {
  ClientFilter filter;
  do {
    if (filter.ids.empty() && arguments.consume_keyword("ID")) {
      filter.ids.push_back(arguments.read_integer("ID", 1));
    } else if (!filter.address && arguments.consume_keyword("ADDR")) {
      filter.address = arguments.read_string("ADDR");
    } else if (!filter.name && arguments.consume_keyword("NAME")) {
      filter.name = arguments.read_string("NAME");
    } else if (!filter.user && arguments.consume_keyword("USER")) {
      filter.user = arguments.read_string("USER");
    } else {
      arguments.set_error(
          "CLIENT KILL needs one or more of ID id, ADDR host:port, NAME name and USER user");
    }
  } while (!arguments.empty());
  if (!arguments.ok() || !reserve_report(request)) return;
  const bool has_id = !filter.ids.empty();
  spawn_task(
      close_clients(request.get_services(), std::move(filter), get_viewer(request),
                    request.get_session().id),
      [&request, has_id](KillResult result) {
        // For another filter, this error would reveal the names and addresses of others.
        if (has_id && result.denied_count != 0) {
          return request.fail(ErrorKind::NoPermission,
                              "closing another user's connection needs the role 'admin'");
        }
        request.complete([&](ReplyWriter& writer) { writer.write_integer(result.closed_count); });
      });
}

void get_top(Request& request, ArgumentReader& /*arguments*/) {
  if (!require_cluster(request) || !reserve_report(request)) return;
  spawn_task(fetch_cluster_traffic(request.get_services()), [&request](const auto& nodes) {
    request.complete_with_string(serialize_json(
        describe_cluster_top(request.get_services().get_view(), nodes, get_viewer(request))));
  });
}

void get_profile(Request& request, ArgumentReader& /*arguments*/) {
  if (!reserve_report(request)) return;
  Services& services = request.get_services();
  spawn_task(services.monitor->measure_profile(services), [&request](const NodeProfile& profile) {
    request.complete_with_string(serialize_json(describe_profile(profile)));
  });
}

}  // namespace hivegraph::server
