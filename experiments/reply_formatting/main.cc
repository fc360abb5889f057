// Compares ways to format vertex IDs as RESP bulk strings. See journal/reply-formatting.md.
//
//   clang++-19 -std=c++20 -O2 -DFMT_HEADER_ONLY -Isrc experiments/reply_formatting/main.cc
#include <fmt/format.h>
#include <immintrin.h>

#include <charconv>
#include <chrono>
#include <random>
#include <span>
#include <vector>

#include "server/protocol/decimal.h"

namespace {

using hivegraph::store_bytes;
using hivegraph::store_value;
using hivegraph::server::store_bulk_decimal;
using hivegraph::server::store_line_end;
using namespace hivegraph::server::decimal_internal;

constexpr size_t page_size = 32;
constexpr uint64_t top_base = group_base * group_base;

char* store_bulk_string(char* output, std::string_view digits) {
  store_value(output, headers[digits.size()]);
  return store_line_end(store_bytes(output + (digits.size() < 10 ? 4 : 5), digits));
}

char* store_with_to_chars(char* output, uint64_t value) {
  std::array<char, 20> digits;
  return store_bulk_string(output,
                           {digits.data(), std::to_chars(digits.begin(), digits.end(), value).ptr});
}

char* store_with_fmt(char* output, uint64_t value) {
  const fmt::format_int digits(value);
  return store_bulk_string(output, {digits.data(), digits.size()});
}

char* store_with_sse2(char* output, uint64_t value) {
  if (value < top_base) return store_bulk_decimal(output, value);
  output = store_leading_group(output, value / top_base, 16);
  const __m128i groups = _mm_set_epi64x(value % group_base, value % top_base / group_base);
  const __m128i high = _mm_srli_epi64(_mm_mul_epu32(groups, _mm_set1_epi64x(109'951'163)), 40);
  const __m128i low = _mm_sub_epi64(groups, _mm_mul_epu32(high, _mm_set1_epi64x(10'000)));
  const __m128i quads = _mm_or_si128(high, _mm_slli_epi64(low, 32));
  const __m128i hundreds = _mm_srli_epi16(_mm_mulhi_epu16(quads, _mm_set1_epi16(5243)), 3);
  const __m128i rest = _mm_sub_epi16(quads, _mm_mullo_epi16(hundreds, _mm_set1_epi16(100)));
  const __m128i pairs = _mm_or_si128(hundreds, _mm_slli_epi32(rest, 16));
  const __m128i tens = _mm_mulhi_epu16(pairs, _mm_set1_epi16(6554));
  const __m128i digits =
      _mm_sub_epi16(_mm_slli_epi16(pairs, 8), _mm_mullo_epi16(tens, _mm_set1_epi16(2559)));
  _mm_storeu_si128(reinterpret_cast<__m128i*>(output), _mm_or_si128(digits, _mm_set1_epi8('0')));
  return store_line_end(output + 16);
}

template <auto store_id>
[[gnu::noinline]] char* format_page(char* output, std::span<const uint64_t> ids) {
  for (const uint64_t id : ids) output = store_id(output, id);
  return output;
}

template <auto store_id>
void measure_formatter(std::string_view name, std::span<const uint64_t> ids) {
  std::array<char, 4096> actual;
  std::array<char, 4096> expected;
  for (const uint64_t id : ids) {
    if (std::string_view(actual.data(), store_id(actual.data(), id)) !=
        std::string_view(expected.data(), store_with_to_chars(expected.data(), id))) {
      throw std::logic_error(fmt::format("{} formats {} incorrectly", name, id));
    }
  }
  std::vector<double> samples_ns;
  for (int repetition = 0; repetition < 101; ++repetition) {
    const auto start = std::chrono::steady_clock::now();
    for (size_t offset = 0; offset < ids.size(); offset += page_size) {
      const char* end = format_page<store_id>(actual.data(), ids.subspan(offset, page_size));
      asm volatile("" : : "r"(end) : "memory");
    }
    const std::chrono::duration<double, std::nano> time = std::chrono::steady_clock::now() - start;
    samples_ns.push_back(time.count() / ids.size());
  }
  std::ranges::sort(samples_ns);
  fmt::print("  {} {:.2f}", name, samples_ns[samples_ns.size() / 2]);
}

}  // namespace

int main() {
  std::mt19937_64 generator(1);
  for (const int bit_count : {63, 41, 24}) {
    std::vector<uint64_t> ids(1 << 17);
    for (uint64_t& id : ids) id = generator() >> (64 - bit_count);
    fmt::print("{}-bit IDs, median ns per ID:", bit_count);
    measure_formatter<store_with_to_chars>("to_chars", ids);
    measure_formatter<store_with_fmt>("fmt", ids);
    measure_formatter<store_bulk_decimal>("swar", ids);
    measure_formatter<store_with_sse2>("sse2", ids);
    fmt::print("\n");
  }
}
