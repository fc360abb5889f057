// A base file is a sequence of pages followed by their page table.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "slices/page_builder.h"
#include "slices/page_table.h"
#include "slices/slice_directory.h"

namespace hivegraph::slices {

// An open base with its page table. Immutable and thread-safe.
class BaseFile {
 public:
  // Blocks, unless `page_table` has no file.
  static absl::StatusOr<std::shared_ptr<const BaseFile>> open(SliceDirectory& directory,
                                                              const FileExtent& page_table);

  BaseFile(SliceDirectory& directory, OpenFile file, std::string_view table_bytes,
           SliceDirectory::DescriptorReservation reservation = nullptr)
      : table_(table_bytes),
        directory_(directory),
        reservation_(std::move(reservation)),
        file_(std::move(file)) {}

  const PageTable& get_table() const { return table_; }
  bool has_rows() const { return file_.stored_file != nullptr; }
  // Returns -1 if only read_pages() can read the file.
  int get_descriptor() const { return file_.file ? file_.file->get_descriptor() : -1; }
  bool is_page_intact(uint32_t page, std::string_view bytes) const;

  // Returns the end of the pages from `first_page` that have at most `size_bytes`, and at least
  // one.
  uint32_t find_batch_end(uint32_t first_page, uint32_t end_page, size_t size_bytes) const;
  // Reads and verifies the pages in [first_page, end_page). Blocks.
  absl::Status read_pages(uint32_t first_page, uint32_t end_page, FileWindow& window) const;
  // Returns a page that read_pages() has put into `window`.
  std::string_view find_page(const FileWindow& window, uint32_t page) const {
    return window.find_range(table_.get_offset(page), table_.get_size_bytes(page));
  }

 private:
  const PageTable table_;
  SliceDirectory& directory_;
  const SliceDirectory::DescriptorReservation reservation_;
  const OpenFile file_;  // Without `reservation_`, it has only its `stored_file`.
};

// Writes one base file. One thread at a time may use it.
class BaseWriter {
 public:
  explicit BaseWriter(SliceDirectory& directory) : file_(directory, FileKind::Base) {}

  // Buffers a page, pads it to whole blocks, and computes the block count and the checksum of
  // `entry`. Does not block.
  void add_page(std::string_view bytes, PageEntry entry);

  uint32_t get_page_count() const { return page_count_; }
  uint64_t get_size_bytes() const { return size_bytes_; }
  size_t get_fence_bytes() const { return table_.get_fence_bytes(); }
  size_t get_buffered_bytes() const { return buffer_.size(); }

  // Empties the buffer. Pages may be added while the returned job writes its content.
  absl::AnyInvocable<absl::Status()> create_write_job();

  // Both block. finish() syncs the file, and sets the fields of `slice` that describe its base.
  absl::Status write_buffered_pages();
  absl::Status finish(SliceImage& slice);

 private:
  FileWriter file_;
  PageTableEncoder table_;
  ByteBuffer buffer_;
  uint32_t page_count_ = 0;
  uint64_t row_count_ = 0;
  uint64_t row_bytes_ = 0;
  uint64_t large_page_count_ = 0;
  uint64_t large_page_bytes_ = 0;
  uint64_t size_bytes_ = 0;
};

struct SliceLimits {
  size_t max_base_bytes = 16 * mebibyte;
  // Bounds the memory of one page table when keys are long.
  size_t max_fence_bytes = 2 * mebibyte;
};

// Turns the strictly ascending rows of one family in `range` into slices that cover the range.
// Adding rows only buffers them, so a reactor can add while an executor does the blocking calls.
class SliceBuilder final : public RowSink {
 public:
  struct NewPage {
    size_t slice_index;
    uint32_t page;
    std::string_view bytes;
    bool is_tail;
  };

  SliceBuilder(SliceDirectory& directory, RowFamily family, KeyRange range,
               const SliceLimits& limits, Callback<const NewPage&> on_page = nullptr);
  SliceBuilder(const SliceBuilder&) = delete;

  bool add_row(std::string_view key, std::string_view value) override {
    return page_builder_.add_row(key, value);
  }
  bool add_packed_rows(PackedPrefix prefix, std::span<const PackedSuffix> suffixes) override {
    return page_builder_.add_packed_rows(prefix, suffixes);
  }
  // Call it after the last row. Does not block.
  void finish_rows() { page_builder_.finish_page(); }

  size_t get_buffered_bytes() const;
  // Does write_buffered_pages() in a job, during which rows may be added. The job must end before
  // the next one is created, before a blocking call, and before this object is destroyed.
  absl::AnyInvocable<absl::Status()> create_write_job();

  // Both block. The files of the result are synced.
  absl::Status write_buffered_pages();
  absl::StatusOr<std::vector<SliceImage>> finish();

 private:
  void add_page(const BuiltPage& page);

  SliceDirectory& directory_;
  const RowFamily family_;
  const SliceLimits limits_;
  Callback<const NewPage&> on_page_;
  PageBuilder page_builder_;
  // A running job refers to elements of these two.
  std::deque<SliceImage> slices_;
  std::deque<BaseWriter> writers_;  // Of the last slices, which are unfinished.
  std::string last_key_;
  size_t run_page_count_ = 0;  // Consecutive pages that only continue the previous page's prefix.
};

// Builds the files of a shard from sorted rows, for a converter or a bulk import. All calls block.
// One thread at a time may use it. After an error it must be discarded, which deletes its files.
class ShardBuilder {
 public:
  ShardBuilder(SliceDirectory& directory, const KeyRange& range, const SliceLimits& limits = {});

  // Returns InvalidArgument unless the row is within the size limits, and `key` is in the range and
  // greater than the previous key of its family.
  absl::Status add_row(RowFamily family, std::string_view key, std::string_view value);
  // The result is ready for SliceStore::install_slices() or SliceDirectory::commit_manifest().
  absl::StatusOr<ShardImage> finish(ShardId id, Lane lane, std::string state);

 private:
  const KeyRange range_;
  ByFamily<std::optional<SliceBuilder>> builders_;
  ByFamily<std::optional<std::string>> last_keys_;
};

}  // namespace hivegraph::slices
