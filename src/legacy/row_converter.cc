#include "legacy/row_converter.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include "base/logging.h"
#include "graph/layout/link_rows.h"
#include "legacy/block_list.h"
#include "storage/key_ranges.h"
#include "storage/repeated_read.h"

namespace hivegraph::legacy {
namespace {

using graph::Section;
using storage::RowFamily;

constexpr size_t read_batch_bytes = mebibyte;

// Identifies a sequence of rows.
struct RowDigest {
  void add_row(std::string_view key, std::string_view value) {
    ++row_count;
    hash = XXH3_64bits_withSeed(key.data(), key.size(), hash);
    if (!value.empty()) hash = XXH3_64bits_withSeed(value.data(), value.size(), hash);
  }
  bool operator==(const RowDigest&) const = default;

  uint64_t row_count = 0;
  uint64_t hash = 0;
};

absl::Status describe_loss(std::string_view key, std::string_view problem) {
  return absl::DataLossError(
      fmt::format("the value of key {} {}", absl::BytesToHexString(std::string(key)), problem));
}

// Receives the values in key order. That is a list's header, with its newest links, and then its
// blocks from the newest to the oldest, so the rows come out in their order too.
class RowConverter {
 public:
  RowConverter(slices::SliceDirectory& directory, const KeyRange& range,
               const slices::SliceLimits& limits, graph::PropertyTypes& property_types)
      : range_(range), builder_(directory, range, limits), property_types_(property_types) {}

  const RowDigest& get_digest(RowFamily family) const { return digests_[family]; }

  absl::Status add_value(std::string_view key, std::string_view value) {
    if (!key.starts_with(graph::key_space_prefix)) return add_row(RowFamily::General, key, value);
    if (key.size() > graph::position_key_size_bytes) {
      if (is_obsolete_key(key)) return absl::OkStatus();
      property_types_.types.insert(Section::from_key(key).get_type());
      return add_row(RowFamily::General, key, value);
    }
    if (key.size() == graph::section_key_size_bytes || key == range_.start) {
      RETURN_IF_ERROR(check_list_end());
      if (!graph::legacy::is_list_header(value)) return describe_loss(key, "is not a list header");
      header_key_ = key;
      missing_link_count_ = graph::legacy::get_header_link_count(value);
      return add_links(key, graph::legacy::get_header_links(value));
    }
    if (header_key_.empty() || !Section::from_key(header_key_).parse_position_key(key)) {
      return describe_loss(key, "is a block without a header");
    }
    return add_links(key, value);
  }

  absl::StatusOr<slices::ShardImage> finish_image() {
    RETURN_IF_ERROR(check_list_end());
    return builder_.finish({}, {}, "");
  }

 private:
  absl::Status check_list_end() const {
    if (missing_link_count_ == 0) return absl::OkStatus();
    return describe_loss(header_key_,
                         fmt::format("counts {} links that no block has", missing_link_count_));
  }

  absl::Status add_links(std::string_view key, std::string_view bytes) {
    const graph::LinkSpan links(bytes);
    if (bytes.size() % graph::link_size_bytes != 0 || links.size() > missing_link_count_) {
      return describe_loss(key, "does not fit the link count of its header");
    }
    missing_link_count_ -= links.size();
    const Section section = Section::from_key(key);
    const size_t value_size_bytes =
        section.get_kind() == graph::SectionKind::Index ? graph::index_value_size_bytes : 0;
    for (size_t end = links.size(); end > 0; --end) {
      const graph::Link link = links[end - 1];
      const absl::Status status =
          add_row(RowFamily::Packed, graph::get_row_key(section, link).view(),
                  view_bytes(link.time_ms).substr(0, value_size_bytes));
      if (absl::IsInvalidArgument(status)) {
        return describe_loss(key, "has a link out of order, or outside its shard");
      }
      RETURN_IF_ERROR(status);
    }
    return absl::OkStatus();
  }

  absl::Status add_row(RowFamily family, std::string_view key, std::string_view value) {
    digests_[family].add_row(key, value);
    return builder_.add_row(family, key, value);
  }

  const KeyRange& range_;
  slices::ShardBuilder builder_;
  graph::PropertyTypes& property_types_;
  slices::ByFamily<RowDigest> digests_;
  std::string header_key_;
  size_t missing_link_count_ = 0;  // Of the list of `header_key_`.
};

class DigestSink final : public slices::RowSink {
 public:
  bool add_row(std::string_view key, std::string_view value) override {
    digest.add_row(key, value);
    return true;
  }

