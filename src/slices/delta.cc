#include "slices/delta.h"

#include <boost/align/align_up.hpp>

namespace hivegraph::slices {

KeyBounds KeyBounds::get_unbounded() {
  static const std::string end_of_keys(max_key_size_bytes + 1, '\xff');
  return {{}, end_of_keys};
}

DeltaList::DeltaList(std::string_view bytes, size_t count, size_t extra_capacity_bytes) {
  if (bytes.size() + extra_capacity_bytes == 0) return;
  // The allocator has four sizes for each power of two, and would waste the difference.
  const size_t needed_bytes = sizeof(Header) + bytes.size() + extra_capacity_bytes;
  const size_t memory_bytes = boost::alignment::align_up(
      needed_bytes, std::max(std::bit_floor(needed_bytes) / 4, cache_line_size_bytes));
  header_.reset(new (::operator new(memory_bytes))
                    Header{static_cast<uint32_t>(memory_bytes - sizeof(Header)),
                           static_cast<uint32_t>(bytes.size()), static_cast<uint32_t>(count)});
  store_bytes(get_data(), bytes);
}

void DeltaList::insert_delta(const Delta& delta) {
  const std::string_view bytes = get_bytes();
  size_t offset = 0;
  size_t replaced_bytes = 0;
  for (const char* position = bytes.data(); offset < bytes.size();) {
    const Delta existing = read_delta(position);
    if (!is_key_less(existing.key, delta.key)) {
      if (existing.key == delta.key) replaced_bytes = existing.get_encoded_size();
      break;
    }
    offset = position - bytes.data();
  }
  const size_t added_bytes = delta.get_encoded_size();
  const size_t size_bytes = bytes.size() + added_bytes - replaced_bytes;
  if (empty() || size_bytes > header_->capacity_bytes) {
    *this = DeltaList(bytes, get_count(), size_bytes - bytes.size());
  }
  char* const position = get_data() + offset;
  std::memmove(position + added_bytes, position + replaced_bytes,
               header_->size_bytes - offset - replaced_bytes);
  delta.encode_to(position);
  header_->size_bytes = size_bytes;
  header_->count += replaced_bytes == 0 ? 1 : 0;
}

std::optional<Delta> DeltaList::find_delta(std::string_view key) const {
  const std::string_view bytes = get_bytes();
  for (const char* position = bytes.data(); position != bytes.data() + bytes.size();) {
    const Delta delta = read_delta(position);
    if (!is_key_less(delta.key, key)) return delta.key == key ? std::optional(delta) : std::nullopt;
  }
  return std::nullopt;
}

DeltaList DeltaList::split_upper_half() {
  const std::string_view bytes = get_bytes();
  const size_t lower_count = get_count() / 2;
  const char* position = bytes.data();
  for (size_t index = 0; index < lower_count; ++index) read_delta(position);
  DeltaList upper_half(bytes.substr(position - bytes.data()), get_count() - lower_count);
  *this = DeltaList({bytes.data(), position}, lower_count);
  return upper_half;
}

}  // namespace hivegraph::slices
