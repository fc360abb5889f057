#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "storage/log.h"
#include "storage/log/frame.h"

namespace hivegraph::storage {

// The files of a log: FORMAT, and numbered segments of one size. A segment is filled with zeros
// before its first use, so that a sync never has to update the file's metadata. Thread-safe, and
// every call blocks.
class SegmentDirectory {
 public:
  // Creates the directory and the first segment if the log is new. An existing log keeps its
  // segment size, from which a missing or damaged FORMAT is rebuilt.
  static absl::StatusOr<SegmentDirectory> open_directory(FileSystem& file_system,
                                                         const LogOptions& options);

  const std::string& get_path() const { return options_.directory; }
  size_t get_segment_size() const { return options_.segment_size_bytes; }
  std::string get_segment_path(uint32_t number) const;

  // Returns the numbers in ascending order.
  absl::StatusOr<std::vector<uint32_t>> list_segments() const;
  // Returns DataLoss if the file has the wrong size.
  absl::StatusOr<std::unique_ptr<File>> open_segment(uint32_t number) const;

  // The same, but returns NotFound if the segment has been recycled or removed.
  absl::StatusOr<std::unique_ptr<File>> open_existing_segment(uint32_t number) const;

  absl::Status create_segment(uint32_t number) const;
  absl::Status recycle_segment(uint32_t old_number, uint32_t new_number) const;
  absl::Status remove_segment(uint32_t number) const;

 private:
  SegmentDirectory(FileSystem& file_system, LogOptions options)
      : file_system_(&file_system), options_(std::move(options)) {}

  absl::Status create_log() const;
  // Returns the segment size.
  absl::StatusOr<size_t> read_format() const;
  absl::Status write_format() const;
  absl::Status rebuild_format();

  FileSystem* file_system_;
  LogOptions options_;
  // Opening a segment that has just lost its name would create an empty one.
  std::shared_ptr<std::mutex> removal_mutex_ = std::make_shared<std::mutex>();
};

// Writes zeros to [start_offset, end_offset) and syncs the file.
absl::Status clear_file_range(File& file, size_t start_offset, size_t end_offset);

}  // namespace hivegraph::storage
