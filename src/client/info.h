// Reads the fields of a node's INFO reply.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <string_view>

#include "hivegraph/client.h"

namespace hivegraph::client {

inline std::optional<std::string> find_info_field(const std::string& info, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:", name);
  const size_t prefix_index = info.find(prefix);
  if (prefix_index == std::string::npos) return std::nullopt;
  const size_t value_index = prefix_index + prefix.size();
  return info.substr(value_index, info.find_first_of("\r\n", value_index) - value_index);
}

inline std::string get_info_field(Client& client, std::string_view name) {
  const std::string info = client.execute({"INFO"}, Retry::Always).get_string();
  if (std::optional<std::string> value = find_info_field(info, name)) return *std::move(value);
  throw Error(ErrorCode::Protocol,
              fmt::format("INFO has no field {}; expected a Hivegraph node", name));
}

}  // namespace hivegraph::client
