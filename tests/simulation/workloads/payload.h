// The values of keys and the properties of edges, each of which stands for a number.
#pragma once

#include <charconv>
#include <string>
#include <string_view>

#include "base/status.h"
#include "simulated_runtime/scheduler.h"

namespace hivegraph::simulation {

// Nonzero, and almost certainly different from the others of its register.
inline uint64_t draw_payload_number(Scheduler& scheduler) {
  return 1 + scheduler.draw_below(1'000'000'000);
}

// The padding varies the size. Zero is the empty payload.
inline std::string format_payload(uint64_t number) {
  return number == 0 ? "" : fmt::format("{:.<{}}", number, 1 + (number % 100));
}

inline uint64_t parse_payload(std::string_view payload) {
  uint64_t number = 0;
  std::from_chars(payload.data(), payload.data() + payload.size(), number);
  HIVEGRAPH_CHECK(payload == format_payload(number), "no client wrote the payload '{}'", payload);
  return number;
}

}  // namespace hivegraph::simulation
