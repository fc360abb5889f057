#include "legacy/rocksdb_manifest.h"

#include <boost/crc.hpp>

#include <bit>

#include "base/bytes.h"
#include "base/types.h"
#include "base/varint.h"

namespace hivegraph::legacy {
namespace {

using Crc32c = boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true>;

// RocksDB's log format: a record has one fragment in each block that it spans. A fragment has a
// checksum of its type and payload, a length that no checksum covers, and a type.
constexpr size_t log_block_size_bytes = 32 * kibibyte;
constexpr size_t header_size_bytes = 7;
constexpr uint8_t only_fragment_type = 1;
constexpr uint8_t last_fragment_type = 4;
constexpr uint32_t checksum_mask = 0xa282ead8;

struct FragmentHeader {
  uint32_t checksum;
  uint16_t size_bytes;
  uint8_t type;

  bool is_valid(size_t remaining_bytes) const {
    return size_bytes <= remaining_bytes && type >= only_fragment_type &&
           type <= last_fragment_type;
  }
};

FragmentHeader read_header(ByteReader& block) {
  return {std::rotl(block.read_value<uint32_t>() - checksum_mask, 15), block.read_value<uint16_t>(),
          block.read_value<uint8_t>()};
}

uint32_t compute_checksum(uint8_t type, std::string_view payload) {
  Crc32c crc;
  crc.process_byte(type);
  crc.process_bytes(payload.data(), payload.size());
  return crc.checksum();
}

bool has_prefix_with_checksum(std::string_view bytes, uint32_t checksum) {
  for (uint8_t type = only_fragment_type; type <= last_fragment_type; ++type) {
    Crc32c crc;
    crc.process_byte(type);
    for (const char byte : bytes) {
      crc.process_byte(byte);
      if (crc.checksum() == checksum) return true;
    }
  }
  return false;
}

}  // namespace

std::vector<size_t> list_record_end_offsets(std::string_view content) {
  std::vector<size_t> end_offsets;
  for (size_t offset = 0; offset < content.size(); offset += log_block_size_bytes) {
    ByteReader block(content.substr(offset, log_block_size_bytes));
    while (block.get_remaining().size() >= header_size_bytes) {
      const FragmentHeader header = read_header(block);
      if (!header.is_valid(block.get_remaining().size())) return end_offsets;
      const std::string_view payload = block.read_bytes(header.size_bytes);
      if (compute_checksum(header.type, payload) != header.checksum) return end_offsets;
      if (header.type == only_fragment_type || header.type == last_fragment_type) {
        end_offsets.push_back(payload.data() + payload.size() - content.data());
      }
    }
  }
  return end_offsets;
}

bool has_damaged_record_header(std::string_view content) {
  for (size_t offset = 0; offset < content.size(); offset += log_block_size_bytes) {
    ByteReader block(content.substr(offset, log_block_size_bytes));
    while (block.get_remaining().size() >= header_size_bytes) {
      const FragmentHeader header = read_header(block);
      if (!header.is_valid(block.get_remaining().size())) {
        if (has_prefix_with_checksum(block.get_remaining(), header.checksum)) return true;
        break;
      }
      block.read_bytes(header.size_bytes);
    }
  }
  return false;
}

void append_table_deletion(std::string& content, uint32_t level, uint64_t file_number) {
  constexpr uint32_t deleted_file_tag = 6;
  ByteBuffer edit;
  append_varints(edit, deleted_file_tag, level, file_number);
  // A reader skips the zeros at the end of a block.
  const size_t free_bytes = log_block_size_bytes - (content.size() % log_block_size_bytes);
  if (free_bytes < header_size_bytes + edit.size()) content.append(free_bytes, '\0');
  content.append(
      view_bytes(std::rotr(compute_checksum(only_fragment_type, edit.view()), 15) + checksum_mask));
  content.append(view_bytes(static_cast<uint16_t>(edit.size())));
  content.append(view_bytes(only_fragment_type)).append(edit.view());
}

}  // namespace hivegraph::legacy
