#include "bulk/edge_list/layout_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <set>

#include "base/containers.h"
#include "bulk/edge_list/column_names.h"
#include "bulk/edge_list/field.h"

namespace hivegraph::bulk {
namespace {

using enum ColumnRole;
using ColumnIndexes = std::vector<size_t>;
using Values = std::span<const std::string_view>;

// A ratio below 1 tolerates invalid rows, which are reported later.
template <typename Predicate>
bool has_match_ratio(Values values, double min_ratio, Predicate predicate) {
  const auto match_count = static_cast<double>(std::ranges::count_if(values, predicate));
  return match_count > 0 && match_count >= min_ratio * static_cast<double>(values.size());
}

// True for 0.5 and 0,5, but not for the IDs 7.0 and 1.2E+18.
bool is_fractional(std::string_view value) {
  const size_t point_index = value.find_first_of(".,");
  return is_numeric(value) && value.find_first_of("eE") == std::string_view::npos &&
         value.find_first_of("123456789", point_index) != std::string_view::npos;
}

// NetworkX writes attributes such as {'weight': 5}. Other keys can hold a type or a time.
bool has_only_known_attributes(std::string_view value) {
  static const std::regex key(R"(['"]([^'"]{1,40})['"] ?:)");
  return value.starts_with('{') &&
         std::all_of(std::cregex_iterator(value.begin(), value.end(), key), std::cregex_iterator(),
                     [](const std::cmatch& match) {
                       return classify_column_name(match.str(1)) == Attribute;
                     });
}

// No type, state or zone is spelled with quotation marks.
bool is_prose(std::string_view value) {
  return value.find('"') != std::string_view::npos && value.find_first_of("{[") != 0;
}

bool is_false(std::string_view value) {
  static const std::regex spelling("0|f|false|n|no", std::regex::icase);
  return std::regex_match(value.begin(), value.end(), spelling);
}

bool is_boolean(std::string_view value) {
  static const std::regex spelling("1|t|true|y|yes", std::regex::icase);
  return is_false(value) || std::regex_match(value.begin(), value.end(), spelling);
}

// What the sample shows about one column.
struct Column {
  ColumnRole role = Unknown;
  std::vector<std::string_view> values;
  std::vector<uint64_t> numbers;
  bool could_hold_ids = false;
  bool could_hold_times = false;
  bool has_only_times = false;

  bool has_only_text() const {
    return !values.empty() && !could_hold_times && std::ranges::none_of(values, is_numeric);
  }

  // In microseconds and nanoseconds, times have the magnitude of Snowflake IDs.
  bool has_only_short_times() const {
    constexpr uint64_t max_number = 100'000'000'000'000;
    return has_only_times && (numbers.empty() || std::ranges::max(numbers) < max_number);
  }

  bool has_duplicates() const {
    return std::set(numbers.begin(), numbers.end()).size() < numbers.size();
  }

  bool is_ordered() const {
    return std::ranges::is_sorted(numbers) || std::ranges::is_sorted(numbers, std::greater());
  }

  bool resembles_row_numbers() const {
    constexpr size_t min_row_count = 10;
    return numbers.size() >= min_row_count && !has_duplicates() && is_ordered();
  }
};

Column analyze_column(const TableSample& sample, size_t index, TimeParser& time_parser) {
  Column column{.values = sample.get_values(index)};
  if (index < sample.header.size()) column.role = classify_column_name(sample.header[index]);
  for (const std::string_view value : column.values) {
    if (const auto number = parse_decimal(value)) column.numbers.push_back(number->integer_part);
  }
  column.could_hold_ids = has_match_ratio(column.values, 0.5, is_numeric) &&
                          !has_match_ratio(column.values, 0.1, is_fractional);
  constexpr size_t max_time_count = 50;  // Trying every date format is slow.
  const Values first_values =
      Values(column.values).first(std::min(column.values.size(), max_time_count));
  const auto is_time = [&](std::string_view value) { return time_parser.resembles_time(value); };
  column.could_hold_times = has_match_ratio(first_values, 0.5, is_time);
  column.has_only_times = column.could_hold_times && has_match_ratio(first_values, 0.9, is_time);
  return column;
}

class LayoutDetector {
 public:
  LayoutDetector(const TableSample& sample, const TimeOptions& time_options,
                 std::string_view edge_type)
      : sample_(sample),
        edge_type_(edge_type),
        has_time_option_(time_options.unit || !time_options.format.empty()) {
    // With a given unit, every number would be a time.
    TimeParser time_parser({.format = time_options.format}, {});
    for (size_t index = 0; index < sample.column_count; ++index) {
      columns_.push_back(analyze_column(sample, index, time_parser));
    }
  }

  absl::StatusOr<ColumnLayout> detect_layout() {
    if (sample_.header.empty()) {
      assign_by_position();
    } else {
      assign_time_by_name();
      resolve_target_or_flag();
      assign_vertices_by_name();
      // A further "from" or "following" holds something else, such as a date or a flag.
      for (const size_t index : find_role({Source, Target, TargetOrFlag, Actor, Object}))
        columns_[index].role = Unknown;
      layout_.base64_properties = select_column("the properties", find_role({Properties}));
      layout_.has_nullable_properties = sample_.format != FileFormat::Export;
    }
    layout_.min_row_count = sample_.declared_row_count;
    if (sample_.format == FileFormat::Konect) check_absence_of_removals();
    if (!layout_.time) check_absence_of_time();
    if (!has_fixed_columns()) {
      assign_type_and_state();
      if (problems_.empty()) check_absence_of_unknown_columns();
    }
    if (problems_.empty()) return layout_;
    return create_error();
  }

 private:
  // Whether the format defines each column.
  bool has_fixed_columns() const {
    return sample_.format == FileFormat::Konect || sample_.format == FileFormat::MatrixMarket ||
           sample_.format == FileFormat::MovieLens;
  }

  template <typename Predicate>
  ColumnIndexes find_unassigned(Predicate predicate) const {
    ColumnIndexes indexes;
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (index == layout_.source || index == layout_.target || index == layout_.time ||
          index == layout_.base64_properties)
        continue;
      if (std::invoke(predicate, columns_[index])) indexes.push_back(index);
    }
    return indexes;
  }

  ColumnIndexes find_role(const std::set<ColumnRole>& roles) const {
    return find_unassigned([&](const Column& column) { return roles.contains(column.role); });
  }

  ColumnIndexes find_id_columns(const std::set<ColumnRole>& roles) const {
    return find_unassigned(
        [&](const Column& column) { return roles.contains(column.role) && column.could_hold_ids; });
  }

  void add_problem(const ColumnIndexes& indexes, std::string_view description) {
    std::vector<std::string> names;
    for (const size_t index : indexes) names.push_back(describe_column(sample_, index));
    if (!names.empty())
      problems_.push_back(fmt::format("{} {}", fmt::join(names, " or "), description));
  }

  std::optional<size_t> select_column(std::string_view purpose, const ColumnIndexes& indexes) {
    if (indexes.size() > 1) add_problem(indexes, fmt::format("could be {}", purpose));
    return indexes.size() == 1 ? std::optional(indexes.front()) : std::nullopt;
  }

  // Columns 1 and 2 are the vertices if the format says so or no other column could be one.
  void assign_by_position() {
    layout_ = {.source = 0, .target = 1};
    if (sample_.format == FileFormat::MatrixMarket) return;
    const bool is_last_column_time =
        columns_.size() == (has_fixed_columns() ? 4 : 3) && has_time_option_;
    // After a row ID and a source, text could be the name or the UUID of the target.
    const bool starts_with_row_id = columns_[0].resembles_row_numbers();
    ColumnIndexes other_ids = find_unassigned([&](const Column& column) {
      return column.could_hold_ids || (starts_with_row_id && column.has_only_text());
    });
    layout_.time = is_last_column_time
                       ? columns_.size() - 1
                       : select_column("the time", find_unassigned(&Column::could_hold_times));
    const Column& first = columns_[0];
    const Column& second = columns_[1];
    std::erase_if(other_ids, [&](size_t index) {
      return index == layout_.time && !first.could_hold_times && !second.could_hold_times &&
             (is_last_column_time ||
              (columns_[index].has_only_short_times() && !first.resembles_row_numbers()));
    });
    if (has_fixed_columns()) return;
    if (other_ids.empty()) return check_absence_of_row_id();
    add_problem(other_ids, "could be a vertex ID, and the file has no header");
  }

  // A table "id,user_id" counts its rows beside mostly distinct IDs of another range and order. In
  // an edge list, a source repeats, or the targets repeat, are in order, or are sources too.
  void check_absence_of_row_id() {
    constexpr size_t min_row_count = 3;
    const std::vector<uint64_t>& first = columns_[0].numbers;
    const std::vector<uint64_t>& second = columns_[1].numbers;
    if (first.size() < min_row_count || columns_[0].has_duplicates() ||
        !std::ranges::is_sorted(first) || first.back() > first.size() + (first.size() / 10) ||
        columns_[1].is_ordered()) {
      return;
    }
    std::set other_ids(second.begin(), second.end());
    std::erase_if(other_ids, [&](uint64_t id) { return id <= 2 * first.back(); });
    if (2 * other_ids.size() > second.size()) {
      add_problem({0}, "could be a row number, and the file has no header");
    }
  }

  void assign_time_by_name() {
    // A name such as "liked" or "joined" denotes a time or a flag.
    for (const size_t index : find_role({Time})) {
      if (normalize_column_name(sample_.header[index]).ends_with("ed") &&
          has_match_ratio(columns_[index].values, 0.5, is_boolean))
        columns_[index].role = State;
    }
    layout_.time = select_column("the time", find_role({Time}));
  }

  // In "follower,following" the second column is the target, because no other one could be.
  void resolve_target_or_flag() {
    const ColumnIndexes indexes = find_id_columns({Target, TargetOrFlag, Actor, Object, Unknown});
    const bool is_target = indexes.size() == 1 && !find_role({Source}).empty();
    for (const size_t index : find_role({TargetOrFlag})) {
      Column& column = columns_[index];
      column.role = is_target && !std::ranges::all_of(column.values, is_boolean) ? Target : Unknown;
    }
  }

  void assign_vertices_by_name() {
    // In "user_id,post_id,source", the source is a label such as "web".
    const bool has_unordered_pair = find_id_columns({Actor, Object}).size() >= 2;
    const auto find_named = [&](ColumnRole role) {
      const ColumnIndexes indexes = find_role({role});
      return has_unordered_pair || indexes.size() > 1 ? find_id_columns({role}) : indexes;
    };
    layout_.source = select_column("the source", find_named(Source));
    layout_.target = select_column("the target", find_named(Target));
    const size_t missing_count = (layout_.source ? 0 : 1) + (layout_.target ? 0 : 1);
    if (!problems_.empty() || (missing_count == 0 && !has_unordered_pair)) return;

    const ColumnIndexes candidates = find_id_columns({Actor, Object, Unknown});
    if (candidates.size() > missing_count) {
      add_problem(candidates, "could be a vertex ID");
      if (has_unordered_pair) layout_.source = layout_.target = std::nullopt;
    } else if (candidates.size() == missing_count && are_remaining_vertices(candidates)) {
      assign_missing_vertices(candidates);
    } else if (std::ranges::count(columns_, true, &Column::could_hold_ids) < 2) {
      problems_.emplace_back(
          "vertex IDs must be integers, but fewer than two columns hold integers");
    } else {
      problems_.push_back(
          fmt::format("the header names no {} column", layout_.source ? "target" : "source"));
    }
  }

  // `indexes` has one column for each of the source and the target that is still missing.
  bool are_remaining_vertices(const ColumnIndexes& indexes) const {
    const ColumnRole role = columns_[indexes.front()].role;
    if (indexes.size() == 1) return role != Unknown;
    return (role == Actor && columns_[indexes[1]].role == Object) ||
           are_ordered_names(sample_.header[indexes[0]], sample_.header[indexes[1]]);
  }

  // Such names leave the position as the only meaning: "Person.id|Person.id", "a,b" or "u,v".
  static bool are_ordered_names(const std::string& first, const std::string& second) {
    return first == second ||
           (first.size() == 1 && second.size() == 1 && first[0] + 1 == second[0]);
  }

  void assign_missing_vertices(const ColumnIndexes& indexes) {
    for (const size_t index : indexes) {
      if (!layout_.source) {
        layout_.source = index;
      } else if (!layout_.target) {
        layout_.target = index;
      }
    }
  }

  // In a dynamic KONECT network, the weight +1 adds an edge and -1 removes it.
  void check_absence_of_removals() {
    constexpr size_t weight_index = 2;
    static const std::regex signed_kind("(multi)?(signed|weighted)");
    if (columns_.size() <= weight_index || std::regex_match(sample_.weight_kind, signed_kind))
      return;
    const Values weights = columns_[weight_index].values;
    if (std::ranges::any_of(weights, is_removal_weight)) {
      add_problem({weight_index}, "could mark removed edges, which --columns would import too");
    } else if (sample_.weight_kind == "dynamic" || contains(weights, "+1")) {
      add_constant_column(weight_index);
    } else {
      layout_.unsigned_weight = weight_index;
    }
  }

  void assign_type_and_state() {
    const auto is_requested_type = [&](std::string_view value) {
      return equals_ignoring_case(value, edge_type_);
    };
    // Later rows must not fill a column that is empty so far.
    const auto could_exclude_rows = [&](const Column& column) {
      return column.role == EdgeType || column.role == State || column.role == Deletion ||
             (column.role == Unknown && column.values.empty());
    };
    for (const size_t index : find_unassigned(could_exclude_rows)) {
      const Column& column = columns_[index];
      if (column.role == EdgeType && !layout_.edge_type &&
          std::ranges::any_of(column.values, is_requested_type)) {
        layout_.edge_type = index;
      } else if (column.role == Deletion && !std::ranges::all_of(column.values, is_false)) {
        add_problem({index}, "could mark removed edges, which --columns would import too");
      } else {
        add_constant_column(index);
      }
    }
  }

  void add_constant_column(size_t index) {
    layout_.constant_columns.push_back(index);
    const std::string_view first_value = get_field(sample_.rows.front().fields, index);
    for (const SampleRow& row : sample_.rows) {
      const std::string_view value = get_field(row.fields, index);
      if (equals_ignoring_case(value, first_value) || std::ranges::none_of(row.fields, is_numeric))
        continue;
      return add_problem({index},
                         fmt::format("mixes {} and {}, and --columns would import the rows of both",
                                     quote_field(first_value), quote_field(value)));
    }
  }

  void check_absence_of_time() {
    const auto could_be_time = [](const Column& column) {
      return column.role == UpdateTime || (column.role == Unknown && column.could_hold_times);
    };
    add_problem(find_unassigned(could_be_time), "could be the creation time");
  }

  // No list of names can cover every type code, flag, hour or zone, so the list is of the columns
  // that are safe to ignore.
  void check_absence_of_unknown_columns() {
    const auto is_unknown = [](const Column& column) {
      return column.role == Unknown && !std::ranges::any_of(column.values, is_prose) &&
             !std::ranges::all_of(column.values, has_only_known_attributes);
    };
    ColumnIndexes indexes = find_unassigned(is_unknown);
    // A fraction is a weight, unless it could be the time of day or the offset of a date.
    const auto is_date = [](std::string_view time) {
      return !is_numeric(time) || is_compact_date(time);
    };
    if (!layout_.time || std::ranges::none_of(columns_[*layout_.time].values, is_date)) {
      std::erase_if(indexes, [&](size_t index) {
        return std::ranges::any_of(columns_[index].values, is_fractional);
      });
    }
    add_problem(indexes,
                "has no known role, and could hold the type, the state or a part of the time of "
                "each edge, which --columns would ignore");
  }

  // Users paste the proposed option, so it has only the roles that the header states.
  absl::Status create_error() const {
    std::string message = fmt::format("{}. The first row has:\n", fmt::join(problems_, "; "));
    for (size_t index = 0; index < columns_.size(); ++index) {
      message += fmt::format("  {}: {}\n", describe_column(sample_, index),
                             quote_field(get_field(sample_.rows.front().fields, index)));
    }
    const ColumnLayout known_layout =
        sample_.header.empty() && !has_fixed_columns() ? ColumnLayout() : layout_;
    return absl::InvalidArgumentError(fmt::format(
        "{}An edge leads from its source, such as a follower, to its target. To import every row, "
        "pass {}{}",
        message, format_columns_option(known_layout),
        known_layout.time || columns_.size() == 2 ? "" : "[,time=COLUMN]"));
  }

  const TableSample& sample_;
  std::string_view edge_type_;
  bool has_time_option_;
  std::vector<Column> columns_;
  ColumnLayout layout_;  // Incomplete if there are problems.
  std::vector<std::string> problems_;
};

}  // namespace

absl::StatusOr<ColumnLayout> detect_layout(const TableSample& sample,
                                           const TimeOptions& time_options,
                                           std::string_view edge_type) {
  return LayoutDetector(sample, time_options, edge_type).detect_layout();
}

}  // namespace hivegraph::bulk
