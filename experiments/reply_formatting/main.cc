// Compares ways to format vertex IDs as RESP bulk strings. See journal/reply-formatting.md.
//
//   clang++-19 -std=c++20 -O2 -DFMT_HEADER_ONLY -Isrc experiments/reply_formatting/main.cc
//     src/server/protocol/{,portable_}neighbor_formatter.cc
#include <fmt/format.h>
#include <immintrin.h>

#include <charconv>
#include <chrono>
#include <random>
#include <span>
#include <vector>

#include "server/protocol/neighbor_formatter.h"

namespace {

using hivegraph::store_bytes;
using hivegraph::store_value;
using namespace hivegraph::graph;
using namespace hivegraph::server;
using namespace hivegraph::server::decimal_internal;

constexpr size_t page_size = 27;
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

// Finds the length first, so that the address of the next string does not wait for the digits.
char* store_with_early_length(char* output, uint64_t value) {
  if (value < top_base) return store_bulk_decimal(output, value);
  const uint64_t top = value / top_base;
  const uint64_t upper = value / group_base;
  const size_t count =
      1 + (value >= 10 * top_base) + (value >= 100 * top_base) + (value >= 1000 * top_base);
  store_value(output, headers[16 + count]);
  store_value(output + 5, (split_digits(top) | ascii_zeros) >> (64 - (8 * count)));
  output = store_group(output + 5 + count, upper - (top * group_base));
  return store_line_end(store_group(output, value - (upper * group_base)));
}

template <auto store_id>
char* format_page(char* output, LinkSpan links) {
  output = store_bytes(output, "*27\r\n");
  for (size_t index = links.size(); index-- > 0;) {
    output = store_id(output, format_as(links[index].neighbor));
  }
  return output;
}

void measure_formatter(std::string_view name, char* (*format)(char*, LinkSpan), LinkSpan links) {
  std::array<char, 4096> actual;
  std::array<char, 4096> expected;
  for (size_t offset = 0; offset < links.size(); offset += page_size) {
    const LinkSpan page = links.slice(offset, offset + page_size);
    if (std::string_view(actual.data(), format(actual.data(), page)) !=
        std::string_view(expected.data(),
                         format_page<store_with_to_chars>(expected.data(), page))) {
      throw std::logic_error(fmt::format("{} formats page {} incorrectly", name, offset));
    }
  }
  std::vector<double> samples_ns;
  for (int repetition = 0; repetition < 101; ++repetition) {
    const auto start = std::chrono::steady_clock::now();
    for (size_t offset = 0; offset < links.size(); offset += page_size) {
      const char* end = format(actual.data(), links.slice(offset, offset + page_size));
      asm volatile("" : : "r"(end) : "memory");
    }
    const std::chrono::duration<double, std::nano> time = std::chrono::steady_clock::now() - start;
    samples_ns.push_back(time.count() / links.size());
  }
  std::ranges::sort(samples_ns);
  fmt::print("  {} {:.2f}", name, samples_ns[samples_ns.size() / 2]);
}

}  // namespace

int main() {
  std::mt19937_64 generator(1);
  for (const int bit_count : {63, 41, 24}) {
    std::string bytes(2000 * page_size * link_size_bytes, '\0');
    for (size_t offset = 0; offset < bytes.size(); offset += link_size_bytes) {
      store_link(&bytes[offset], {.neighbor = VertexId{generator() >> (64 - bit_count)}});
    }
    const LinkSpan links(bytes);
    fmt::print("{}-bit IDs, median ns per ID:", bit_count);
    measure_formatter("to_chars", format_page<store_with_to_chars>, links);
    measure_formatter("fmt", format_page<store_with_fmt>, links);
    measure_formatter("portable", store_neighbor_array_portably, links);
    measure_formatter("early_length", format_page<store_with_early_length>, links);
    measure_formatter("sse2", format_page<store_with_sse2>, links);
    measure_formatter("dispatched", store_neighbor_array, links);
    fmt::print("\n");
  }
}
