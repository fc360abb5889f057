// Small files that hold one checksummed, versioned record. The calls block.
#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"
#include "runtime/file_system.h"

namespace hivegraph::cluster {

// Covers the layout of the data directory and every record and key in it.
inline constexpr uint32_t store_format_version = 7;
inline constexpr uint32_t min_store_format_version = 1;

// Replaces the file atomically and durably.
absl::Status write_record_file(FileSystem& file_system, const std::string& path,
                               std::string_view payload,
                               uint32_t format_version = store_format_version);

// Returns DataLoss for a damaged file and FailedPrecondition for an unknown format version.
absl::StatusOr<std::string> read_record_payload(FileSystem& file_system, const std::string& path);

// Returns a default record if the file is missing.
template <typename Record>
absl::StatusOr<Record> read_record_file(FileSystem& file_system, const std::string& path) {
  const absl::StatusOr<std::string> payload = read_record_payload(file_system, path);
  if (absl::IsNotFound(payload.status())) return Record{};
  RETURN_IF_ERROR(payload.status());
  return decode<Record>(*payload);
}

}  // namespace hivegraph::cluster
