#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace hivegraph::cluster {

// The resource on which a node is persistently slower than its peers.
enum class Slowness : uint8_t { Scheduling, Log, Reads, Network, None };

inline constexpr size_t slow_resource_count = static_cast<size_t>(Slowness::None);

inline std::string_view format_as(Slowness slowness) {
  constexpr std::array<std::string_view, slow_resource_count + 1> names = {"scheduling", "log",
                                                                           "reads", "network", ""};
  return names.at(static_cast<size_t>(slowness));
}

}  // namespace hivegraph::cluster
