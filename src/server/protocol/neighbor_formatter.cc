#include "server/protocol/neighbor_formatter.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace hivegraph::server {
namespace {

#ifdef __x86_64__

// Formats eight IDs at a time, without a branch. Each ID becomes four 64-bit words: "\r\n$NN\r\n"
// and three groups of eight digits. Unused bytes, such as leading zeros, are NUL, and a compression
// removes them.
constexpr size_t lane_count = 8;
constexpr uint64_t last_digit_bit = uint64_t{1} << 56;

// Selects the neighbor of link 7 for lane 0, and so on.
constexpr auto neighbor_byte_indexes = [] {
  std::array<uint8_t, 64> indexes{};
  for (size_t index = 0; index < indexes.size(); ++index) {
    indexes[index] = ((lane_count - 1 - (index / 8)) * graph::link_size_bytes) + (index % 8);
  }
  return indexes;
}();

bool supports_avx512() {
  return __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vbmi") &&
         __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512cd");
}

#pragma clang attribute push( \
    __attribute__((target("avx512vbmi2,avx512vbmi,avx512dq,avx512cd,bmi2"))), apply_to = function)

using Vector64 = uint64_t __attribute__((vector_size(64)));
using Vector16 = uint16_t __attribute__((vector_size(64)));

// Loads the word at `offset` of each link. With fewer than eight links, the first lanes are zero.
Vector64 load_words(std::string_view links, char offset) {
  const size_t first_size = std::min(links.size(), sizeof(Vector64));
  const __m512i first = _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, first_size), links.data());
  const __m512i second = _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, links.size() - first_size),
                                                 links.data() + first_size);
  const __m512i indexes =
      _mm512_add_epi8(_mm512_loadu_si512(neighbor_byte_indexes.data()), _mm512_set1_epi8(offset));
  return _mm512_permutex2var_epi8(first, indexes, second);
}

// Uses the low 32 bits of each lane.
Vector64 multiply_lanes(Vector64 values, uint32_t factor) {
  return _mm512_mul_epu32(values, _mm512_set1_epi64(factor));
}

// Every rounding is toward zero, so the estimate is exact or one too small.
Vector64 divide_by_group_base(Vector64 values) {
  constexpr int rounding = _MM_FROUND_TO_ZERO | _MM_FROUND_NO_EXC;
  const Vector64 estimates =
      _mm512_cvttpd_epu64(_mm512_mul_round_pd(_mm512_cvt_roundepu64_pd(values, rounding),
                                              _mm512_set1_pd(0.999'999'999'999'99e-8), rounding));
  const Vector64 remainders = values - (estimates * decimal_internal::group_base);
  return remainders >= decimal_internal::group_base ? estimates + 1 : estimates;
}

