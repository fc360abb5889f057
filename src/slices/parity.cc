#include "slices/parity.h"

#include <algorithm>

#include "slices/slice_directory.h"

namespace hivegraph::slices {
namespace {

constexpr size_t batch_bytes = 256 * kibibyte;

// Returns the XOR of all blocks of the file, which is that of their errors. Copies `chunk`.
absl::StatusOr<std::string> compute_syndrome(SliceDirectory& directory, const FileExtent& extent,
                                             std::string& chunk) {
  ASSIGN_OR_RETURN(const OpenFile file, directory.open_for_reading(extent.file));
  std::string syndrome(block_size_bytes, 0);
  FileWindow window;
  const auto read_range = [&](uint64_t offset, size_t size_bytes) {
    return directory.read_verified(file, offset, size_bytes, window,
                                   [](std::string_view /*bytes*/) { return true; });
  };
  const uint64_t file_size_bytes = extent.file->size_bytes;
  for (uint64_t offset = 0; offset < file_size_bytes; offset += batch_bytes) {
    ASSIGN_OR_RETURN(const std::string_view bytes,
                     read_range(offset, std::min<uint64_t>(batch_bytes, file_size_bytes - offset)));
    add_to_parity(syndrome, offset, bytes);
  }
  ASSIGN_OR_RETURN(chunk, read_range(extent.offset, extent.size_bytes));
  return syndrome;
}

}  // namespace

void add_to_parity(std::string& parity, uint64_t file_offset, std::string_view bytes) {
  for (size_t column = file_offset % block_size_bytes; !bytes.empty(); column = 0) {
    const std::string_view part = bytes.substr(0, block_size_bytes - column);
    char* const output = parity.data() + column;
    std::transform(part.begin(), part.end(), output, output, std::bit_xor<char>());
    bytes.remove_prefix(part.size());
  }
}

// The syndrome does not say where the errors are, so the chunk's checksum tests each position.
absl::StatusOr<std::string> repair_chunk(SliceDirectory& directory, const FileExtent& extent) {
  std::string chunk;
  ASSIGN_OR_RETURN(const std::string syndrome, compute_syndrome(directory, extent, chunk));
  const uint64_t end_offset = extent.offset + extent.size_bytes;
  const auto toggle_errors = [&](uint64_t window_offset) {
    const uint64_t window_end = std::min(window_offset + block_size_bytes, end_offset);
    for (uint64_t offset = std::max(window_offset, extent.offset); offset < window_end; ++offset) {
      char& byte = chunk[offset - extent.offset];
      byte = static_cast<char>(byte ^ syndrome[offset % block_size_bytes]);
    }
  };
  const uint64_t first_block = std::max<uint64_t>(extent.offset / block_size_bytes, 1) - 1;
  for (uint64_t offset = first_block * block_size_bytes; offset < end_offset;
       offset += block_size_bytes / 2) {
    toggle_errors(offset);
    if (compute_checksum(chunk) == extent.checksum) return chunk;
    toggle_errors(offset);
  }
  return absl::DataLossError(
      fmt::format("the parity of '{}' does not repair the chunk at offset {}",
                  directory.get_path(*extent.file), extent.offset));
}

}  // namespace hivegraph::slices
