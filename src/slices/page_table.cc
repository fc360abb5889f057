#include "slices/page_table.h"

#include <bit>

#include "base/status.h"
#include "base/varint.h"
#include "slices/binary_search.h"
#include "slices/delta.h"
#include "slices/page_builder.h"

namespace hivegraph::slices {
namespace {

constexpr uint32_t max_linear_page_count = 6;

}  // namespace

void PageTableEncoder::add_page(const PageEntry& entry) {
  const size_t shared_bytes = count_shared_bytes(last_fence_, entry.fence);
  append_varints(bytes_, entry.block_count, uint64_t{entry.row_count} * 2 + (entry.is_tail ? 1 : 0),
                 shared_bytes, entry.fence.size() - shared_bytes);
  bytes_.append(entry.fence.substr(shared_bytes));
  bytes_.append_value(entry.checksum);
  last_fence_ = entry.fence;
  fence_bytes_ += entry.fence.size();
}

PageTable::PageTable(std::string_view bytes) {
  uint32_t block_count = 0;
  std::string fence;
  for (ByteReader input(bytes); !input.empty();) {
    uint32_t page_block_count = 0;
    uint32_t flagged_row_count = 0;
    size_t shared_bytes = 0;
    size_t suffix_bytes = 0;
    read_varints(input, page_block_count, flagged_row_count, shared_bytes, suffix_bytes);
    fence.resize(shared_bytes);
    fence.append(input.read_bytes(suffix_bytes));
    pages_.push_back({block_count, static_cast<uint32_t>(fences_.size()),
                      input.read_value<uint32_t>(), flagged_row_count / 2,
                      flagged_row_count % 2 != 0});
    HIVEGRAPH_CHECK(input.ok(), "malformed page table of {} bytes", bytes.size());
    fences_ += fence;
    block_count += page_block_count;
  }
  if (pages_.empty()) pages_.emplace_back();
  pages_.push_back({block_count, static_cast<uint32_t>(fences_.size())});
  pages_.shrink_to_fit();
  fences_.shrink_to_fit();
  fence_words_.resize(pages_.size());
  if (get_page_count() > 1) build_radix_table();
}

void PageTable::build_radix_table() {
  const uint32_t page_count = get_page_count();
  shared_prefix_ =
      get_fence(1).substr(0, count_shared_bytes(get_fence(1), get_fence(page_count - 1)));
  for (uint32_t page = 1; page < page_count; ++page)
    fence_words_[page] = load_word(get_fence(page));
  min_high_half_ = fence_words_[1] >> 64;
  const uint64_t word_range = (fence_words_[page_count - 1] >> 64) - min_high_half_;
  radix_shift_ = std::max<int>(0, static_cast<int>(std::bit_width(word_range)) -
                                      static_cast<int>(std::bit_width(page_count / 2)));
  radix_table_.resize((word_range >> radix_shift_) + 2);
  uint32_t page = 1;
  for (size_t bucket = 0; bucket < radix_table_.size(); ++bucket) {
    while (page < page_count && get_bucket(fence_words_[page]) < bucket) ++page;
    radix_table_[bucket] = page;
  }
}

PageEntry PageTable::get_entry(uint32_t page) const {
  return {get_fence(page), static_cast<uint32_t>(get_size_bytes(page) / block_size_bytes),
          get_row_count(page), pages_[page].checksum, is_tail(page)};
}

inline bool PageTable::has_shared_prefix(std::string_view key) const {
  if (key.size() < shared_prefix_.size()) return false;
  // The prefix of hashed keys has a byte or two, for which a loop is faster than memcmp().
  for (size_t index = 0; index < shared_prefix_.size(); ++index) {
    if (key[index] != shared_prefix_[index]) return false;
  }
  return true;
}

inline PageTable::Word PageTable::load_word(std::string_view key) const {
  key.remove_prefix(shared_prefix_.size());
  if (key.size() < sizeof(uint64_t)) [[unlikely]] {
    std::array<char, sizeof(uint64_t)> padded{};
    store_bytes(padded.data(), key);
    return Word{load_big_endian(padded.data())} << 64;
  }
  // The two loads overlap in a key of under 16 bytes, and then agree on the bytes that they share.
  const size_t offset = std::min(key.size() - sizeof(uint64_t), sizeof(uint64_t));
  return Word{load_big_endian(key.data())} << 64 | Word{load_big_endian(key.data() + offset)}
                                                       << (64 - (8 * offset));
}

void PageTable::prefetch_candidates(std::string_view key) const {
  if (key.size() < shared_prefix_.size()) return;
  const uint64_t bucket = get_bucket(load_word(key));
  if (bucket < radix_table_.size()) __builtin_prefetch(&radix_table_[bucket]);
}

PageTable::Candidates PageTable::find_candidates(std::string_view key) const {
  const uint32_t last_page = get_page_count() - 1;
  if (last_page == 0) return {0, 0};
  if (!has_shared_prefix(key)) {
    return key < shared_prefix_ ? Candidates{0, 0} : Candidates{last_page, last_page};
  }
  const Word word = load_word(key);
  if (word >> 64 < min_high_half_) return {0, 0};
  const uint64_t bucket = get_bucket(word);
  if (bucket >= radix_table_.size() - 1) return {last_page, last_page};
  return {radix_table_[bucket] - 1, radix_table_[bucket + 1] - 1};
}

uint32_t PageTable::find_page(std::string_view key, Candidates candidates) const {
  if (candidates.first_page == candidates.last_page) return candidates.first_page;
  const Word word = load_word(key);
  const auto is_fence_before = [&](uint32_t page) {
    if (fence_words_[page] == word) [[unlikely]]
      return !is_key_less(key, get_fence(page));
    return fence_words_[page] < word;
  };
  uint32_t page = candidates.first_page + 1;
  // The many pages of a long list share a bucket, and most searches among them are for its start.
  if (candidates.last_page - page > max_linear_page_count) {
    for (const uint32_t end_page = page + max_linear_page_count; page < end_page; ++page) {
      if (!is_fence_before(page)) return page - 1;
    }
  }
  return find_partition_index(page, candidates.last_page + 1, is_fence_before) - 1;
}

uint32_t PageTable::find_last_page(uint32_t first_page, std::string_view end_key) const {
  if (first_page + 1 == get_page_count() ||
      (has_shared_prefix(end_key) && load_word(end_key) < fence_words_[first_page + 1])) {
    return first_page;
  }
  const Candidates candidates = find_candidates(end_key);
  // The end of a long list is among the last candidates.
  uint32_t page = candidates.last_page;
  if (page - candidates.first_page > max_linear_page_count &&
      !is_key_less(end_key, get_fence(page - max_linear_page_count))) {
    page = find_page(end_key, {page - max_linear_page_count, page});
  } else {
    page = find_page(end_key, candidates);
  }
  return page > first_page && get_fence(page) == end_key ? page - 1 : page;
}

size_t PageTable::get_memory_bytes() const {
  return sizeof(*this) + pages_.size() * sizeof(Page) + fences_.size() + shared_prefix_.size() +
         fence_words_.size() * sizeof(Word) + radix_table_.size() * sizeof(uint32_t);
}

}  // namespace hivegraph::slices
