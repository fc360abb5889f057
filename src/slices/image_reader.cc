#include "slices/image_reader.h"

#include "slices/delta_index.h"
#include "slices/parity.h"

namespace hivegraph::slices {
namespace {

constexpr size_t batch_bytes = 256 * kibibyte;

void add_range(KeyRanges& ranges, const KeyBounds& bounds) {
  if (bounds.is_empty()) return;
  if (!ranges.empty() && ranges.back().end == bounds.start) {
    ranges.back().end = bounds.end;
  } else {
    ranges.push_back({std::string(bounds.start), std::string(bounds.end)});
  }
}

absl::Status visit_chunks(SliceDirectory& directory, const SliceImage& slice,
                          DamagedChunks damaged_chunks,
                          absl::FunctionRef<void(std::string_view deltas)> visit) {
  for (const DeltaChunk& chunk : slice.chunks) {
    if (chunk.unsaved_bytes) {
      visit(*chunk.unsaved_bytes);
      continue;
    }
    absl::StatusOr<std::string> bytes = directory.read_extent(chunk.extent);
    if (absl::IsDataLoss(bytes.status())) bytes = repair_chunk(directory, chunk.extent);
    if (bytes.ok()) {
      visit(*bytes);
    } else if (damaged_chunks == DamagedChunks::SkipSlice || !absl::IsDataLoss(bytes.status())) {
      return bytes.status();
    }
  }
  return absl::OkStatus();
}

// Visits the intact pages that cover `bounds` until `visit` returns false, and returns whether it
// never did.
absl::StatusOr<bool> visit_pages(const BaseFile& base, const KeyBounds& bounds,
                                 KeyRanges& damaged_ranges,
                                 absl::FunctionRef<bool(uint32_t, std::string_view)> visit) {
  const PageTable& table = base.get_table();
  uint32_t page = table.find_page(bounds.start);
  const uint32_t end_page = table.find_last_page(page, bounds.end) + 1;
  FileWindow window;
  while (page < end_page) {
    const uint32_t batch_end = base.find_batch_end(page, end_page, batch_bytes);
    const absl::Status batch_status = base.read_pages(page, batch_end, window);
    if (!absl::IsDataLoss(batch_status)) RETURN_IF_ERROR(batch_status);
    for (; page < batch_end; ++page) {
      const absl::Status status =
          batch_status.ok() ? batch_status : base.read_pages(page, page + 1, window);
      if (absl::IsDataLoss(status)) {
        add_range(damaged_ranges, bounds.intersect_with(get_page_bounds(table, page)));
        continue;
      }
      RETURN_IF_ERROR(status);
      if (!visit(page, base.find_page(window, page))) return false;
    }
  }
  return true;
}

// Returns false if `sink` has ended the scan. Returns DataLoss only before the first row.
absl::StatusOr<bool> scan_slice(SliceDirectory& directory, const SliceImage& slice,
                                const KeyBounds& bounds, DamagedChunks damaged_chunks,
                                RowSink& sink, KeyRanges& damaged_ranges) {
  ASSIGN_OR_RETURN(const auto base, BaseFile::open(directory, slice.page_table));
  DeltaIndex index(base->get_table());
  RETURN_IF_ERROR(index_deltas(directory, slice, bounds, base->get_table(), index, damaged_chunks));
  return visit_pages(*base, bounds, damaged_ranges, [&](uint32_t page, std::string_view bytes) {
    const char* const base_page = bytes.empty() ? nullptr : bytes.data();
    return index.scan_page(page, base_page, bounds, KeyOrder::Ascending, sink).is_complete;
  });
}

// Returns DataLoss if a byte that the slice needs is damaged. It decodes no row.
absl::Status verify_slice(SliceDirectory& directory, const SliceImage& slice) {
  for (const DeltaChunk& chunk : slice.chunks) {
    if (!chunk.unsaved_bytes) RETURN_IF_ERROR(directory.read_extent(chunk.extent).status());
  }
  ASSIGN_OR_RETURN(const auto base, BaseFile::open(directory, slice.page_table));
  KeyRanges damaged_ranges;
  RETURN_IF_ERROR(visit_pages(*base, slice.get_bounds(), damaged_ranges,
                              [](uint32_t /*page*/, std::string_view /*bytes*/) { return true; })
                      .status());
  return damaged_ranges.empty() ? absl::OkStatus() : absl::DataLossError("a page is damaged");
}

absl::StatusOr<bool> is_selected(SliceDirectory& directory, const SliceImage& slice,
                                 CopiedSlices selection) {
  if (selection == CopiedSlices::Unsaved) {
    return std::ranges::any_of(slice.chunks,
                               [](const DeltaChunk& chunk) { return !!chunk.unsaved_bytes; });
  }
  const absl::Status status = verify_slice(directory, slice);
  if (!absl::IsDataLoss(status)) RETURN_IF_ERROR(status);
  return !status.ok();
}

// Writes the pages of a SliceBuilder as they fill, and ends the scan after an error.
class WritingSink final : public RowSink {
 public:
  explicit WritingSink(SliceBuilder& builder) : builder_(builder) {}

