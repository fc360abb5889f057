#include "base/checksum.h"

#include <xxhash.h>

namespace hivegraph {

// The library's own dispatcher is missing from its static archive.
uint64_t compute_xxh3_checksum(std::string_view bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return compute_xxh3_checksum_with_avx2(bytes);
#endif
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace hivegraph
