// Prints JSON reports on standard output.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace hivegraph::cli {

void print_json(const nlohmann::ordered_json& report);

// Prints the members named `columns` of an array of objects, aligned under a header.
void print_table(const nlohmann::ordered_json& rows, const std::vector<std::string>& columns);

}  // namespace hivegraph::cli
