// Recognizes the parts of a time that a file keeps outside its time column.
#pragma once

#include <span>
#include <string_view>

namespace hivegraph::bulk {

// Whether the date `text` states its zone or its offset.
bool has_zone(std::string_view text);

// Whether the date `text` includes a time of day other than midnight.
bool has_time_of_day(std::string_view text);

// Whether `text` states AM or PM.
bool has_meridiem(std::string_view text);

// Whether the zone or offset `text` is that of UTC.
bool is_utc(std::string_view text);

// `name` is empty for a column without a header, and `values` exclude nulls.
bool could_hold_zones(std::string_view name, std::span<const std::string_view> values);
bool could_hold_meridiems(std::string_view name, std::span<const std::string_view> values);
bool names_time_of_day(std::string_view name);

}  // namespace hivegraph::bulk
