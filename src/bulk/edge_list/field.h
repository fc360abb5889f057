// Numbers and vertex IDs in the fields of an edge list.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace hivegraph::bulk {

struct Decimal {
  uint64_t integer_part = 0;
  std::string_view fraction_digits;
};

// Parses digits with an optional fraction after a point.
std::optional<Decimal> parse_decimal(std::string_view text);

// Whether `text` is meant as a number, even a negative, oversized or rounded one.
bool is_numeric(std::string_view text);

// Whether `text` is empty or a database's or data frame's spelling of a missing value.
bool is_null(std::string_view text);

bool equals_ignoring_case(std::string_view left, std::string_view right);

// Returns `text` in quotes, shortened and with control characters escaped.
std::string quote_field(std::string_view text);

// Errors name `field_name` and the value.
absl::StatusOr<uint64_t> parse_vertex_id(std::string_view field_name, std::string_view text);

}  // namespace hivegraph::bulk
