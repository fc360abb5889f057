// Formats links on processors without AVX-512, in three passes over a few links at a time: divide
// the numbers into groups of eight digits, convert all groups with vectors, and copy the digits.
#include <algorithm>

#include "server/protocol/neighbor_formatter.h"

namespace hivegraph::server {
namespace {

using decimal_internal::group_base;

constexpr size_t max_batch_link_count = 32;
constexpr size_t id_group_count = 3;
constexpr size_t time_group_count = 2;
constexpr size_t group_digit_count = sizeof(uint64_t);

using Vector64 = uint64_t __attribute__((vector_size(32)));
using Vector32 = uint32_t __attribute__((vector_size(32)));
using Vector16 = uint16_t __attribute__((vector_size(32)));
constexpr size_t lane_count = sizeof(Vector64) / sizeof(uint64_t);

constexpr auto powers_of_ten = [] {
  std::array<uint64_t, 20> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = 10 * powers[index - 1];
  return powers;
}();

[[gnu::always_inline]] inline size_t count_digits(uint64_t value) {
  value |= 1;
  const size_t estimate = (std::bit_width(value) * 1233) >> 12;  // 1233 / 4096 is about log10(2).
  return estimate + (value >= powers_of_ten[estimate] ? 1 : 0);
}

template <size_t group_count>
[[gnu::always_inline]] inline uint64_t* store_groups(uint64_t* groups, uint64_t value) {
  for (size_t index = group_count - 1; index > 0; --index, value /= group_base) {
    groups[index] = value % group_base;
  }
  groups[0] = value;
  return groups + group_count;
}

// Replaces `lane_count` groups by their characters, as decimal_internal::store_group() does.
[[gnu::always_inline]] inline void convert_groups(uint64_t* groups) {
  Vector64 values;
  std::memcpy(&values, groups, sizeof(values));
  const Vector64 high_quads = ((values & UINT32_MAX) * 109'951'163) >> 40;
  const auto quads = Vector16(high_quads | ((values - (high_quads * 10'000)) << 32));
  const Vector16 high_pairs = quads / 100;
  const Vector16 pairs = high_pairs | Vector16(Vector32(quads - (high_pairs * 100)) << 16);
  const Vector16 characters = (pairs << 8) - ((pairs / 10) * ((10 << 8) - 1)) + 0x3030;
  std::memcpy(groups, &characters, sizeof(characters));
}

// Stores the last `digit_count` characters of the groups at `characters`, and a line end. It reads
// and overwrites as many bytes as the groups have.
template <size_t group_count>
[[gnu::always_inline]] inline char* store_digits(char* output, const char* characters,
                                                 size_t digit_count) {
  constexpr size_t size_bytes = group_count * group_digit_count;
  std::memcpy(output, characters + size_bytes - digit_count, size_bytes);
  return store_line_end(output + digit_count);
}

template <bool with_times>
[[gnu::always_inline]] inline char* store_array(char* output, graph::LinkSpan links) {
  constexpr size_t link_group_count = id_group_count + (with_times ? time_group_count : 0);
  std::array<uint64_t, (max_batch_link_count * link_group_count) + lane_count> groups;
  output = store_line_end(store_array_length(output, links.size()));
  for (size_t end = links.size(); end != 0;) {
    const size_t start = end - std::min(end, max_batch_link_count);
    uint64_t* groups_end = groups.data();
    for (size_t index = end; index-- > start;) {
      groups_end = store_groups<id_group_count>(groups_end, format_as(links[index].neighbor));
      if (with_times) groups_end = store_groups<time_group_count>(groups_end, links[index].time_ms);
    }
    std::fill_n(groups_end, lane_count, 0);
    for (uint64_t* next = groups.data(); next < groups_end; next += lane_count)
      convert_groups(next);
    for (const char* characters = reinterpret_cast<const char*>(groups.data()); end > start;
         characters += link_group_count * group_digit_count) {
      const graph::Link link = links[--end];
      const size_t digit_count = count_digits(format_as(link.neighbor));
      if (with_times) output = store_bytes(output, "*2\r\n");
      output = store_digits<id_group_count>(decimal_internal::store_header(output, digit_count),
                                            characters, digit_count);
      if (!with_times) continue;
      output = store_digits<time_group_count>(store_value(output, ':'),
                                              characters + (id_group_count * group_digit_count),
                                              count_digits(link.time_ms));
    }
  }
  return output;
}

#ifdef __x86_64__
// Every processor with BMI2 has LZCNT.
template <bool with_times>
[[gnu::target("avx2,bmi2,lzcnt")]] char* store_array_with_avx2(char* output,
                                                               graph::LinkSpan links) {
  return store_array<with_times>(output, links);
}
#endif

template <bool with_times>
char* store_array_with_best_vectors(char* output, graph::LinkSpan links) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) {
    return store_array_with_avx2<with_times>(output, links);
  }
#endif
  return store_array<with_times>(output, links);
}

}  // namespace

char* store_neighbor_array_portably(char* output, graph::LinkSpan links) {
  return store_array_with_best_vectors</*with_times=*/false>(output, links);
}

char* store_link_array_portably(char* output, graph::LinkSpan links) {
  return store_array_with_best_vectors</*with_times=*/true>(output, links);
}

}  // namespace hivegraph::server
