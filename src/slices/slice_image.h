// Immutable descriptions of stored rows. Copying one is cheap, and keeps its files from deletion.
#pragma once

#include <absl/strings/cord.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "base/types.h"
#include "slices/delta.h"

namespace hivegraph::slices {

inline constexpr size_t family_count = 2;
inline constexpr std::array row_families{RowFamily::Packed, RowFamily::General};

// One value for each row family.
template <typename T>
struct ByFamily : std::array<T, family_count> {
  T& operator[](RowFamily family) { return this->data()[static_cast<size_t>(family)]; }
  const T& operator[](RowFamily family) const { return this->data()[static_cast<size_t>(family)]; }
};

enum class FileKind : uint8_t { Base, Deltas };

// A file that is written once. SliceDirectory deletes it after its last reference is destroyed.
struct StoredFile {
  uint64_t id;
  FileKind kind;
  uint64_t size_bytes = 0;  // Set when the file is complete, before any image refers to it.
};

// Bytes of a file. The referrer holds their checksum, because a lost or misdirected write leaves
// bytes that would pass a checksum stored beside them.
struct FileExtent {
  std::shared_ptr<const StoredFile> file;
  uint64_t offset = 0;
  uint32_t size_bytes = 0;
  uint32_t checksum = 0;
};

// Consecutive deltas of one slice, in the order of their application.
struct DeltaChunk {
  size_t get_size_bytes() const {
    return unsaved_bytes ? unsaved_bytes->size() : extent.size_bytes;
  }

  // A checkpoint replaces the first by the second.
  std::shared_ptr<const std::string> unsaved_bytes;
  FileExtent extent;
};

// The rows of one family in `range`: those of the base, changed by the chunks in order. After a
// split, the base and the chunks also hold keys outside `range`, which every reader must ignore.
struct SliceImage {
  KeyBounds get_bounds() const { return {range.start, range.end}; }

  KeyRange range;
  FileExtent page_table;  // The end of the base's file. Without a file, the base has no rows.
  std::vector<DeltaChunk> chunks;
  bool is_clipped = false;  // Whether the base can have rows outside `range`.

  // A hint that is not stored: the deltas are mostly the runs of a bulk load, and have its budget.
  bool has_bulk_deltas = false;

  // These describe only `range`. A split makes them estimates.
  uint64_t base_bytes = 0;
  uint64_t base_row_count = 0;
  uint64_t base_row_bytes = 0;  // `base_bytes` without the padding of its pages.
  // The pages whose rows average a kibibyte or more. One delta can make most of one obsolete.
  uint64_t large_page_count = 0;
  uint64_t large_page_bytes = 0;
  uint64_t fence_bytes = 0;
  uint64_t delta_bytes = 0;
  uint64_t put_count = 0;
  uint64_t put_bytes = 0;
  uint64_t deletion_count = 0;
  uint64_t deletion_bytes = 0;  // A part of `delta_bytes`.
};

// A replica at one instant.
struct ShardImage {
  ShardId id{};
  Lane lane{};
  KeyRange range;    // Empty for a replica that has state but no rows.
  absl::Cord state;  // The owner's opaque bytes.
  // Set by recovery: the image reflects the shard's log records before this position.
  uint64_t log_position = 0;
  bool is_damaged = false;
  // The slices of each family are in key order, and cover `range` exactly.
  ByFamily<std::vector<SliceImage>> slices;
};

// The image of a shard without rows.
ShardImage create_empty_image(ShardId id, Lane lane, const KeyRange& range);

uint32_t compute_checksum(std::string_view bytes);

}  // namespace hivegraph::slices
