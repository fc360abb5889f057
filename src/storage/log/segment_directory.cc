#include "storage/log/segment_directory.h"

#include <xxhash.h>

#include <charconv>
#include <set>

#include "base/logging.h"
#include "storage/repeated_read.h"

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

bool is_valid_segment_size(uint64_t size_bytes) {
  return size_bytes > 0 && size_bytes <= max_segment_size_bytes &&
         size_bytes % File::alignment_bytes == 0;
}

}  // namespace

absl::StatusOr<SegmentDirectory> SegmentDirectory::open_directory(FileSystem& file_system,
                                                                  const LogOptions& options) {
  const size_t size_bytes = options.segment_size_bytes;
  if (!is_valid_segment_size(size_bytes)) {
    return absl::InvalidArgumentError(
        fmt::format("segment_size_bytes must be a positive multiple of {} up to {}, got {}",
                    File::alignment_bytes, max_segment_size_bytes, size_bytes));
  }
  SegmentDirectory directory(file_system, options);
  const auto stored_size_bytes = repeat_on_data_loss([&] { return directory.read_format(); });
  if (stored_size_bytes.ok()) {
    directory.options_.segment_size_bytes = *stored_size_bytes;
  } else if (absl::IsDataLoss(stored_size_bytes.status())) {
    RETURN_IF_ERROR(directory.rebuild_format());
  } else if (absl::IsNotFound(stored_size_bytes.status())) {
    RETURN_IF_ERROR(file_system.create_directories(options.directory));
    ASSIGN_OR_RETURN(const auto numbers, directory.list_segments());
    // A log has a second segment before its first record, so one is an interrupted creation.
    const bool is_new = numbers.empty() || numbers.back() <= 1;
    RETURN_IF_ERROR(is_new ? directory.create_log() : directory.rebuild_format());
  } else {
    return stored_size_bytes.status();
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

absl::StatusOr<std::unique_ptr<File>> SegmentDirectory::open_existing_segment(
    uint32_t number) const {
  const std::lock_guard lock(*removal_mutex_);
  RETURN_IF_ERROR(file_system_->get_identity(get_segment_path(number)).status());
  return open_segment(number);
}

absl::Status SegmentDirectory::create_segment(uint32_t number) const {
  const std::string staging_path = options_.directory + staging_file_name;
  ASSIGN_OR_RETURN(const auto file, file_system_->open_file(staging_path));
  RETURN_IF_ERROR(clear_file_range(*file, 0, get_segment_size()));
  return file_system_->rename_path(staging_path, get_segment_path(number));
}

absl::Status SegmentDirectory::recycle_segment(uint32_t old_number, uint32_t new_number) const {
  const std::lock_guard lock(*removal_mutex_);
  return file_system_->rename_path(get_segment_path(old_number), get_segment_path(new_number));
}

absl::Status SegmentDirectory::remove_segment(uint32_t number) const {
  const std::lock_guard lock(*removal_mutex_);
  return file_system_->remove_path(get_segment_path(number));
}

absl::Status SegmentDirectory::create_log() const {
  RETURN_IF_ERROR(file_system_->remove_path(options_.directory + staging_file_name));
  RETURN_IF_ERROR(create_segment(1));
  return write_format();
}

// The version of the store, which is checked first, excludes a log of a later release.
absl::Status SegmentDirectory::rebuild_format() {
  ASSIGN_OR_RETURN(const auto numbers, list_segments());
  std::set<uint64_t> sizes_bytes;
  for (const uint32_t number : numbers) {
    ASSIGN_OR_RETURN(const auto file, file_system_->open_file(get_segment_path(number)));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
    sizes_bytes.insert(size_bytes);
  }
  const std::string path = options_.directory + format_file_name;
  if (sizes_bytes.size() != 1 || !is_valid_segment_size(*sizes_bytes.begin())) {
    return absl::DataLossError(
        fmt::format("{} is missing or damaged, and the segments have no common size", path));
  }
  log_warning("rewriting {}, which is missing or damaged", path);
  options_.segment_size_bytes = *sizes_bytes.begin();
  return write_format();
}

absl::Status SegmentDirectory::write_format() const {
  ByteBuffer content;
  content.append_value(log_format_version);
  content.append_value(static_cast<uint32_t>(get_segment_size()));
  content.append_value(compute_format_checksum(content.view()));
  return file_system_->write_file(options_.directory + format_file_name, content.view());
}

absl::StatusOr<size_t> SegmentDirectory::read_format() const {
  ASSIGN_OR_RETURN(const std::string content,
                   file_system_->read_file(options_.directory + format_file_name));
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
  return body.read_value<uint32_t>();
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
