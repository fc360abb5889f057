#include "storage/log/segment_directory.h"

#include <xxhash.h>

#include <charconv>

namespace hivegraph::storage {
namespace {

constexpr uint32_t log_format_version = 1;
constexpr const char* format_file_name = "/FORMAT";
constexpr const char* staging_file_name = "/staging";
constexpr size_t max_segment_size_bytes = 1024 * mebibyte;
// Small writes let the syncs of the active segment pass between them.
constexpr size_t clear_chunk_bytes = 256 * kibibyte;

// The checksum keeps damage from being reported as an unknown version.
uint64_t compute_format_checksum(std::string_view body) {
  return XXH3_64bits(body.data(), body.size());
}

}  // namespace

absl::StatusOr<SegmentDirectory> SegmentDirectory::open_directory(FileSystem& file_system,
                                                                  const LogOptions& options) {
  const size_t size_bytes = options.segment_size_bytes;
  if (size_bytes == 0 || size_bytes > max_segment_size_bytes ||
      size_bytes % File::alignment_bytes != 0) {
    return absl::InvalidArgumentError(
        fmt::format("segment_size_bytes must be a positive multiple of {} up to {}, got {}",
                    File::alignment_bytes, max_segment_size_bytes, size_bytes));
  }
  SegmentDirectory directory(file_system, options);
  const auto format = file_system.read_file(options.directory + format_file_name);
  if (absl::IsNotFound(format.status())) {
    RETURN_IF_ERROR(directory.create_log());
    return directory;
  }
  RETURN_IF_ERROR(format.status());
  if (!directory.read_format(*format).ok()) {
    ASSIGN_OR_RETURN(const auto second_read,
                     file_system.read_file(options.directory + format_file_name));
    RETURN_IF_ERROR(directory.read_format(second_read));
  }
  RETURN_IF_ERROR(file_system.remove_path(options.directory + staging_file_name));
  return directory;
}

std::string SegmentDirectory::get_segment_path(uint32_t number) const {
  return fmt::format("{}/{:010}.segment", options_.directory, number);
}

absl::StatusOr<std::vector<uint32_t>> SegmentDirectory::list_segments() const {
  ASSIGN_OR_RETURN(const auto names, file_system_->list_directory(options_.directory));
  std::vector<uint32_t> numbers;
  for (const std::string& name : names) {
    uint32_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (get_segment_path(number).ends_with('/' + name)) numbers.push_back(number);
  }
  return numbers;
}

absl::StatusOr<std::unique_ptr<File>> SegmentDirectory::open_segment(uint32_t number) const {
  ASSIGN_OR_RETURN(auto file, file_system_->open_file(get_segment_path(number)));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
  if (size_bytes != get_segment_size()) {
    return absl::DataLossError(fmt::format("log segment {} has {} bytes, expected {}",
                                           get_segment_path(number), size_bytes,
                                           get_segment_size()));
  }
  return file;
}

absl::Status SegmentDirectory::create_segment(uint32_t number) const {
  const std::string staging_path = options_.directory + staging_file_name;
  ASSIGN_OR_RETURN(const auto file, file_system_->open_file(staging_path));
  RETURN_IF_ERROR(clear_file_range(*file, 0, get_segment_size()));
  return file_system_->rename_path(staging_path, get_segment_path(number));
}

absl::Status SegmentDirectory::recycle_segment(uint32_t old_number, uint32_t new_number) const {
  return file_system_->rename_path(get_segment_path(old_number), get_segment_path(new_number));
}

absl::Status SegmentDirectory::remove_segment(uint32_t number) const {
  return file_system_->remove_path(get_segment_path(number));
}

absl::Status SegmentDirectory::create_log() const {
  RETURN_IF_ERROR(file_system_->create_directories(options_.directory));
  // A log has a second segment before its first record, so one segment is an interrupted creation.
  ASSIGN_OR_RETURN(const auto numbers, list_segments());
  if (!numbers.empty() && numbers.back() > 1) {
    return absl::DataLossError(
        fmt::format("{}{} is missing", options_.directory, format_file_name));
  }
  RETURN_IF_ERROR(file_system_->remove_path(options_.directory + staging_file_name));
  RETURN_IF_ERROR(create_segment(1));
  ByteBuffer content;
  content.append_value(log_format_version);
  content.append_value(static_cast<uint32_t>(get_segment_size()));
  content.append_value(compute_format_checksum(content.view()));
  return file_system_->write_file(options_.directory + format_file_name, content.view());
}

absl::Status SegmentDirectory::read_format(std::string_view content) {
  ByteReader file(content);
  ByteReader body(file.read_bytes(content.size() - sizeof(uint64_t)));
  if (!file.ok() || file.read_value<uint64_t>() != compute_format_checksum(body.get_remaining())) {
    return absl::DataLossError(
        fmt::format("{}{} is damaged", options_.directory, format_file_name));
  }
  if (const auto version = body.read_value<uint32_t>(); version != log_format_version) {
    return absl::FailedPreconditionError(fmt::format("log {} has format version {}, expected {}",
                                                     options_.directory, version,
                                                     log_format_version));
  }
  options_.segment_size_bytes = body.read_value<uint32_t>();
  return absl::OkStatus();
}

absl::Status clear_file_range(File& file, size_t start_offset, size_t end_offset) {
  const AlignedBytes zeros(std::min(clear_chunk_bytes, end_offset - start_offset));
  for (size_t offset = start_offset; offset < end_offset; offset += zeros.size()) {
    RETURN_IF_ERROR(
        file.write_at(offset, {zeros.data(), std::min(zeros.size(), end_offset - offset)}));
  }
  return file.sync();
}

}  // namespace hivegraph::storage
