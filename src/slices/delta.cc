#include "slices/delta.h"

#include <boost/align/align_up.hpp>

namespace hivegraph::slices {
namespace {

// A list of packed deltas then moves after every fourth or fifth insertion.
constexpr size_t min_growth_bytes = 2 * cache_line_size_bytes;

}  // namespace

KeyBounds KeyBounds::get_unbounded() {
  static const std::string end_of_keys(max_key_size_bytes + 1, '\xff');
  return {{}, end_of_keys};
}

DeltaList::DeltaList(const DeltaList& source, std::string_view bytes, size_t count,
                     size_t extra_capacity_bytes)
    : prefix_filter_(source.prefix_filter_) {
  if (bytes.size() + extra_capacity_bytes == 0) return;
  // The allocator has four sizes for each power of two, and would waste the difference.
  const size_t needed_bytes = sizeof(Header) + bytes.size() + extra_capacity_bytes;
  const size_t memory_bytes = boost::alignment::align_up(
      needed_bytes, std::max(std::bit_floor(needed_bytes) / 4, min_growth_bytes));
  header_.reset(new (::operator new(memory_bytes)) Header{
      static_cast<uint32_t>(memory_bytes - sizeof(Header)), static_cast<uint32_t>(bytes.size()),
      static_cast<uint16_t>(count), source.empty() || source.is_packed()});
  store_bytes(get_data(), bytes);
}

inline size_t DeltaList::find_offset(std::string_view key) const {
  if (is_packed()) return find_packed_offset(round_up_to_packed_key(key));
  const std::string_view bytes = get_bytes();
  size_t offset = 0;
  for (const char* position = bytes.data();
       offset < bytes.size() && is_key_less(read_delta(position).key, key);) {
    offset = position - bytes.data();
  }
  return offset;
}

void DeltaList::insert_delta(const Delta& delta) {
  const std::string_view bytes = get_bytes();
  const size_t offset = find_offset(delta.key);
  size_t replaced_bytes = 0;
  if (const char* position = bytes.data() + offset; offset < bytes.size()) {
    const Delta next = read_delta(position);
    if (!is_key_less(delta.key, next.key)) replaced_bytes = next.get_encoded_size();
  }
  const size_t added_bytes = delta.get_encoded_size();
  const size_t size_bytes = bytes.size() + added_bytes - replaced_bytes;
  if (empty() || size_bytes > header_->capacity_bytes) {
    *this = DeltaList(*this, bytes, get_count(), size_bytes - bytes.size());
  }
  char* const position = get_data() + offset;
  std::memmove(position + added_bytes, position + replaced_bytes,
               header_->size_bytes - offset - replaced_bytes);
  delta.encode_to(position);
  header_->size_bytes = size_bytes;
  header_->count += replaced_bytes == 0 ? 1 : 0;
  header_->is_packed &= is_packable(delta.key, delta.value);
  if (delta.key.size() >= packed_prefix_size_bytes) {
    prefix_filter_ |= get_filter_bit(load_packed_prefix(delta.key.data()));
  }
}

std::optional<Delta> DeltaList::find_delta(std::string_view key) const {
  const std::string_view bytes = get_bytes().substr(find_offset(key));
  if (bytes.empty()) return std::nullopt;
  const char* position = bytes.data();
  const Delta delta = read_delta(position);
  return delta.key == key ? std::optional(delta) : std::nullopt;
}

DeltaList DeltaList::split_upper_half() {
  const std::string_view bytes = get_bytes();
  const size_t lower_count = get_count() / 2;
  const char* position = bytes.data();
  for (size_t index = 0; index < lower_count; ++index) read_delta(position);
  DeltaList upper_half(*this, bytes.substr(position - bytes.data()), get_count() - lower_count);
  *this = DeltaList(*this, {bytes.data(), position}, lower_count);
  return upper_half;
}

}  // namespace hivegraph::slices
