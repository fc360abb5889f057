#pragma once

#include <xxhash.h>

#include <array>
#include <ctime>

#include "base/bytes.h"
#include "base/status.h"

namespace hivegraph::storage {

// A key with the shape of a list header's: a prefix, a hash and a short suffix.
class BenchmarkKey {
 public:
  explicit BenchmarkKey(uint64_t index = 0) {
    store_value(&bytes_[1], XXH3_64bits(&index, sizeof(index)));
  }

  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::array<char, 13> bytes_{'g'};
};

// Between 100 and 400 bytes.
inline size_t get_value_size(uint64_t index) { return 100 + (index * 7919 % 301); }

inline double get_cpu_us(clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock, &time);
  return (time.tv_sec * 1e6) + (time.tv_nsec / 1e3);
}

inline double get_other_threads_cpu_us() {
  return get_cpu_us(CLOCK_PROCESS_CPUTIME_ID) - get_cpu_us();
}

inline void check_ok(const absl::Status& status) {
  HIVEGRAPH_CHECK(status.ok(), "{}", status.ToString());
}

}  // namespace hivegraph::storage
