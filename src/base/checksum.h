#pragma once

#include <cstdint>
#include <string_view>

namespace hivegraph {

// Returns XXH3_64bits() of `bytes`, which is faster here for long inputs if the processor has AVX2.
uint64_t compute_xxh3_checksum(std::string_view bytes);
// Requires such a processor.
uint64_t compute_xxh3_checksum_with_avx2(std::string_view bytes);

}  // namespace hivegraph
