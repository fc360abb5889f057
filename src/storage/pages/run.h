#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "storage/pages/format.h"

namespace hivegraph::storage {

// Immutable sorted pages with their index in memory. Destroying it frees its extents. Thread-safe.
class Run {
 public:
  Run(ExtentFile& file, const RunRecord& record, RunIndex index);
  Run(const Run&) = delete;
  ~Run();

  const RunRecord& get_record() const { return record_; }
  const RunIndex& get_index() const { return index_; }
  uint64_t get_size_bytes() const { return size_bytes_; }
  std::string_view get_first_key(size_t page_index) const;
  uint64_t get_page_offset(size_t page_index) const;

  void prefetch_filter(uint64_t key_hash) const;
  bool may_contain(uint64_t key_hash) const;
  // Returns the last page that starts at or before `key`, or else the first.
  size_t find_page(std::string_view key) const;

  bool is_page_valid(size_t page_index, std::string_view page) const;
  // Blocks unless the page is resident or in `window`.
  absl::StatusOr<std::string_view> read_page(size_t page_index, size_t readahead_bytes,
                                             FileWindow& window) const;
  // Returns an empty view unless make_resident() was called for the page.
  std::string_view find_resident_page(size_t page_index) const;
  void make_resident(size_t page_index, std::string_view page) const;

 private:
  size_t get_index_memory_bytes() const;

  // A reactor can hold an unfinished lookup after the engine has been destroyed.
  std::shared_ptr<ExtentFile> file_;
  RunRecord record_;
  RunIndex index_;
  uint64_t size_bytes_ = 0;
  mutable std::vector<std::atomic<char*>> resident_pages_;
};

using RunPointer = std::shared_ptr<const Run>;

absl::StatusOr<RunPointer> open_run(ExtentFile& file, const RunRecord& record);

class RunWriter {
 public:
  RunWriter(ExtentFile& file, bool keeps_pages_resident)
      : file_(file), keeps_pages_resident_(keeps_pages_resident) {}
  RunWriter(const RunWriter&) = delete;
  ~RunWriter();

  absl::Status add_row(const Row& row);
  uint64_t get_size_bytes() const { return written_bytes_ + extent_.size(); }
  // Needs at least one row. The run is durable after ExtentFile::sync().
  absl::StatusOr<RunPointer> finish_run();

 private:
  void finish_page();

  ExtentFile& file_;
  bool keeps_pages_resident_;
  RunIndex index_;
  std::vector<uint64_t> key_hashes_;
  std::vector<std::string> page_copies_;
  ByteBuffer extent_;
  size_t page_offset_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace hivegraph::storage
