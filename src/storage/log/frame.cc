#include "storage/log/frame.h"

#include <xxhash.h>

#include <algorithm>
#include <optional>

namespace hivegraph::storage {
namespace {

struct SectorHeader {
  uint32_t checksum = 0;  // Of the rest of the sector.
  uint16_t sector_index : 11 = 0;
  uint16_t unsynced_block_count : 5 = 0;  // Zero up to store version 6.
  uint16_t sector_count = 0;
  FrameLocation location;
};

constexpr size_t sector_size_bytes = 512;
constexpr size_t sector_body_bytes = sector_size_bytes - sizeof(SectorHeader);
constexpr size_t sectors_per_block = File::alignment_bytes / sector_size_bytes;
static_assert(max_frame_size_bytes / sector_size_bytes <= 1 << 11);

uint32_t compute_checksum(const char* sector) {
  return XXH3_64bits(sector + sizeof(uint32_t), sector_size_bytes - sizeof(uint32_t));
}

// Returns nullopt for a damaged sector. A sector of zeros is intact and belongs to no frame.
std::optional<SectorHeader> verify_sector(const char* sector) {
  const auto header = load_value<SectorHeader>(sector);
  const bool is_intact = header.checksum == compute_checksum(sector) ||
                         std::count(sector, sector + sector_size_bytes, 0) == sector_size_bytes;
  return is_intact ? std::optional(header) : std::nullopt;
}

}  // namespace

size_t get_payload_capacity(size_t frame_size_bytes) {
  return (frame_size_bytes / sector_size_bytes * sector_body_bytes) - sizeof(FrameHeader);
}

size_t get_frame_size(size_t payload_size_bytes) {
  constexpr size_t block_body_bytes = sectors_per_block * sector_body_bytes;
  return (sizeof(FrameHeader) + payload_size_bytes + block_body_bytes - 1) / block_body_bytes *
         File::alignment_bytes;
}

std::string_view encode_frame(FrameLocation location, const FrameHeader& header,
                              std::string_view payload, std::span<char> output,
                              size_t unsynced_size_bytes) {
  const auto sector_count =
      static_cast<uint16_t>(get_frame_size(payload.size()) / sector_size_bytes);
  const auto unsynced_block_count =
      static_cast<uint16_t>(unsynced_size_bytes / File::alignment_bytes);
  for (uint16_t index = 0; index < sector_count; ++index) {
    char* sector = &output[index * sector_size_bytes];
    char* sector_end = sector + sector_size_bytes;
    char* body =
        store_value(sector, SectorHeader{0, index, unsynced_block_count, sector_count, location});
    if (index == 0) body = store_value(body, header);
    const std::string_view fragment = payload.substr(0, sector_end - body);
    payload.remove_prefix(fragment.size());
    std::fill(store_bytes(body, fragment), sector_end, 0);
    store_value(sector, compute_checksum(sector));
  }
  return {output.data(), sector_count * sector_size_bytes};
}

DecodedFrame decode_frame(FrameLocation location, std::string_view segment, ByteBuffer& buffer) {
  const std::string_view sectors = segment.substr(location.offset);
  buffer.clear();
  bool is_damaged = false;
  size_t sector_count = sectors_per_block;  // Until an intact sector states it.
  for (size_t index = 0; index < sector_count; ++index) {
    const char* sector = &sectors[index * sector_size_bytes];
    const std::optional<SectorHeader> header = verify_sector(sector);
    if (header && header->location.segment_number < location.segment_number) return {};
    if (!header || header->location != location || header->sector_index != index ||
        header->sector_count <= index || header->sector_count % sectors_per_block != 0 ||
        header->sector_count * sector_size_bytes > sectors.size()) {
      is_damaged = true;
      continue;
    }
    sector_count = header->sector_count;
    buffer.append({sector + sizeof(SectorHeader), sector_body_bytes});
  }
  ByteReader body(buffer.view());
  const auto header = body.read_value<FrameHeader>();
  const std::string_view payload = body.read_bytes(header.payload_size_bytes);
  if (is_damaged || !body.ok()) return {.state = FrameState::Damaged};
  return {FrameState::Complete, sector_count * sector_size_bytes, header, payload};
}

bool contains_frame_from(FrameLocation location, std::string_view sectors) {
  for (size_t offset = 0; offset < sectors.size(); offset += sector_size_bytes) {
    const auto header = load_value<SectorHeader>(&sectors[offset]);
    const size_t unsynced_size_bytes = header.unsynced_block_count * File::alignment_bytes;
    if (header.location.segment_number == location.segment_number &&
        header.location.offset >= location.offset + unsynced_size_bytes &&
        verify_sector(&sectors[offset])) {
      return true;
    }
  }
  return false;
}

}  // namespace hivegraph::storage
