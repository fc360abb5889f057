#include "storage/engine/block_cursor.h"

namespace hivegraph::storage {

BlockCursor::BlockCursor(std::string_view block, BlockLayout layout) : layout_(layout) {
  constexpr size_t suffix_bytes = sizeof(uint32_t) + block_trailer_size_bytes;
  input_.set_failed();
  if (block.size() < suffix_bytes) return;
  const size_t count_offset = block.size() - suffix_bytes;
  const size_t restart_bytes = load_value<uint32_t>(&block[count_offset]) * sizeof(uint32_t);
  if (restart_bytes == 0 || restart_bytes > count_offset) return;
  entries_ = block.substr(0, count_offset - restart_bytes);
  restart_offsets_ = block.substr(entries_.size(), restart_bytes);
  input_ = ByteReader(entries_);
}

bool BlockCursor::read_next_entry() {
  if (input_.empty()) return false;
  const uint64_t shared_bytes = read_varint(input_);
  const uint64_t unshared_bytes = read_varint(input_);
  const uint64_t value_bytes = layout_.has_handles ? 0 : read_varint(input_);
  const std::string_view key_suffix = input_.read_bytes(unshared_bytes);
  value_ = input_.read_bytes(value_bytes);
  if (layout_.has_handles && shared_bytes == 0) {
    handle_ = read_block_handle(input_);
  } else if (layout_.has_handles) {
    const uint64_t zigzag_delta = read_varint(input_);
    handle_ = {handle_.get_end_offset(),
               handle_.size_bytes + ((zigzag_delta >> 1) ^ -(zigzag_delta & 1))};
  }
  if (shared_bytes > key_.size() || shared_bytes + key_suffix.size() < get_tag_size()) {
    input_.set_failed();
  }
  if (!input_.ok()) return false;
  const size_t key_bytes = shared_bytes + key_suffix.size();
  if (key_bytes != key_.size()) key_.resize(key_bytes);
  store_bytes(key_.data() + shared_bytes, key_suffix);
  return true;
}

void BlockCursor::move_to_restart_point(size_t index) {
  if (!input_.ok()) return;
  input_ = ByteReader(entries_);
  input_.read_bytes(load_value<uint32_t>(&restart_offsets_[index * sizeof(uint32_t)]));
}

bool BlockCursor::seek_key(std::string_view key) {
  size_t first_index = 0;
  for (size_t count = restart_offsets_.size() / sizeof(uint32_t); count > 1; count -= count / 2) {
    move_to_restart_point(first_index + (count / 2));
    if (read_next_entry() && get_key() < key) first_index += count / 2;
  }
  for (move_to_restart_point(first_index); read_next_entry();) {
    if (get_key() >= key) return true;
  }
  return false;
}

}  // namespace hivegraph::storage
