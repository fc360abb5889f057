// What the cache needs to know about graph keys. Both functions accept keys of any key space.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/cache/key_group.h"

namespace hivegraph::graph::legacy {

// Separates the headers of lists from all other keys, and by direction and edge type.
storage::KeyGroup get_key_group(std::string_view key);

// Unless first pages read `key`, returns the next key that they can read.
std::optional<std::string> skip_rarely_read_keys(std::string_view key);

}  // namespace hivegraph::graph::legacy
