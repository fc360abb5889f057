#include "storage/engine/manifest_records.h"

#include <boost/crc.hpp>

#include <bit>

#include "base/bytes.h"
#include "base/types.h"

namespace hivegraph::storage {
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
      Crc32c crc;
      crc.process_byte(header.type);
      crc.process_bytes(payload.data(), payload.size());
      if (crc.checksum() != header.checksum) return end_offsets;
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

}  // namespace hivegraph::storage
