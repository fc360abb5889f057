#include "bench/model/edge_properties.h"

namespace hivegraph::bench {

std::string create_properties(const Edge& edge) {
  constexpr size_t min_size_bytes = 50;
  constexpr size_t max_size_bytes = 500;
  constexpr std::string_view digits = "0123456789abcdef";
  const uint64_t seed = hash_integer(edge.source, hash_integer(edge.target, 0));
  if (seed % 3 != 0) return {};
  std::string properties(min_size_bytes + seed / 3 % (max_size_bytes - min_size_bytes + 1), '\0');
  uint64_t bits = 0;
  for (size_t index = 0; index < properties.size(); ++index, bits /= digits.size()) {
    if (index % (2 * sizeof(bits)) == 0) bits = hash_integer(index, seed);
    properties[index] = digits[bits % digits.size()];
  }
  return properties;
}

}  // namespace hivegraph::bench
