// The experimental page engine of store version 6. Its manifest divides the keys into slices, each
// a list of runs, oldest first. A run is sorted pages and their index, in extents of one file.
#include <xxhash.h>

#include <deque>

#include "base/codec.h"
#include "base/logging.h"
#include "base/varint.h"
#include "legacy/engine_reader.h"
#include "legacy/patch.h"
#include "storage/key_ranges.h"
#include "storage/repeated_read.h"

namespace hivegraph::legacy {
namespace {

constexpr uint32_t page_format_version = 1;
constexpr size_t readahead_bytes = 128 * kibibyte;

struct Extent {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

struct PageRecord {
  uint32_t extent_index = 0;
  uint32_t offset = 0;  // In the extent.
  uint32_t size_bytes = 0;
  uint32_t checksum = 0;
  uint32_t first_key_end = 0;  // In RunIndex::first_keys.
};

// The stored record has further fields.
struct RunIndex {
  std::vector<Extent> extents;  // The stored list omits the last, which holds the index.
  std::vector<PageRecord> pages;
  std::string first_keys;
};

struct RunRecord {
  Extent last_extent;
  uint32_t index_offset = 0;
  uint64_t index_checksum = 0;
};

struct SliceRecord {
  std::string start_key;
  std::vector<uint32_t> run_indexes;  // Their rows outside the slice are obsolete.
};

struct PageManifest {
  uint32_t format_version = 0;
  uint64_t commit_count = 0;
  std::vector<RunRecord> runs;
  std::vector<SliceRecord> slices;
};

uint64_t hash_bytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

absl::Status create_checksum_error(uint64_t offset) {
  return absl::DataLossError(fmt::format("checksum mismatch at offset {} of the pages", offset));
}

absl::StatusOr<RunIndex> read_run_index(File& file, const RunRecord& run) {
  return storage::repeat_on_data_loss([&]() -> absl::StatusOr<RunIndex> {
    FileWindow window;
    const uint64_t offset = run.last_extent.offset + run.index_offset;
    ASSIGN_OR_RETURN(
        const std::string_view bytes,
        read_file_range(file, offset, run.last_extent.size_bytes - run.index_offset, window));
    if (hash_bytes(bytes) != run.index_checksum) return create_checksum_error(offset);
    ASSIGN_OR_RETURN(RunIndex index, decode<RunIndex>(bytes));
    index.extents.push_back(run.last_extent);
    return index;
  });
}

class RunCursor {
 public:
  RunCursor(File& file, RunIndex index) : file_(file), index_(std::move(index)) {}

  absl::Status seek_key(std::string_view start) {
    while (next_page_index_ + 1 < index_.pages.size() &&
           get_first_key(next_page_index_ + 1) <= start) {
      ++next_page_index_;
    }
    do {
      RETURN_IF_ERROR(advance_row());
    } while (is_valid && key < start);
    return absl::OkStatus();
  }

  absl::Status advance_row() {
    is_valid = !page_.empty() || next_page_index_ < index_.pages.size();
    if (!is_valid) return absl::OkStatus();
    if (page_.empty()) {
      ASSIGN_OR_RETURN(const std::string_view page, read_page(index_.pages[next_page_index_++]));
      page_ = ByteReader(page);
    }
    const uint64_t key_size_bytes = read_varint(page_);
    const uint64_t value_code = read_varint(page_);
    key = page_.read_bytes(key_size_bytes);
    value = page_.read_bytes(value_code / 2);
    is_patch = value_code % 2 != 0;
    return absl::OkStatus();
  }

  bool is_valid = false;
  std::string_view key;
  std::string_view value;  // Empty for a deletion.
  bool is_patch = false;

 private:
  // `page_index` must be positive.
  std::string_view get_first_key(size_t page_index) const {
    return std::string_view(index_.first_keys)
        .substr(0, index_.pages[page_index].first_key_end)
        .substr(index_.pages[page_index - 1].first_key_end);
  }

  absl::StatusOr<std::string_view> read_page(const PageRecord& page) {
    const Extent& extent = index_.extents.at(page.extent_index);
    const uint64_t offset = extent.offset + page.offset;
    const size_t size_bytes =
        std::min(page.size_bytes + readahead_bytes, extent.size_bytes - page.offset);
    // The first attempt uses the buffered bytes.
    for (int attempt = 0; attempt < 3; ++attempt) {
      if (attempt > 0)
        RETURN_IF_ERROR(read_file_range(file_, offset, size_bytes, window_).status());
      const std::string_view bytes = window_.find_range(offset, page.size_bytes);
      if (!bytes.empty() && static_cast<uint32_t>(hash_bytes(bytes)) == page.checksum) return bytes;
    }
    return create_checksum_error(offset);
  }

