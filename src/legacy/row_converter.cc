#include "legacy/row_converter.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include "graph/layout/link_rows.h"
#include "legacy/block_list.h"

namespace hivegraph::legacy {
namespace {

using graph::Section;
using graph::legacy::BlockList;
using storage::RowFamily;

constexpr size_t read_batch_bytes = mebibyte;

absl::Status describe_loss(std::string_view key, std::string_view problem) {
  return absl::DataLossError(
      fmt::format("the value of key {} {}", absl::BytesToHexString(std::string(key)), problem));
}

// Receives the values in key order. That is a list's header, with its newest links, and then its
// blocks from the newest to the oldest, so the rows come out in their order too.
class RowConverter {
 public:
  RowConverter(slices::SliceDirectory& directory, const KeyRange& range,
               const slices::SliceLimits& limits)
      : range_(range), builder_(directory, range, limits) {}

  absl::Status add_value(std::string_view key, std::string_view value) {
    if (!key.starts_with(graph::key_space_prefix) || key.size() > graph::position_key_size_bytes) {
      return add_row(RowFamily::General, key, value);
    }
    if (key.size() == graph::section_key_size_bytes || key == range_.start) {
      RETURN_IF_ERROR(check_list_end());
      if (!BlockList::is_header(value)) return describe_loss(key, "is not a list header");
      header_key_ = key;
      missing_link_count_ = load_value<BlockList::Summary>(value.data()).link_count;
      return add_links(key, BlockList::get_header_links(value));
    }
    if (header_key_.empty() || !Section::from_key(header_key_).parse_position_key(key)) {
      return describe_loss(key, "is a block without a header");
    }
    return add_links(key, value);
  }

  absl::StatusOr<ConvertedShard> finish() {
    RETURN_IF_ERROR(check_list_end());
    ASSIGN_OR_RETURN(slices::ShardImage image, builder_.finish({}, {}, ""));
    return ConvertedShard{std::move(image), digests_};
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

}  // namespace

void RowDigest::add_row(std::string_view key, std::string_view value) {
  ++row_count;
  hash = XXH3_64bits_withSeed(key.data(), key.size(), hash);
  if (!value.empty()) hash = XXH3_64bits_withSeed(value.data(), value.size(), hash);
}

absl::StatusOr<ConvertedShard> convert_rows(const storage::EngineSnapshot& source,
                                            const KeyRange& range,
                                            slices::SliceDirectory& directory,
                                            const slices::SliceLimits& limits) {
  RowConverter converter(directory, range, limits);
  absl::Status status;
  RETURN_IF_ERROR(source.scan(range, [&](std::string_view key, std::string_view value) {
    status = converter.add_value(key, value);
    return status.ok();
  }));
  RETURN_IF_ERROR(status);
  ASSIGN_OR_RETURN(ConvertedShard shard, converter.finish());
  for (const RowFamily family : slices::row_families) {
    const absl::StatusOr<RowDigest> digest = read_digest(directory, shard.image.slices[family]);
    // Not DataLoss, because the source is intact.
    if (!digest.ok() || *digest != shard.digests[family]) {
      return absl::InternalError(
          fmt::format("the converted files do not hold the {} rows written: {}",
                      shard.digests[family].row_count,
                      digest.ok() ? "they differ" : digest.status().ToString()));
    }
  }
  return shard;
}

}  // namespace hivegraph::legacy
