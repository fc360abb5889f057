#include "bulk/edge_list/time_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <initializer_list>
#include <regex>

#include "base/containers.h"
#include "bulk/edge_record.h"
#include "graph/types.h"

namespace hivegraph::bulk {
namespace {

constexpr uint64_t min_inferable_number = 100'000'000;  // March 1973, in seconds.

bool is_any_of(std::string_view text, std::initializer_list<std::string_view> candidates) {
  return contains(candidates, text);
}

// Combines each date pattern with every way to write a time of day and a zone.
std::vector<std::string> build_formats(std::initializer_list<std::string_view> date_patterns) {
  std::vector<std::string> formats;
  for (const std::string_view date : date_patterns) {
    formats.emplace_back(date);
    for (const char* time :
         {"%ET%H:%M:%E*S", " %H:%M:%E*S", "%ET%H:%M", " %H:%M", " %I:%M:%E*S %p", " %I:%M %p"}) {
      for (const char* zone : {"", " %Ez", " UTC", " GMT"}) {
        formats.push_back(fmt::format("{}{}{}", date, time, zone));
      }
    }
  }
  return formats;
}

const std::vector<std::string>& get_unambiguous_formats() {
  static const std::vector<std::string> formats = [] {
    auto result =
        build_formats({"%E4Y-%m-%d", "%E4Y/%m/%d", "%E4Y.%m.%d", "%d.%m.%E4Y", "%d %b %E4Y",
                       "%d-%b-%E4Y", "%b %d, %E4Y", "%b %d %E4Y", "%a, %d %b %E4Y"});
    result.insert(result.end(), {"%a %b %d %H:%M:%S %Ez %E4Y", "%a %b %d %H:%M:%S %E4Y"});
    return result;
  }();
  return formats;
}

// The formats that start with the month, and those that start with the day.
const std::array<std::vector<std::string>, 2>& get_ambiguous_formats() {
  static const std::array formats = {build_formats({"%m/%d/%E4Y", "%m-%d-%E4Y"}),
                                     build_formats({"%d/%m/%E4Y", "%d-%m-%E4Y"})};
  return formats;
}

std::optional<int64_t> parse_with_format(const std::string& format, std::string_view text) {
  absl::Time time;
  if (!absl::ParseTime(format, {text.data(), text.size()}, &time, nullptr)) return std::nullopt;
  return absl::ToUnixMillis(time);
}

bool matches_any_format(const std::vector<std::string>& formats, std::string_view text) {
  return std::ranges::any_of(formats, [&](const std::string& format) {
    return parse_with_format(format, text).has_value();
  });
}

bool is_ambiguous_date(std::string_view text) {
  const auto& [month_first, day_first] = get_ambiguous_formats();
  return matches_any_format(month_first, text) || matches_any_format(day_first, text);
}

std::vector<std::string> select_formats(std::span<const std::string_view> sample_values) {
  const auto& [month_first, day_first] = get_ambiguous_formats();
  bool requires_month_first = false;
  bool requires_day_first = false;
  for (const std::string_view value : sample_values) {
    if (value.find_first_of("/-") > 2) continue;
    const bool fits_month_first = matches_any_format(month_first, value);
    const bool fits_day_first = matches_any_format(day_first, value);
    requires_month_first |= fits_month_first && !fits_day_first;
    requires_day_first |= fits_day_first && !fits_month_first;
  }
  std::vector<std::string> formats = get_unambiguous_formats();
  if (requires_month_first != requires_day_first) {
    std::ranges::copy(requires_month_first ? month_first : day_first, std::back_inserter(formats));
  }
  return formats;
}

// absl::ParseTime() accepts any word for %Z and ignores it, so only known offsets are substituted.
std::vector<std::string> expand_zone_name(const std::string& format) {
  if (format.find("%Z") == std::string::npos) return {format};
  if (format.find("%z") != std::string::npos || format.find("%Ez") != std::string::npos) {
    return {format};
  }
  std::vector<std::string> formats;
  for (const char* zone : {"UTC", "GMT", "%Ez"}) {
    formats.push_back(absl::StrReplaceAll(format, {{"%Z", zone}}));
  }
  return formats;
}

// Returns the letters of the conversions in a strptime pattern, such as "YS" for "%Y %E*S".
std::string list_conversions(const std::string& format) {
  static const std::regex conversion(R"([^%]*%[-_^#EO*\d]*(.)|.+)");
  return std::regex_replace(format, conversion, "$1");
}

// For absl::ParseTime(), %Y also takes the digits of the fields that follow it.
std::string limit_year_digits(const std::string& format) {
  return absl::StrReplaceAll(format, {{"%%", "%%"}, {"%Y", "%E4Y"}});
}

std::optional<TimeUnit> infer_unit(uint64_t number) {
  if (number < min_inferable_number) return std::nullopt;
  if (number < min_inferable_number * 1'000) return TimeUnit::Seconds;
  if (number < min_inferable_number * 1'000'000) return TimeUnit::Milliseconds;
  if (number < min_inferable_number * 1'000'000'000) return TimeUnit::Microseconds;
  return TimeUnit::Nanoseconds;
}

// A data frame appends ".0" to the integers of a column that has a null.
std::string_view remove_zero_fraction(std::string_view text) {
  const size_t index = text.find_last_not_of('0');
  return index != std::string_view::npos && text[index] == '.' ? text.substr(0, index) : text;
}

// Only those of 12 digits are also plausible Unix times, as milliseconds of 1976.
std::optional<int64_t> parse_compact_date(std::string_view text) {
  text = remove_zero_fraction(text);
  if (!text.starts_with("19") && !text.starts_with("20")) return std::nullopt;
  if (text.size() == 8) return parse_with_format("%E4Y%m%d", text);
  if (text.size() == 12) return parse_with_format("%E4Y%m%d%H%M", text);
  if (text.size() == 14) return parse_with_format("%E4Y%m%d%H%M%S", text);
  return std::nullopt;
}

bool is_zero(std::string_view text) {
  return text.find_first_not_of("0.") == std::string_view::npos;
}

bool has_12_digits(std::string_view text) {
  text = remove_zero_fraction(text);
  return text.size() == 12 && std::ranges::all_of(text, absl::ascii_isdigit);
}

// `text` has 12 digits, and is read as milliseconds.
bool is_since_1989(std::string_view text) { return text[0] >= '6'; }

// True for YYYYMMDDhhmm, and for YYMMDDhhmmss unless it also gives milliseconds from 1989 on.
bool is_12_digit_date(std::string_view text) {
  return has_12_digits(text) &&
         (is_compact_date(text) ||
          (!is_since_1989(text) && is_compact_date(fmt::format("20{}", text))));
}

bool could_hold_12_digit_dates(std::span<const std::string_view> values) {
  const auto is_unix_time = [](std::string_view text) {
    return is_numeric(text) && !is_zero(text) && !is_compact_date(text) && !is_12_digit_date(text);
  };
  return 2 * std::ranges::count_if(values, is_unix_time) <=
         std::ssize(values) - std::ranges::count_if(values, is_zero);
}

// Saturates far beyond the greatest valid time.
int64_t convert_to_milliseconds(const Decimal& number, TimeUnit unit) {
  const auto bounded = static_cast<int64_t>(std::min(number.integer_part, uint64_t{1} << 50));
  switch (unit) {
    case TimeUnit::Seconds: {
      int64_t time_ms = bounded;
      for (size_t index = 0; index < 3; ++index) {
        const bool has_digit = index < number.fraction_digits.size();
        time_ms = 10 * time_ms + (has_digit ? number.fraction_digits[index] - '0' : 0);
      }
      return time_ms;
    }
    case TimeUnit::Milliseconds:
      return bounded;
    case TimeUnit::Microseconds:
      return static_cast<int64_t>(number.integer_part / 1'000);
    case TimeUnit::Nanoseconds:
      return static_cast<int64_t>(number.integer_part / 1'000'000);
  }
}

absl::Status create_time_error(std::string_view text, std::string_view problem) {
  return absl::InvalidArgumentError(fmt::format("time {} {}", quote_field(text), problem));
}

}  // namespace

std::optional<TimeUnit> parse_time_unit(std::string_view name) {
  using enum TimeUnit;
  if (is_any_of(name, {"s", "sec", "secs", "seconds"})) return Seconds;
  if (is_any_of(name, {"ms", "msec", "millis", "milliseconds"})) return Milliseconds;
  if (is_any_of(name, {"us", "usec", "micros", "microseconds"})) return Microseconds;
  if (is_any_of(name, {"ns", "nsec", "nanos", "nanoseconds"})) return Nanoseconds;
  return std::nullopt;
}

absl::Status check_time_format(const std::string& format) {
  const std::string conversions = list_conversions(format);
  // absl::ParseTime() accepts these and ignores their values.
  if (const size_t index = conversions.find_first_of("CGVgj"); index != std::string::npos) {
    return absl::InvalidArgumentError(
        fmt::format("--time-format does not support %{}", conversions[index]));
  }
  const auto has_conversion = [&](std::string_view letters) {
    return conversions.find_first_of(letters) != std::string::npos;
  };
  if (has_conversion("p") && !has_conversion("Il")) {
    return absl::InvalidArgumentError("--time-format needs %I for the hour if it has %p");
  }
  if (has_conversion("s") && has_conversion("f")) {
    return absl::InvalidArgumentError(
        "--time-format ignores a fraction after %s; use --time-unit s");
  }
  if (has_conversion("DFYcsxy")) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--time-format must have a year, such as %Y, got '{}'", format));
}

bool is_compact_date(std::string_view text) { return parse_compact_date(text).has_value(); }

TimeParser::TimeParser(TimeOptions options, std::span<const std::string_view> sample_values)
    : options_(std::move(options)),
      formats_(options_.format.empty() ? select_formats(sample_values)
                                       : expand_zone_name(limit_year_digits(options_.format))),
      max_time_ms_(options_.allow_future_times ? static_cast<int64_t>(graph::max_time_ms)
                                               : absl::ToUnixMillis(absl::Now() + absl::Hours(24))),
      has_12_digit_dates_(could_hold_12_digit_dates(sample_values)),
      has_sampled_date_(std::ranges::any_of(sample_values, is_12_digit_date)) {}

absl::StatusOr<uint64_t> TimeParser::parse_time(std::string_view text) {
  const std::optional<Decimal> number =
      options_.format.empty() ? parse_decimal(text) : std::nullopt;
  if (!number && is_null(text)) return unspecified_time;
  ASSIGN_OR_RETURN(const int64_t time_ms,
                   number ? convert_number(*number, text) : convert_date(text));
  if (time_ms < 0) return create_time_error(text, "is before 1970");
  if (time_ms > max_time_ms_) {
    if (options_.allow_future_times)
      return create_time_error(text,
                               fmt::format("is after the greatest time, {} ms", max_time_ms_));
    return create_time_error(
        text, fmt::format("is more than a day ahead; {}pass --allow-future-times if it is right",
                          number ? "check --time-unit, or " : ""));
  }
  return time_ms;
}

bool TimeParser::resembles_time(std::string_view text) {
  if (text.find_first_of("123456789") == std::string_view::npos) return false;
  if (is_numeric(text) && options_.format.empty()) {
    constexpr uint64_t min_time_ms = 631'152'000'000;  // 1990-01-01
    const absl::StatusOr<uint64_t> time_ms = parse_time(text);
    if (time_ms.ok()) return *time_ms >= min_time_ms || !parse_decimal(text);
    if (parse_decimal(text)) return false;
  }
  static const std::regex shape(
      R"(^(\d{1,4}[-/](\d\d?|[A-Za-z]{3})[-/]|\d\d?\.\d\d?\.)\d{2,4}($|[ T]))"
      R"(|^\d\d?\.? \S+ (19|20)\d\d|(^| )\d\d?:\d\d)");
  const std::string prefix(text.substr(0, 32));
  return std::regex_search(prefix, shape) || parse_time(text).ok();
}

absl::StatusOr<int64_t> TimeParser::convert_number(const Decimal& number,
                                                   std::string_view text) const {
  if (options_.unit) return convert_to_milliseconds(number, *options_.unit);
  if (is_zero(text)) return 0;
  if (has_12_digit_dates_ || !has_12_digits(text)) {
    if (const auto time_ms = parse_compact_date(text)) return *time_ms;
    if (has_12_digits(text) && (has_sampled_date_ || !is_since_1989(text))) {
      return create_time_error(
          text, "could be a date or milliseconds; pass --time-format or --time-unit ms");
    }
  }
  std::optional<TimeUnit> unit = infer_unit(number.integer_part);
  if (!unit && number.fraction_digits.empty()) unit = options_.small_number_unit;
  if (!unit) return create_time_error(text, "is too small to infer its unit; pass --time-unit");
  return convert_to_milliseconds(number, *unit);
}

absl::StatusOr<int64_t> TimeParser::convert_date(std::string_view text) {
  for (auto format = formats_.begin(); format != formats_.end(); ++format) {
    if (const auto time_ms = parse_with_format(*format, text)) {
      std::rotate(formats_.begin(), format, format + 1);
      return *time_ms;
    }
  }
  if (options_.format.find("%Z") != std::string::npos) {
    return create_time_error(
        text, fmt::format("does not match --time-format '{}' with the zone UTC, GMT or an offset; "
                          "other zone names are ambiguous, so replace them with offsets (-08:00)",
                          options_.format));
  }
  if (!options_.format.empty()) {
    return create_time_error(text,
                             fmt::format("does not match --time-format '{}'", options_.format));
  }
  if (is_numeric(text)) return create_time_error(text, "is negative, rounded or has separators");
  if (is_ambiguous_date(text)) {
    return create_time_error(text,
                             "is in a column where either the day or the month could be first; "
                             "pass --time-format, such as '%d/%m/%Y %H:%M'");
  }
  return create_time_error(text, "is not a Unix time or a known date format; pass --time-format");
}

}  // namespace hivegraph::bulk
