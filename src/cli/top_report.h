#pragma once

#include <nlohmann/json.hpp>

namespace hivegraph::cli {

// Prints the reply to ADMIN.TOP as tables.
void print_top(const nlohmann::ordered_json& top);

}  // namespace hivegraph::cli