// The vector form of decimal_internal::split_digits.
Vector64 split_digits(Vector64 groups) {
  const Vector64 high_quads = multiply_lanes(groups, 109'951'163) >> 40;
  const Vector16 quads = high_quads | ((groups - multiply_lanes(high_quads, 10'000)) << 32);
  const Vector16 high_pairs = Vector16(_mm512_mulhi_epu16(quads, _mm512_set1_epi16(5243))) >> 3;
  const Vector16 pairs = high_pairs | Vector16(_mm512_slli_epi32(quads - (high_pairs * 100), 16));
  const Vector16 tens = _mm512_mulhi_epu16(pairs, _mm512_set1_epi16(6554));
  return (pairs << 8) - (tens * ((10 << 8) - 1));
}

// Returns the characters of one group, and subtracts its leading zeros from `digit_counts`. Zeros
// are leading only in the lanes where `higher_groups` is zero, and only below `stop_bit`.
Vector64 format_group(Vector64 groups, Vector64 higher_groups, uint64_t stop_bit,
                      Vector64& digit_counts) {
  const Vector64 digits = split_digits(groups);
  const Vector64 marked = digits | stop_bit;
  const Vector64 zero_bit_counts = 64 - Vector64(_mm512_lzcnt_epi64(~marked & (marked - 1)));
  const Vector64 zero_counts = higher_groups == 0 ? zero_bit_counts / 8 : Vector64{};
  digit_counts -= zero_counts;
  return digits | Vector64(_mm512_sllv_epi64(_mm512_set1_epi8('0'), zero_counts * 8));
}

Vector64 format_headers(Vector64 digit_counts) {
  constexpr auto pattern =
      std::bit_cast<uint64_t>(std::array{'\r', '\n', '$', '\0', '0', '\r', '\n', '\0'});
  const Vector64 tens = multiply_lanes(digit_counts, 26) >> 8;
  const Vector64 ones = digit_counts - multiply_lanes(tens, 10);
  return pattern | ((tens == 0 ? tens : tens | '0') << 24) | (ones << 32);
}

char* store_nonzero_bytes(char* output, Vector64 bytes) {
  const __mmask64 mask = _mm512_test_epi8_mask(bytes, bytes);
  _mm512_storeu_si512(output, _mm512_maskz_compress_epi8(mask, bytes));
  return output + _mm_popcnt_u64(mask);
}

Vector64 interleave_low_lanes(Vector64 first, Vector64 second) {
  return __builtin_shufflevector(first, second, 0, 8, 1, 9, 2, 10, 3, 11);
}

Vector64 interleave_high_lanes(Vector64 first, Vector64 second) {
  return __builtin_shufflevector(first, second, 4, 12, 5, 13, 6, 14, 7, 15);
}

// Reorders the words of all vectors so that those of lane 0 come first.
template <size_t word_count>
[[gnu::always_inline]] inline void transpose_words(std::array<Vector64, word_count>& words) {
#pragma unroll
  for (size_t width = 1; width < word_count; width *= 2) {
    const std::array<Vector64, word_count> input = words;
#pragma unroll
    for (size_t index = 0; index < word_count / 2; ++index) {
      words[2 * index] = interleave_low_lanes(input[index], input[index + (word_count / 2)]);
      words[(2 * index) + 1] = interleave_high_lanes(input[index], input[index + (word_count / 2)]);
    }
  }
}

template <size_t word_count>
[[gnu::always_inline]] inline char* store_words(char* output,
                                                std::array<Vector64, word_count> words,
                                                __mmask8 used_lanes) {
#pragma unroll
  for (Vector64& word : words) word = _mm512_maskz_mov_epi64(used_lanes, word);
  transpose_words(words);
#pragma unroll
  for (const Vector64& bytes : words) output = store_nonzero_bytes(output, bytes);
  return output;
}

[[gnu::always_inline]] inline std::array<Vector64, 4> format_ids(Vector64 ids) {
  constexpr uint64_t base = decimal_internal::group_base;
  const Vector64 upper = divide_by_group_base(ids);
  const Vector64 top = multiply_lanes(upper >> 8, 2'882'303'762) >> 50;  // 2^50 / (base >> 8).
  Vector64 digit_counts = _mm512_set1_epi64(24);
  std::array words = {Vector64{}, format_group(top, Vector64{}, 0, digit_counts),
                      format_group(upper - multiply_lanes(top, base), top, 0, digit_counts),
                      format_group(ids - (upper * base), upper, last_digit_bit, digit_counts)};
  words[0] = format_headers(digit_counts);
  return words;
}

Vector64 broadcast_text(std::array<char, 8> text) {
  return _mm512_set1_epi64(std::bit_cast<int64_t>(text));
}

[[gnu::always_inline]] inline std::array<Vector64, 8> format_links(Vector64 ids, Vector64 times) {
  const auto [header, top, middle, bottom] = format_ids(ids);
  const Vector64 upper = divide_by_group_base(times);
  const Vector64 lower = times - multiply_lanes(upper, decimal_internal::group_base);
  Vector64 digit_counts{};
  return {broadcast_text({"\r\n*2"}),
          header,
          top,
          middle,
          bottom,
          broadcast_text({"\r\n:"}),
          format_group(upper, Vector64{}, 0, digit_counts),
          format_group(lower, upper, last_digit_bit, digit_counts)};
}

template <bool with_times>
char* store_array_with_avx512(char* output, graph::LinkSpan links) {
  output = store_array_length(output, links.size());
  for (size_t end = links.size(); end != 0;) {
    const size_t count = std::min(end, lane_count);
    const std::string_view bytes = links.slice(end - count, end).get_bytes();
    const Vector64 ids = load_words(bytes, 0);
    if constexpr (with_times) {
      const Vector64 times = load_words(bytes, sizeof(graph::VertexId)) & graph::max_time_ms;
      output = store_words(output, format_links(ids, times), 0xFF00 >> count);
    } else {
      output = store_words(output, format_ids(ids), 0xFF00 >> count);
    }
    end -= count;
  }
  return store_line_end(output);
}

#pragma clang attribute pop
#endif

}  // namespace

char* store_neighbor_array(char* output, graph::LinkSpan links) {
#ifdef __x86_64__
  if (supports_avx512()) return store_array_with_avx512</*with_times=*/false>(output, links);
#endif
  return store_neighbor_array_portably(output, links);
}

char* store_link_array(char* output, graph::LinkSpan links) {
#ifdef __x86_64__
  if (supports_avx512()) return store_array_with_avx512</*with_times=*/true>(output, links);
#endif
  return store_link_array_portably(output, links);
}

}  // namespace hivegraph::server
