// A second copy of the library's functions, which are static, for processors with AVX2.
#include "base/checksum.h"

#ifdef __x86_64__
#include <immintrin.h>

#include <cassert>
#include <cstdlib>
#include <cstring>

#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#define XXH_VECTOR XXH_AVX2
#include <xxhash.h>
#pragma clang attribute pop

namespace hivegraph {

uint64_t compute_xxh3_checksum_with_avx2(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace hivegraph
#endif