  bool add_row(std::string_view key, std::string_view value) override {
    builder_.add_row(key, value);
    return write_full_buffer();
  }
  bool add_packed_rows(PackedPrefix prefix, std::span<const PackedSuffix> suffixes) override {
    builder_.add_packed_rows(prefix, suffixes);
    return write_full_buffer();
  }
  const absl::Status& get_status() const { return status_; }

 private:
  bool write_full_buffer() {
    if (status_.ok() && builder_.get_buffered_bytes() >= batch_bytes) {
      status_ = builder_.write_buffered_pages();
    }
    return status_.ok();
  }

  SliceBuilder& builder_;
  absl::Status status_;
};

}  // namespace

absl::Status index_deltas(SliceDirectory& directory, const SliceImage& slice,
                          const KeyBounds& bounds, const PageTable& table, DeltaIndex& index,
                          DamagedChunks damaged_chunks) {
  return visit_chunks(directory, slice, damaged_chunks, [&](std::string_view deltas) {
    for (const char* position = deltas.data(); position < deltas.data() + deltas.size();) {
      const Delta delta = read_delta(position);
      if (bounds.contains(delta.key)) index.add_delta(table.find_page(delta.key), delta);
    }
  });
}

absl::StatusOr<KeyRanges> scan_intact_rows(SliceDirectory& directory,
                                           std::span<const SliceImage> slices,
                                           const KeyRange& range, RowSink& sink,
                                           DamagedChunks damaged_chunks) {
  KeyRanges damaged_ranges;
  for (const SliceImage& slice : slices) {
    const KeyBounds bounds = slice.get_bounds().intersect_with({range.start, range.end});
    if (bounds.is_empty()) continue;
    const absl::StatusOr<bool> should_continue =
        scan_slice(directory, slice, bounds, damaged_chunks, sink, damaged_ranges);
    if (absl::IsDataLoss(should_continue.status())) {
      add_range(damaged_ranges, bounds);
      continue;
    }
    RETURN_IF_ERROR(should_continue.status());
    if (!*should_continue) break;
  }
  return damaged_ranges;
}

absl::StatusOr<std::vector<SliceImage>> write_slices(
    SliceDirectory& directory, RowFamily family, const KeyRange& range,
    uint64_t estimated_size_bytes, absl::FunctionRef<absl::Status(RowSink&)> fill) {
  ASSIGN_OR_RETURN(const SliceDirectory::SpaceReservation reservation,
                   directory.reserve_space(estimated_size_bytes, /*may_use_reserve=*/true));
  SliceBuilder builder(directory, family, range, SliceLimits{});
  WritingSink sink(builder);
  RETURN_IF_ERROR(fill(sink));
  RETURN_IF_ERROR(sink.get_status());
  builder.finish_rows();
  return builder.finish();
}

absl::StatusOr<ByFamily<KeyRanges>> copy_slices(SliceDirectory& source, SliceDirectory& target,
                                                CopiedSlices selection, ShardImage& image) {
  ByFamily<KeyRanges> lost_ranges;
  ByFamily<std::vector<SliceImage>> new_slices;
  for (const RowFamily family : row_families) {
    for (const SliceImage& slice : image.slices[family]) {
      if (&source == &target) {
        ASSIGN_OR_RETURN(const bool is_copied, is_selected(source, slice, selection));
        if (!is_copied) {
          new_slices[family].push_back(slice);
          continue;
        }
      }
      const auto copy_rows = [&](RowSink& sink) -> absl::Status {
        ASSIGN_OR_RETURN(const KeyRanges ranges,
                         scan_intact_rows(source, {&slice, 1}, slice.range, sink));
        for (const KeyRange& lost : ranges) add_range(lost_ranges[family], {lost.start, lost.end});
        return absl::OkStatus();
      };
      ASSIGN_OR_RETURN(std::vector<SliceImage> copies,
                       write_slices(target, family, slice.range,
                                    slice.base_bytes + slice.delta_bytes, copy_rows));
      std::ranges::move(copies, std::back_inserter(new_slices[family]));
    }
  }
  image.slices = std::move(new_slices);
  if (selection == CopiedSlices::Damaged) image.is_damaged = false;
  return lost_ranges;
}

}  // namespace hivegraph::slices
