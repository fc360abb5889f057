#include "bulk/edge_list/time_parts.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <regex>

#include "bulk/edge_list/column_names.h"

namespace hivegraph::bulk {
namespace {

// Bounds the recursion of std::regex.
constexpr size_t max_value_size = 100;

bool matches_pattern(std::string_view text, const std::regex& pattern) {
  return text.size() <= max_value_size && std::regex_match(text.begin(), text.end(), pattern);
}

bool is_zone(std::string_view text) {
  static const std::regex pattern(
      R"([CEMP]T|([ABCEGHIJKMNPSW]|A[CEKW]|HA|IR|LH|NZ|SA|WA)[SD]T|[CEMW]ES?T|MSK|MES?Z|WIB|)"
      R"((AM|AR|BR|CL|HK|IC|PH|PK|PY|SG|SL|TR|UY)S?T|[CEW]AT|COT|MYT|)"
      R"([-+](\d\d?:[034][05](:00)?|0\d|[01]\d[034][05])|\(?(UTC|GMT)( ?[-+].*)?|)"
      R"((Africa|America|Antarctica|Asia|Atlantic|Australia|Canada|Etc|Europe|Indian|Pacific|US)/.+|)"
      R"(.*(Standard|Daylight|Summer|Pacific|Mountain|Central|Eastern) Time.*)");
  return matches_pattern(text, pattern);
}

// An offset is a multiple of 15 minutes, in hours, minutes or seconds.
bool is_numeric_offset(std::string_view text) {
  constexpr double max_quarter_count = 14 * 4;
  double number = 0;
  if (!absl::SimpleAtod({text.data(), text.size()}, &number)) return false;
  return std::ranges::any_of(std::array{0.25, 15.0, 900.0}, [&](double quarter) {
    return std::fmod(number, quarter) == 0 && std::abs(number) <= max_quarter_count * quarter;
  });
}

// The values of these columns resemble zones (PT), offsets or times of day.
bool names_other_attribute(std::string_view name) {
  static const std::regex pattern(
      ".*(country|lang|language|locale|currency)(code)?|"
      "(feed|page|scroll|list|row|byte|file|record|message|stream|partition|kafka)offset|"
      "(total)?(watch|dwell|elapsed|response|wait|life|total)time");
  return std::regex_match(normalize_column_name(name), pattern);
}

}  // namespace

bool has_zone(std::string_view text) {
  static const std::regex pattern(R"(.*[:T]\d[\d.]*( [AP]M)? ?(Z|UTC|GMT|[-+]\d).*)");
  return matches_pattern(text, pattern);
}

bool has_time_of_day(std::string_view text) {
  constexpr ptrdiff_t max_date_digit_count = 8;
  // A spreadsheet or a data frame appends midnight to a date.
  static const std::regex midnight(
      R"(.*[ T](0?0:00(:00(\.0+)?)?|12:00(:00(\.0+)?)? ?AM)( ?[-+ZUG].*| \d{4})?|)"
      R"(\d{8}(0{4,6})?(\.0+)?)");
  if (matches_pattern(text, midnight)) return false;
  return text.find(':') != std::string_view::npos ||
         std::ranges::count_if(text, absl::ascii_isdigit) > max_date_digit_count;
}

bool has_meridiem(std::string_view text) {
  static const std::regex pattern(R"((.*\d ?)?[ap]\.? ?m\.?( .*)?)", std::regex::icase);
  return matches_pattern(text, pattern);
}

bool is_utc(std::string_view text) {
  static const std::regex pattern(R"(Z|(Etc/)?(UTC|GMT)?([-+]?0[0:.]*)?)", std::regex::icase);
  return matches_pattern(text, pattern);
}

bool could_hold_zones(std::string_view name, std::span<const std::string_view> values) {
  static const std::regex zone_name(".*(timezone|(utc|gmt)offset).*|tz.*|.*tz|zone");
  const std::string normalized_name = normalize_column_name(name);
  if (std::regex_match(normalized_name, zone_name)) return true;
  const bool is_other_attribute = names_other_attribute(name);
  const bool is_offset = normalized_name.find("offset") != std::string::npos;
  const ptrdiff_t zone_count = std::ranges::count_if(values, [&](std::string_view text) {
    if (is_other_attribute)
      return is_zone(text) && text.find_first_of(":/ ") != std::string_view::npos;
    return is_zone(text) || (is_offset && is_numeric_offset(text));
  });
  return 2 * zone_count > std::ssize(values);  // EST and PT are also country codes.
}

bool could_hold_meridiems(std::string_view name, std::span<const std::string_view> values) {
  constexpr size_t max_size = 7;  // "PM CEST"
  const auto is_meridiem = [](std::string_view text) {
    return text.size() <= max_size && !absl::ascii_isdigit(text.front()) && has_meridiem(text);
  };
  return !names_other_attribute(name) &&
         2 * std::ranges::count_if(values, is_meridiem) > std::ssize(values);
}

bool names_time_of_day(std::string_view name) {
  static const std::regex pattern(".*(ofday|hour|hhmm(ss)?|time)|hh|hr|minute");
  return std::regex_match(normalize_column_name(name), pattern) && !names_other_attribute(name);
}

}  // namespace hivegraph::bulk