  RowDigest digest;
};

// The slices must have no deltas and must not be clipped.
absl::StatusOr<RowDigest> read_digest(slices::SliceDirectory& directory,
                                      std::span<const slices::SliceImage> images) {
  DigestSink sink;
  FileWindow window;
  for (const slices::SliceImage& image : images) {
    ASSIGN_OR_RETURN(const auto base, slices::BaseFile::open(directory, image.page_table));
    const uint32_t page_count = base->has_rows() ? base->get_table().get_page_count() : 0;
    for (uint32_t page = 0; page < page_count;) {
      const uint32_t end_page = base->find_batch_end(page, page_count, read_batch_bytes);
      RETURN_IF_ERROR(base->read_pages(page, end_page, window));
      for (; page < end_page; ++page) {
        const slices::PageView rows(base->find_page(window, page).data());
        rows.emit_rows({}, rows.get_end(), storage::KeyOrder::Ascending, sink);
      }
    }
  }
  return sink.digest;
}

// Returns DataLoss if `source` is damaged, or the blocks of a list contradict its header.
absl::StatusOr<slices::ShardImage> convert_range(const RowSource& source, const KeyRange& range,
                                                 slices::SliceDirectory& directory,
                                                 const slices::SliceLimits& limits,
                                                 graph::PropertyTypes& property_types) {
  RowConverter converter(directory, range, limits, property_types);
  RETURN_IF_ERROR(source.changes.scan_values(
      source.engine, range, std::bind_front(&RowConverter::add_value, &converter)));
  ASSIGN_OR_RETURN(slices::ShardImage image, converter.finish_image());
  for (const RowFamily family : slices::row_families) {
    const absl::StatusOr<RowDigest> digest = read_digest(directory, image.slices[family]);
    // Not DataLoss, because the source is intact.
    if (!digest.ok() || *digest != converter.get_digest(family)) {
      return absl::InternalError(
          fmt::format("the converted files do not hold the {} rows written: {}",
                      converter.get_digest(family).row_count,
                      digest.ok() ? "they differ" : digest.status().ToString()));
    }
  }
  return image;
}

// Extends the slices of `image` to `end` by ones that every read finds damaged.
absl::Status append_lost_slices(slices::SliceDirectory& directory, const std::string& end,
                                slices::ShardImage& image) {
  if (image.range.end == end) return absl::OkStatus();
  slices::FileWriter file(directory, slices::FileKind::Base);
  slices::SliceImage slice{{std::exchange(image.range.end, end), end}};
  ASSIGN_OR_RETURN(slice.page_table, file.append_extent("lost before the conversion"));
  ++slice.page_table.checksum;
  for (std::vector<slices::SliceImage>& slices : image.slices) slices.push_back(slice);
  image.is_damaged = true;
  return file.finish().status();
}

std::vector<KeyRange> list_intact_ranges(const RowSource& source, const KeyRange& range) {
  std::vector<KeyRange> ranges = {range};
  const bool has_lists = range.start.starts_with(graph::key_space_prefix);
  for (const KeyRange& damaged : storage::intersect_ranges({range}, source.damaged_ranges)) {
    storage::subtract_range(ranges, has_lists ? graph::extend_to_whole_lists(damaged) : damaged);
  }
  return ranges;
}

}  // namespace

bool is_obsolete_key(std::string_view key) {
  return key.starts_with(graph::key_space_prefix) &&
         (graph::is_tombstone_key(key) || graph::is_add_record_key(key));
}

absl::StatusOr<ConvertedRows> convert_rows(const RowSource& source, const KeyRange& range,
                                           slices::SliceDirectory& directory,
                                           const slices::SliceLimits& limits) {
  ConvertedRows rows{{.range = {range.start, range.start}}};
  slices::ShardImage& image = rows.image;
  for (const KeyRange& intact : list_intact_ranges(source, range)) {
    auto part = storage::repeat_on_data_loss(
        [&] { return convert_range(source, intact, directory, limits, rows.property_types); });
    if (absl::IsDataLoss(part.status())) {
      log_error("cannot convert the keys from {:?} to {:?}: {}", intact.start, intact.end,
                std::string(part.status().message()));
      continue;
    }
    RETURN_IF_ERROR(part.status());
    RETURN_IF_ERROR(append_lost_slices(directory, intact.start, image));
    for (const RowFamily family : slices::row_families) {
      std::ranges::move(part->slices[family], std::back_inserter(image.slices[family]));
    }
    image.range.end = intact.end;
  }
  RETURN_IF_ERROR(append_lost_slices(directory, range.end, image));
  return rows;
}

}  // namespace hivegraph::legacy
