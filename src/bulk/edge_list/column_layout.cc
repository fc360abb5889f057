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

std::string describe_column(const TableSample& sample, size_t index) {
  if (index >= sample.header.size()) return fmt::format("column {}", index + 1);
  return fmt::format("column {} {}", index + 1, quote_field(sample.header[index]));
}

class LayoutDetector {
 public:
  explicit LayoutDetector(const TableSample& sample) : sample_(sample) {
    for (const std::string& name : sample.header) roles_.push_back(classify_column_name(name));
    roles_.resize(sample.column_count, ColumnRole::PossibleTime);
    if (sample.header.empty()) {
      roles_[0] = ColumnRole::Source;
      roles_[1] = ColumnRole::Target;
    }
    if (find_columns({ColumnRole::Endpoint}).size() < 2) return;
    // In "user_id,post_id,source", the source is a label such as "web".
    for (const size_t index : find_columns({ColumnRole::Source, ColumnRole::Target})) {
      if (!has_mostly(index, is_numeric)) roles_[index] = ColumnRole::Attribute;
    }
  }

  absl::StatusOr<ColumnLayout> detect_layout(const TimeOptions& time_options) {
    using enum ColumnRole;
    ColumnLayout layout;
    ASSIGN_OR_RETURN(layout.time, select_column("the time", find_time_columns(time_options)));
    ASSIGN_OR_RETURN(layout.source, select_column("the source", find_id_columns({Source}, 1)));
    ASSIGN_OR_RETURN(layout.target, select_column("the target", find_id_columns({Target}, 1)));
    ASSIGN_OR_RETURN(layout.base64_properties,
                     select_column("the properties", find_columns({Properties})));
    ASSIGN_OR_RETURN(layout.edge_type, select_column("the type", find_columns({EdgeType})));
    if (layout.time) roles_[*layout.time] = Time;
    RETURN_IF_ERROR(assign_missing_endpoints(layout));
    return layout;
  }

 private:
  ColumnIndexes find_columns(const std::set<ColumnRole>& roles) const {
    ColumnIndexes indexes;
    for (size_t index = 0; index < roles_.size(); ++index) {
      if (roles.contains(roles_[index])) indexes.push_back(index);
    }
    return indexes;
  }

  // If more than `expected_count` columns have the roles, leaves out those without numbers.
  ColumnIndexes find_id_columns(const std::set<ColumnRole>& roles, size_t expected_count) const {
    ColumnIndexes indexes = find_columns(roles);
    if (indexes.size() > expected_count) {
      std::erase_if(indexes, [&](size_t index) { return !has_mostly(index, is_numeric); });
    }
    return indexes;
  }

  ColumnIndexes find_time_columns(const TimeOptions& time_options) const {
    ColumnIndexes indexes = find_columns({ColumnRole::Time});
    // With a given unit even a weight is a valid time, so evident times come first.
    if (indexes.empty()) indexes = find_columns_with_times({});
    if (indexes.empty()) indexes = find_columns_with_times(time_options);
    return indexes;
  }

  ColumnIndexes find_columns_with_times(const TimeOptions& time_options) const {
    TimeParser parser(time_options, {});
    ColumnIndexes indexes;
    for (const size_t index : find_columns({ColumnRole::PossibleTime, ColumnRole::Unknown})) {
      // Large numbers under an unknown name could as well be IDs.
      const bool allows_numbers = roles_[index] == ColumnRole::PossibleTime && roles_.size() > 2;
      const auto is_time = [&](std::string_view value) {
        return (allows_numbers || !is_numeric(value)) && parser.resembles_time(value);
      };
      if (has_mostly(index, is_time)) indexes.push_back(index);
    }
    return indexes;
  }

  template <typename Predicate>
  bool has_mostly(size_t column_index, Predicate predicate) const {
    constexpr size_t max_value_count = 50;
    std::vector<std::string_view> values = sample_.get_values(column_index);
    values.resize(std::min(values.size(), max_value_count));
    const auto match_count = static_cast<size_t>(std::ranges::count_if(values, predicate));
    return match_count > 0 && 2 * match_count >= values.size();
  }

  // Takes the columns in file order from the most likely group of roles that has enough of them.
  absl::Status assign_missing_endpoints(ColumnLayout& layout) const {
    using enum ColumnRole;
    const size_t missing_count = (layout.source ? 0 : 1) + (layout.target ? 0 : 1);
    if (missing_count == 0) return absl::OkStatus();
    for (const auto& roles : {std::set{Endpoint}, std::set{Endpoint, Unknown, PossibleTime},
                              std::set{Endpoint, Unknown, PossibleTime, RowId}}) {
      const ColumnIndexes indexes = find_id_columns(roles, missing_count);
      if (indexes.size() > missing_count) return create_ambiguity_error("a vertex ID", indexes);
      if (indexes.size() < missing_count) continue;
      if (!layout.source) layout.source = indexes.front();
      if (!layout.target) layout.target = indexes.back();
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(
        fmt::format("the header has no {} column; pass --columns source=COLUMN,target=COLUMN",
                    layout.source ? "target" : "source"));
  }

  absl::StatusOr<std::optional<size_t>> select_column(std::string_view purpose,
                                                      const ColumnIndexes& indexes) const {
    if (indexes.size() > 1) return create_ambiguity_error(purpose, indexes);
    return indexes.empty() ? std::nullopt : std::optional(indexes.front());
  }

  absl::Status create_ambiguity_error(std::string_view purpose,
                                      const ColumnIndexes& indexes) const {
    std::vector<std::string> columns;
    for (const size_t index : indexes) columns.push_back(describe_column(sample_, index));
    return absl::InvalidArgumentError(
        fmt::format("{} could be {}; pass --columns source=COLUMN,target=COLUMN[,time=COLUMN]",
                    fmt::join(columns, " or "), purpose));
  }

  const TableSample& sample_;
  std::vector<ColumnRole> roles_;
};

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

absl::StatusOr<ColumnLayout> detect_layout(const TableSample& sample,
                                           const TimeOptions& time_options) {
  return LayoutDetector(sample).detect_layout(time_options);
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
  return layout;
}

std::string describe_layout(const ColumnLayout& layout, const TableSample& sample) {
  if (sample.rows.empty()) return "no rows with numbers found";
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
