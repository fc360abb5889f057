#include "cli/report_table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace hivegraph::cli {
namespace {

std::string format_cell(const nlohmann::ordered_json& value) {
  if (value.is_string()) return value;
  if (value.is_boolean()) return value ? "yes" : "no";
  if (value.is_number_float()) return fmt::format("{:.0f}", value.get<double>());
  if (!value.is_array()) return value.dump();
  std::vector<std::string> elements;
  for (const auto& element : value) elements.push_back(format_cell(element));
  return fmt::to_string(fmt::join(elements, ","));
}

}  // namespace

void print_json(const nlohmann::ordered_json& report) { fmt::print("{}\n", report.dump(2)); }

void print_table(const nlohmann::ordered_json& rows, const std::vector<std::string>& columns) {
  std::vector<std::string> lines(rows.size() + 1);
  size_t column_offset = 0;
  for (const std::string& column : columns) {
    size_t width = 0;
    for (size_t index = 0; index < lines.size(); ++index) {
      lines[index].resize(column_offset, ' ');
      lines[index] +=
          index == 0 ? absl::AsciiStrToUpper(column) : format_cell(rows[index - 1].at(column));
      width = std::max(width, lines[index].size());
    }
    column_offset = width + 2;
  }
  fmt::print("{}\n", fmt::join(lines, "\n"));
}

}  // namespace hivegraph::cli
