#include "bulk/edge_list/column_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "bulk/edge_list/column_names.h"
#include "bulk/edge_list/field.h"

namespace hivegraph::bulk {
namespace {

using ColumnIndexes = std::vector<size_t>;

struct RoleName {
  std::string_view name;
  std::optional<size_t> ColumnLayout::* column;
};

constexpr std::array<RoleName, 5> role_names = {{{"source", &ColumnLayout::source},
                                                 {"target", &ColumnLayout::target},
                                                 {"time", &ColumnLayout::time},
                                                 {"properties", &ColumnLayout::base64_properties},
                                                 {"text", &ColumnLayout::text_properties}}};

const RoleName* find_role(std::string_view name) {
  const std::string normalized = classify_column_name(name) == ColumnRole::Time
                                     ? std::string("time")
                                     : normalize_column_name(name);
  const auto* role = std::ranges::find(role_names, normalized, &RoleName::name);
  return role == role_names.end() ? nullptr : role;
}

// `column` is a name in the header or a number that counts from 1.
absl::StatusOr<size_t> find_column(std::string_view column, const TableSample& sample) {
  const std::optional<Decimal> number = parse_decimal(column);
  if (number && number->integer_part >= 1) return number->integer_part - 1;
  ColumnIndexes indexes;
  for (size_t index = 0; index < sample.header.size(); ++index) {
    if (normalize_column_name(sample.header[index]) == normalize_column_name(column)) {
      indexes.push_back(index);
    }
  }
  if (indexes.size() == 1) return indexes.front();
  return absl::InvalidArgumentError(fmt::format(
      "--columns: {} must be a column number from 1, or a name that is once in the header",
      quote_field(column)));
}

absl::StatusOr<ColumnLayout> parse_assignments(std::span<const std::string> items,
                                               const TableSample& sample) {
  ColumnLayout layout;
  for (size_t index = 0; index < items.size(); ++index) {
    std::string_view column = items[index];
    const RoleName* role = index < role_names.size() ? &role_names[index] : nullptr;
    if (const size_t separator_index = column.find('=');
        separator_index != std::string_view::npos) {
      role = find_role(column.substr(0, separator_index));
      column.remove_prefix(separator_index + 1);
    }
    if (role == nullptr || layout.*role->column) {
      return absl::InvalidArgumentError(fmt::format(
          "--columns: {} must assign one of source, target, time, properties and text, each once",
          quote_field(items[index])));
    }
    ASSIGN_OR_RETURN(layout.*role->column, find_column(column, sample));
  }
  return layout;
}

ColumnLayout parse_roles_in_file_order(std::span<const std::string> items) {
  ColumnLayout layout;
  for (size_t index = 0; index < items.size(); ++index) {
    const RoleName* role = find_role(items[index]);
    if (role != nullptr && !(layout.*role->column)) layout.*role->column = index;
  }
  return layout;
}

// With the header "id,source,target", the items "source,target" were hardly meant in file order.
absl::Status check_agreement_with_header(const ColumnLayout& layout, const TableSample& sample) {
  for (const RoleName& role : std::span(role_names).first(3)) {
    const absl::StatusOr<size_t> index = find_column(role.name, sample);
    const std::optional<size_t> assigned_index = layout.*role.column;
    if (!index.ok() || !assigned_index || *index == assigned_index || *index == layout.source ||
        *index == layout.target) {
      continue;
    }
    return absl::InvalidArgumentError(fmt::format(
        "--columns makes {} the {}, but the header has {}; pass ROLE=COLUMN items",
        describe_column(sample, *assigned_index), role.name, describe_column(sample, *index)));
  }
  return absl::OkStatus();
}

}  // namespace

std::string describe_column(const TableSample& sample, size_t index) {
  if (index >= sample.header.size()) return fmt::format("column {}", index + 1);
  return fmt::format("column {} {}", index + 1, quote_field(sample.header[index]));
}

std::string format_columns_option(const ColumnLayout& layout) {
  std::vector<std::string> items;
  for (const RoleName& role : role_names) {
    if (const std::optional<size_t> index = layout.*role.column) {
      items.push_back(fmt::format("{}={}", role.name, *index + 1));
    } else if (items.size() < 2) {
      items.push_back(fmt::format("{}=COLUMN", role.name));
    }
  }
  return fmt::format("--columns {}", fmt::join(items, ","));
}

absl::StatusOr<ColumnLayout> parse_layout(std::span<const std::string> items,
                                          const TableSample& sample) {
  ColumnLayout layout = parse_roles_in_file_order(items);
  if (layout.source && layout.target) {
    RETURN_IF_ERROR(check_agreement_with_header(layout, sample));
  } else {
    ASSIGN_OR_RETURN(layout, parse_assignments(items, sample));
  }
  if (!layout.source || !layout.target || layout.source == layout.target ||
      (layout.base64_properties && layout.text_properties)) {
    return absl::InvalidArgumentError(
        fmt::format("--columns must give a source, a different target, and at most one of "
                    "properties and text, got '{}'",
                    fmt::join(items, ",")));
  }
  // In "1 2 hello world", the fourth field is a column or the rest of the text.
  if (layout.text_properties && sample.header.empty() &&
      *layout.text_properties + 1 < sample.column_count && items.size() < sample.column_count) {
    return absl::InvalidArgumentError(fmt::format(
        "the text in {} could continue in the next column; quote text that contains the delimiter, "
        "or give --columns a role or 'skip' for each of the {} columns",
        describe_column(sample, *layout.text_properties), sample.column_count));
  }
  return layout;
}

std::string describe_layout(const ColumnLayout& layout, const TableSample& sample) {
  std::vector<std::string> parts;
  std::set<size_t> used_indexes;
  for (const RoleName& role : role_names) {
    if (const std::optional<size_t> index = layout.*role.column) {
      parts.push_back(fmt::format("{} = {}", role.name, describe_column(sample, *index)));
      used_indexes.insert(*index);
    }
  }
  if (!layout.time) parts.emplace_back("time = now");
  for (size_t index = 0; index < sample.column_count; ++index) {
    if (!used_indexes.contains(index) && index != layout.edge_type) {
      parts.push_back(describe_column(sample, index) + " ignored");
    }
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace hivegraph::bulk
