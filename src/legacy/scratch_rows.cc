#include "legacy/scratch_rows.h"

#include "legacy/row_converter.h"
#include "slices/image_reader.h"

namespace hivegraph::legacy {
namespace {

using storage::RowFamily;

constexpr size_t max_open_slice_count = 16;
constexpr size_t max_unbounded_skip_count = 16;

class VisitorSink final : public slices::RowSink {
 public:
  explicit VisitorSink(absl::FunctionRef<bool(std::string_view, std::string_view)> visit)
      : visit_(visit) {}

  bool add_row(std::string_view key, std::string_view value) override { return visit_(key, value); }

 private:
  absl::FunctionRef<bool(std::string_view, std::string_view)> visit_;
};

}  // namespace

ScratchRows::ScratchRows(slices::SliceDirectory& directory,
                         std::optional<ObsoleteRows> obsolete_rows, size_t cache_bytes)
    : directory_(directory), obsolete_rows_(obsolete_rows), max_cached_bytes_(cache_bytes) {}

std::vector<KeyRange> ScratchRows::list_unreadable_ranges() const {
  std::vector<KeyRange> ranges;
  ranges.reserve(unreadable_ranges_.size());
  for (const auto& [start, end] : unreadable_ranges_) ranges.push_back({start, end});
  return ranges;
}

void ScratchRows::add_image(const slices::ShardImage& image) {
  for (const RowFamily family : slices::row_families) {
    for (const slices::SliceImage& slice : image.slices[family]) {
      slices_[family][slice.range.end] = {slice, image.is_damaged};
    }
  }
}

storage::MutationBatch ScratchRows::export_changes() const {
  storage::MutationBatch batch;
  for (const auto& [key, change] : packed_changes_) {
    if (!range_.contains(view_bytes(key))) continue;
    batch.add_mutation(
        {RowFamily::Packed, change.is_deletion, view_bytes(key), change.get_value()});
  }
  for (const auto& [key, value] : general_changes_) {
    if (!range_.contains(key) || is_obsolete_key(key)) continue;
    batch.add_mutation({RowFamily::General, value.empty(), key, value});
  }
  return batch;
}

void ScratchRows::apply_batch(const storage::MutationBatch& batch) {
  batch.visit_mutations([this](const storage::Mutation& mutation) {
    const auto& [family, is_deletion, key, value] = mutation;
    if (family == RowFamily::General) {
      general_changes_[std::string(key)] = value;
      return;
    }
    PackedChange change{.is_deletion = is_deletion};
    change.value_size_bytes = value.copy(change.value.data(), change.value.size());
    packed_changes_[load_value<PackedKey>(key.data())] = change;
    if (is_deletion || first_row_bounds_.empty()) return;
    const auto bound =
        first_row_bounds_.find(std::string(key.substr(0, graph::section_key_size_bytes)));
    if (bound != first_row_bounds_.end() && key < bound->second) bound->second = key;
  });
}

std::optional<std::string_view> ScratchRows::find_row(std::string_view key) {
  const KeyRange range{std::string(key), std::string(key) + '\0'};
  if (!range_.contains(key)) return "";
  if (const auto change = general_changes_.find(range.start); change != general_changes_.end()) {
    return change->second;
  }
  found_value_.clear();
  const auto copy_value = [this](std::string_view /*key*/, std::string_view value) {
    found_value_ = value;
    return true;
  };
  if (!is_obsolete_key(key)) {
    if (!scan_stored_rows(RowFamily::General, range, copy_value)) return std::nullopt;
    return found_value_;
  }
  if (!obsolete_rows_) return "";
  const absl::Status status = obsolete_rows_->changes.scan_values(
      obsolete_rows_->engine, range, [&](std::string_view found_key, std::string_view value) {
        copy_value(found_key, value);
        return absl::OkStatus();
      });
  if (status.ok()) return found_value_;
  if (!absl::IsDataLoss(status)) status_.Update(status);
  return std::nullopt;
}

std::optional<size_t> ScratchRows::read_rows(const storage::PackedRange& range,
                                             storage::KeyOrder order, size_t limit,
                                             ByteBuffer& output) {
  if (order != storage::KeyOrder::Ascending) fail_unused_read();
  const std::string prefix(range.prefix);
  KeyRange keys{std::max(range_.start, prefix + std::string(range.first_suffix)),
                std::min(range_.end, prefix + std::string(range.last_suffix) + '\0')};
  const bool is_section_start = keys.start == prefix + std::string(graph::link_size_bytes, '\0');
  if (const auto bound = first_row_bounds_.find(prefix); bound != first_row_bounds_.end()) {
    keys.start = std::max(keys.start, bound->second);
  }
  if (keys.start >= keys.end || limit == 0) return 0;
  size_t row_count = 0;
  std::string first_key = keys.end;
  const bool is_readable =
      scan_packed_rows(keys, [&](std::string_view key, std::string_view value) {
        if (row_count == 0) first_key = key;
        output.append(key.substr(prefix.size()));
        output.append(value);
        return ++row_count < limit;
      });
  if (!is_readable) return std::nullopt;
  if (is_section_start && skipped_row_count_ > max_unbounded_skip_count) {
    first_row_bounds_[prefix] = first_key;
  }
  return row_count;
}

bool ScratchRows::scan_packed_rows(const KeyRange& range, RowVisitor visit) {
  PackedKey start{};
  range.start.copy(reinterpret_cast<char*>(start.data()), start.size());
  auto change = packed_changes_.lower_bound(start);
  if (change != packed_changes_.end() && view_bytes(change->first) < range.start) ++change;
  skipped_row_count_ = 0;
  bool continues = true;
  const auto visit_change = [&] {
    const auto& [key, row] = *change++;
    skipped_row_count_ += static_cast<size_t>(row.is_deletion);
    continues = row.is_deletion || visit(view_bytes(key), row.get_value());
  };
  const auto visit_changes_before = [&](std::string_view end) {
    while (continues && change != packed_changes_.end() && view_bytes(change->first) < end) {
      visit_change();
    }
  };
  const bool is_readable =
      scan_stored_rows(RowFamily::Packed, range, [&](std::string_view key, std::string_view value) {
        visit_changes_before(key);
        if (continues && change != packed_changes_.end() && view_bytes(change->first) == key) {
          visit_change();
        } else if (continues) {
          continues = visit(key, value);
        }
        return continues;
      });
  visit_changes_before(range.end);
  return is_readable;
}

bool ScratchRows::scan_stored_rows(RowFamily family, const KeyRange& range, RowVisitor visit) {
  const auto fail_read = [&] {
    std::string& end = unreadable_ranges_[range.start];
    end = std::max(end, range.end);
    return false;
  };
  if (std::ranges::any_of(lost_ranges_, std::bind_front(&KeyRange::overlaps, &range))) {
    return fail_read();
  }
  for (auto entry = slices_[family].upper_bound(range.start);
       entry != slices_[family].end() && entry->second.image.range.start < range.end; ++entry) {
    const absl::StatusOr<bool> continues = scan_slice(entry->second, range, visit);
    if (!continues.ok()) {
      if (!absl::IsDataLoss(continues.status()) || !entry->second.may_be_lost) {
        status_.Update(absl::InternalError(continues.status().message()));
      }
      return fail_read();
    }
    if (!*continues) break;
  }
  return true;
}

absl::StatusOr<ScratchRows::OpenSlice*> ScratchRows::open_slice(const StoredSlice& slice) {
  if (cached_page_bytes_ + indexed_delta_bytes_ > max_cached_bytes_ && cached_page_bytes_ > 0) {
    for (auto& [stored, open] : open_slices_) open.pages.clear();
    cached_page_bytes_ = 0;
  }
  if (const auto entry = open_slices_.find(&slice); entry != open_slices_.end()) {
    return &entry->second;
  }
  // Each open slice has a file descriptor, but indexing its deltas again costs more.
  if (indexed_delta_bytes_ > max_cached_bytes_) {
    open_slices_.clear();
    indexed_delta_bytes_ = 0;
  } else if (open_slices_.size() >= max_open_slice_count) {
    std::erase_if(open_slices_,
                  [](const auto& entry) { return entry.first->image.chunks.empty(); });
  }
  OpenSlice open;
  ASSIGN_OR_RETURN(open.base, slices::BaseFile::open(directory_, slice.image.page_table));
  const slices::PageTable& table = open.base->get_table();
  open.deltas = std::make_unique<slices::DeltaIndex>(table);
  RETURN_IF_ERROR(
      slices::index_deltas(directory_, slice.image, slice.image.get_bounds(), table, *open.deltas));
  indexed_delta_bytes_ += open.deltas->get_delta_memory_bytes();
  return &(open_slices_[&slice] = std::move(open));
}

absl::StatusOr<bool> ScratchRows::scan_slice(const StoredSlice& slice, const KeyRange& range,
                                             RowVisitor visit) {
  ASSIGN_OR_RETURN(OpenSlice* const open, open_slice(slice));
  const slices::BaseFile& base = *open->base;
  const slices::KeyBounds bounds =
      slice.image.get_bounds().intersect_with({range.start, range.end});
  const uint32_t first_page = base.get_table().find_page(bounds.start);
  const uint32_t last_page = base.get_table().find_last_page(first_page, bounds.end);
  VisitorSink sink(visit);
  for (uint32_t page = first_page; page <= last_page; ++page) {
    std::string& bytes = open->pages[page];
    if (bytes.empty() && base.has_rows()) {
      FileWindow window;
      RETURN_IF_ERROR(base.read_pages(page, page + 1, window));
      bytes = base.find_page(window, page);
      cached_page_bytes_ += bytes.size();
    }
    const char* const base_page = bytes.empty() ? nullptr : bytes.data();
    if (!open->deltas->scan_page(page, base_page, bounds, storage::KeyOrder::Ascending, sink)
             .is_complete) {
      return false;
    }
  }
  return true;
}

}  // namespace hivegraph::legacy
