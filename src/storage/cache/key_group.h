#pragma once

#include <cstdint>

namespace hivegraph::storage {

// Keys that are likely to be read at similar rates. The cache measures each group's rate, so the
// numbers have no order, and a poor grouping costs only hits.
using KeyGroup = uint8_t;

inline constexpr KeyGroup key_group_count = 7;

}  // namespace hivegraph::storage
