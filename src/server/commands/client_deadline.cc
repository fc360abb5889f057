#include "server/commands/client_deadline.h"

#include <fmt/format.h>

#include "server/services.h"

namespace hivegraph::server {

bool ClientDeadline::consume_option(ArgumentReader& arguments) {
  if (!arguments.consume_keyword("DEADLINE")) return false;
  unix_time_ms_ = std::min(unix_time_ms_, arguments.read_integer("DEADLINE"));
  return true;
}

bool ClientDeadline::read_options(ArgumentReader& arguments, std::string_view flag) {
  bool has_flag = false;
  while (!arguments.empty()) {
    if (!flag.empty() && arguments.consume_keyword(flag)) {
      has_flag = true;
    } else if (!consume_option(arguments)) {
      arguments.reject_option();
    }
  }
  return has_flag;
}

std::optional<kv::WriteOptions> ClientDeadline::limit_request(Request& request) const {
  const Session& session = request.get_session();
  const std::string_view origin = session.name.empty() ? session.user_name : session.name;
  const Reactor& reactor = request.get_services().reactor;
  const WallTime now = reactor.get_wall_time();
  // A later deadline shortens nothing, and could overflow a WallTime.
  const uint64_t max_time_ms = (now + 24h).time_since_epoch() / 1ms;
  const auto create_options = [&](MonotonicTime deadline) {
    kv::WriteOptions options(request.get_write_deadline(deadline), origin);
    options.callback_object = &request;
    return options;
  };
  if (unix_time_ms_ > max_time_ms) return create_options(MonotonicTime::max());
  const Duration remaining = WallTime(std::chrono::milliseconds(unix_time_ms_)) - now;
  if (remaining > 0s) return create_options(reactor.get_time() + remaining);
  request.fail(ErrorKind::Unavailable, fmt::format("DEADLINE {} has passed", unix_time_ms_));
  return std::nullopt;
}

}  // namespace hivegraph::server