  File& file_;
  const RunIndex index_;
  size_t next_page_index_ = 0;
  FileWindow window_;
  ByteReader page_{{}};
};

class PageReader final : public EngineReader {
 public:
  PageReader(std::unique_ptr<File> file, PageManifest manifest)
      : file_(std::move(file)), manifest_(std::move(manifest)) {}

  // The file never shrank, so its size can far exceed that of the runs.
  absl::Status measure_runs() {
    for (const RunRecord& run : manifest_.runs) {
      const absl::StatusOr<RunIndex> index = read_run_index(*file_, run);
      if (absl::IsDataLoss(index.status())) continue;  // A scan reports it.
      RETURN_IF_ERROR(index.status());
      for (const PageRecord& page : index->pages) size_bytes_ += page.size_bytes;
    }
    return absl::OkStatus();
  }

  uint64_t get_commit_count() const override { return manifest_.commit_count; }
  uint64_t get_size_bytes() const override { return size_bytes_; }

  // A damaged page costs its slice.
  absl::StatusOr<std::vector<KeyRange>> find_damage(const ThreadPool& threads) override {
    std::vector<KeyRange> ranges(manifest_.slices.size());
    RETURN_IF_ERROR(threads.run_jobs(ranges.size(), [&](size_t index) {
      absl::Status status =
          scan_slice(manifest_.slices[index], get_slice_range(index),
                     [](auto /*key*/, auto /*value*/) { return absl::OkStatus(); });
      if (!absl::IsDataLoss(status)) return status;
      log_error("a slice of the page engine is damaged: {}", std::string(status.message()));
      ranges[index] = get_slice_range(index);
      return absl::OkStatus();
    }));
    std::erase(ranges, KeyRange());
    return ranges;
  }

  absl::Status scan_values(const KeyRange& range, ValueVisitor visit) const override {
    for (size_t index = 0; index < manifest_.slices.size(); ++index) {
      for (const KeyRange& part : storage::intersect_ranges({get_slice_range(index)}, {range})) {
        RETURN_IF_ERROR(scan_slice(manifest_.slices[index], part, visit));
      }
    }
    return absl::OkStatus();
  }

 private:
  KeyRange get_slice_range(size_t index) const {
    const std::vector<SliceRecord>& slices = manifest_.slices;
    return {slices[index].start_key,
            index + 1 < slices.size() ? slices[index + 1].start_key : "\xff"};
  }

  absl::Status scan_slice(const SliceRecord& slice, const KeyRange& range,
                          ValueVisitor visit) const {
    std::deque<RunCursor> cursors;
    for (const uint32_t run_index : slice.run_indexes) {
      ASSIGN_OR_RETURN(RunIndex index, read_run_index(*file_, manifest_.runs.at(run_index)));
      RETURN_IF_ERROR(cursors.emplace_back(*file_, std::move(index)).seek_key(range.start));
    }
    for (std::string key, value;; value.clear()) {
      std::string_view min_key = range.end;
      for (const RunCursor& cursor : cursors) {
        if (cursor.is_valid) min_key = std::min(min_key, cursor.key);
      }
      if (min_key == range.end) return absl::OkStatus();
      key = min_key;
      RETURN_IF_ERROR(fold_rows(cursors, key, value));
      if (!value.empty()) RETURN_IF_ERROR(visit(key, value));
    }
  }

  // Consumes the rows of `key`.
  static absl::Status fold_rows(std::deque<RunCursor>& cursors, std::string_view key,
                                std::string& value) {
    for (RunCursor& cursor : cursors) {
      if (!cursor.is_valid || cursor.key != key) continue;
      if (!cursor.is_patch) {
        value = cursor.value;
      } else if (!apply_patch(cursor.value, value)) {
        return absl::DataLossError(fmt::format("a patch of key {:?} does not fit its value", key));
      }
      RETURN_IF_ERROR(cursor.advance_row());
    }
    return absl::OkStatus();
  }

  const std::unique_ptr<File> file_;
  const PageManifest manifest_;
  uint64_t size_bytes_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<EngineReader>> open_page_reader(FileSystem& file_system,
                                                               const std::string& directory) {
  const std::string path = directory + "/manifest";
  ASSIGN_OR_RETURN(const std::string payload, read_checksummed_file(file_system, path));
  ASSIGN_OR_RETURN(PageManifest manifest, decode<PageManifest>(payload));
  if (manifest.format_version != page_format_version) {
    return absl::FailedPreconditionError(
        fmt::format("{} has the unknown format version {}", path, manifest.format_version));
  }
  ASSIGN_OR_RETURN(auto file, open_existing_file(file_system, directory + "/pages"));
  auto reader = std::make_unique<PageReader>(std::move(file), std::move(manifest));
  RETURN_IF_ERROR(reader->measure_runs());
  return reader;
}

}  // namespace hivegraph::legacy
