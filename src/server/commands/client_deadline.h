#pragma once

#include <optional>

#include "kv/write_options.h"
#include "server/frontend/request.h"

namespace hivegraph::server {

// The DEADLINE option of a write, which alone bounds a delay before the command reaches the node.
// Of several the earliest counts, so a client can append its own without parsing the command.
class ClientDeadline {
 public:
  // Consumes the next option if it is DEADLINE.
  bool consume_option(ArgumentReader& arguments);
  // Consumes all remaining arguments of a command whose only other option is the keyword `flag`, if
  // that is not empty. Returns whether `flag` is among them.
  bool read_options(ArgumentReader& arguments, std::string_view flag = "");

  // Returns the earlier of this deadline and that of `request`, with the name of its client. Fails
  // `request` if it has passed.
  std::optional<kv::WriteOptions> limit_request(Request& request) const;

 private:
  uint64_t unix_time_ms_ = UINT64_MAX;
};

}  // namespace hivegraph::server
