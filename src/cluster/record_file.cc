#include "cluster/record_file.h"

#include <xxhash.h>

namespace hivegraph::cluster {
namespace {

uint64_t compute_checksum(std::string_view payload, uint32_t format_version) {
  return XXH64(payload.data(), payload.size(), format_version);
}

absl::StatusOr<std::string> read_and_validate(FileSystem& file_system, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string content, file_system.read_file(path));
  ByteReader reader(content);
  const auto format_version = reader.read_value<uint32_t>();
  const auto checksum = reader.read_value<uint64_t>();
  if (!reader.ok() || checksum != compute_checksum(reader.get_remaining(), format_version)) {
    return absl::DataLossError(fmt::format("checksum mismatch in {}", path));
  }
  if (format_version < min_store_format_version || format_version > store_format_version) {
    return absl::FailedPreconditionError(
        fmt::format("{} has store format version {}, but this program supports versions {} to {}",
                    path, format_version, min_store_format_version, store_format_version));
  }
  return std::string(reader.get_remaining());
}

}  // namespace

absl::Status write_record_file(FileSystem& file_system, const std::string& path,
                               std::string_view payload, uint32_t format_version) {
  ByteBuffer content;
  content.append_value(format_version);
  content.append_value(compute_checksum(payload, format_version));
  content.append(payload);
  return file_system.write_file(path, content.view());
}

absl::StatusOr<std::string> read_record_payload(FileSystem& file_system, const std::string& path) {
  absl::StatusOr<std::string> payload = read_and_validate(file_system, path);
  // One mismatch can be a transient read error.
  return absl::IsDataLoss(payload.status()) ? read_and_validate(file_system, path) : payload;
}

}  // namespace hivegraph::cluster
