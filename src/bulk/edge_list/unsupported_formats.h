#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace hivegraph::bulk {

// If a file that starts with `prefix` is not delimited text, names its format and a conversion.
std::optional<std::string> describe_unsupported_format(std::string_view prefix);

}  // namespace hivegraph::bulk
