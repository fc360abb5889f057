// Converts the time field of an edge list to Unix milliseconds.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "bulk/edge_list/field.h"

namespace hivegraph::bulk {

enum class TimeUnit : uint8_t { Seconds, Milliseconds, Microseconds, Nanoseconds };

// Accepts "s", "ms", "us", "ns" and their long forms.
std::optional<TimeUnit> parse_time_unit(std::string_view name);

struct TimeOptions {
  // The unit of numbers. Without it, each has the only unit that gives a date from 1973 to 5138.
  std::optional<TimeUnit> unit;
  // The unit of numbers that are too small for that inference. Without it, they are errors.
  std::optional<TimeUnit> small_number_unit;
  // A strptime pattern that replaces the built-in ones.
  std::string format;
  // Accepts times that are more than a day ahead, which usually indicate a wrong unit.
  bool allow_future_times = false;
};

// Returns an error if the strptime pattern `format` would not determine the date of its values.
absl::Status check_time_format(const std::string& format);

// Whether `text` is a valid date such as 20240131, 202401312359 or 20240131235959.
bool is_compact_date(std::string_view text);

// Times without a zone are UTC. Not thread-safe.
class TimeParser {
 public:
  // `sample_values` decide whether 01/02/2024 starts with the day or the month. If they do not,
  // such dates are errors. They also decide whether 12 digits are a date or milliseconds.
  TimeParser(TimeOptions options, std::span<const std::string_view> sample_values);

  // Returns `unspecified_time` for an empty or null field. Errors name the value.
  absl::StatusOr<uint64_t> parse_time(std::string_view text);

  // Whether `text` is a Unix time since 1990, or has the shape of a date or a time of day.
  bool resembles_time(std::string_view text);

 private:
  absl::StatusOr<int64_t> convert_number(const Decimal& number, std::string_view text) const;
  absl::StatusOr<int64_t> convert_date(std::string_view text);

  TimeOptions options_;
  std::vector<std::string> formats_;  // The one that matched last is first.
  int64_t max_time_ms_;
  bool has_12_digit_dates_;
  bool has_sampled_date_;  // False if only the lack of Unix times suggests such dates.
};

}  // namespace hivegraph::bulk
