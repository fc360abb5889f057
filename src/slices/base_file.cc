#include "slices/base_file.h"

#include <absl/strings/escaping.h>

#include "slices/binary_search.h"

namespace hivegraph::slices {
namespace {

// The pages of a run that follow this many are tail pages.
constexpr size_t head_page_count = 16;
constexpr size_t min_large_row_bytes = kibibyte;
constexpr size_t shard_builder_buffer_bytes = 256 * kibibyte;

bool have_equal_prefixes(std::string_view left, std::string_view right) {
  return count_shared_bytes(left, right) >= packed_prefix_size_bytes;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const BaseFile>> BaseFile::open(SliceDirectory& directory,
                                                               const FileExtent& page_table) {
  if (!page_table.file) return std::make_shared<const BaseFile>(directory, OpenFile{}, "");
  ASSIGN_OR_RETURN(const std::string table_bytes, directory.read_extent(page_table));
  SliceDirectory::DescriptorReservation reservation = directory.reserve_descriptor();
  OpenFile file{page_table.file};
  if (reservation) {
    ASSIGN_OR_RETURN(file, directory.open_for_reading(page_table.file));
  }
  return std::make_shared<const BaseFile>(directory, std::move(file), table_bytes,
                                          std::move(reservation));
}

bool BaseFile::is_page_intact(uint32_t page, std::string_view bytes) const {
  return bytes.size() == table_.get_size_bytes(page) &&
         compute_checksum(bytes) == table_.get_entry(page).checksum;
}

uint32_t BaseFile::find_batch_end(uint32_t first_page, uint32_t end_page, size_t size_bytes) const {
  const uint64_t max_offset = table_.get_offset(first_page) + size_bytes;
  return find_partition_index(first_page + 1, end_page, [&](uint32_t page) {
    return table_.get_offset(page + 1) <= max_offset;
  });
}

absl::Status BaseFile::read_pages(uint32_t first_page, uint32_t end_page,
                                  FileWindow& window) const {
  if (!has_rows()) return absl::OkStatus();
  const uint64_t offset = table_.get_offset(first_page);
  const auto are_pages_intact = [&](std::string_view /*bytes*/) {
    for (uint32_t page = first_page; page < end_page; ++page) {
      if (!is_page_intact(page, find_page(window, page))) return false;
    }
    return true;
  };
  const auto read_file = [&](const OpenFile& file) {
    const size_t size_bytes = table_.get_offset(end_page) - offset;
    return directory_.read_verified(file, offset, size_bytes, window, are_pages_intact).status();
  };
  if (file_.file) return read_file(file_);
  ASSIGN_OR_RETURN(const OpenFile file, directory_.open_for_reading(file_.stored_file));
  return read_file(file);
}

void BaseWriter::add_page(std::string_view bytes, PageEntry entry) {
  entry.block_count = count_blocks(bytes.size());
  const size_t size_bytes = entry.block_count * block_size_bytes;
  char* const page = buffer_.extend(size_bytes);
  std::fill(store_bytes(page, bytes), page + size_bytes, 0);
  entry.checksum = compute_checksum({page, size_bytes});
  table_.add_page(entry);
  ++page_count_;
  row_count_ += entry.row_count;
  row_bytes_ += bytes.size();
  size_bytes_ += size_bytes;
  if (size_bytes >= entry.row_count * min_large_row_bytes) {
    ++large_page_count_;
    large_page_bytes_ += size_bytes;
  }
}

absl::AnyInvocable<absl::Status()> BaseWriter::create_write_job() {
  ByteBuffer pages = std::exchange(buffer_, {});
  buffer_.reserve(std::min(pages.size(), shard_builder_buffer_bytes) + block_size_bytes);
  return [this, pages = std::move(pages)] { return file_.append_bytes(pages.view()); };
}

absl::Status BaseWriter::write_buffered_pages() {
  RETURN_IF_ERROR(file_.append_bytes(buffer_.view()));
  buffer_.clear();
  return absl::OkStatus();
}

absl::Status BaseWriter::finish(SliceImage& slice) {
  RETURN_IF_ERROR(write_buffered_pages());
  ASSIGN_OR_RETURN(slice.page_table, file_.append_extent(table_.get_bytes()));
  slice.base_bytes = size_bytes_;
  slice.base_row_count = row_count_;
  slice.base_row_bytes = row_bytes_;
  slice.large_page_count = large_page_count_;
  slice.large_page_bytes = large_page_bytes_;
  slice.fence_bytes = table_.get_fence_bytes();
  return file_.finish().status();
}

SliceBuilder::SliceBuilder(SliceDirectory& directory, RowFamily family, KeyRange range,
                           const SliceLimits& limits, Callback<const NewPage&> on_page)
    : directory_(directory),
      family_(family),
      limits_(limits),
      on_page_(std::move(on_page)),
      page_builder_([this](const BuiltPage& page) { add_page(page); }),
      slices_{{.range = std::move(range)}} {}

void SliceBuilder::add_page(const BuiltPage& page) {
  std::string_view fence;
  if (writers_.empty()) {
    writers_.emplace_back(directory_);
  } else {
    HIVEGRAPH_CHECK(last_key_ < page.first_key, "the rows of a new base are out of order");
    fence = page.first_key.substr(0, count_shared_bytes(last_key_, page.first_key) + 1);
    if (writers_.back().get_size_bytes() >= limits_.max_base_bytes ||
        writers_.back().get_fence_bytes() >= limits_.max_fence_bytes) {
      std::string end_key = std::exchange(slices_.back().range.end, std::string(fence));
      slices_.push_back({.range = {std::string(fence), std::move(end_key)}});
      writers_.emplace_back(directory_);
      fence = {};
    }
  }
  run_page_count_ = have_equal_prefixes(last_key_, page.last_key) ? run_page_count_ + 1 : 0;
  const bool is_tail = family_ == RowFamily::Packed && run_page_count_ > head_page_count;
  BaseWriter& writer = writers_.back();
  if (on_page_) on_page_({slices_.size() - 1, writer.get_page_count(), page.bytes, is_tail});
  writer.add_page(page.bytes, {.fence = fence, .row_count = page.row_count, .is_tail = is_tail});
  last_key_ = page.last_key;
}

size_t SliceBuilder::get_buffered_bytes() const {
  size_t size_bytes = 0;
  for (const BaseWriter& writer : writers_) size_bytes += writer.get_buffered_bytes();
  return size_bytes;
}

absl::AnyInvocable<absl::Status()> SliceBuilder::create_write_job() {
  if (writers_.empty()) return [] { return absl::OkStatus(); };
  std::vector<std::pair<BaseWriter, SliceImage*>> full_writers;
  for (; writers_.size() > 1; writers_.pop_front()) {
    full_writers.emplace_back(std::move(writers_.front()),
                              &slices_[slices_.size() - writers_.size()]);
  }
  return [full_writers = std::move(full_writers),
          write_pages = writers_.front().create_write_job()]() mutable {
    for (auto& [writer, slice] : full_writers) RETURN_IF_ERROR(writer.finish(*slice));
    return write_pages();
  };
}

absl::Status SliceBuilder::write_buffered_pages() { return create_write_job()(); }

absl::StatusOr<std::vector<SliceImage>> SliceBuilder::finish() {
  RETURN_IF_ERROR(write_buffered_pages());
  if (!writers_.empty()) RETURN_IF_ERROR(writers_.front().finish(slices_.back()));
  writers_.clear();
  return std::vector(std::move_iterator(slices_.begin()), std::move_iterator(slices_.end()));
}

ShardBuilder::ShardBuilder(SliceDirectory& directory, const KeyRange& range,
                           const SliceLimits& limits)
    : range_(range) {
  for (const RowFamily family : row_families) {
    builders_[family].emplace(directory, family, range, limits);
  }
}

absl::Status ShardBuilder::add_row(RowFamily family, std::string_view key, std::string_view value) {
  if (key.size() > max_key_size_bytes || value.size() > max_value_size_bytes) {
    return absl::InvalidArgumentError(
        fmt::format("a key can have {} bytes and a value {}, got {} and {}", max_key_size_bytes,
                    max_value_size_bytes, key.size(), value.size()));
  }
  if (family == RowFamily::General && value.empty()) {
    return absl::InvalidArgumentError("the value of a general row must not be empty");
  }
  std::optional<std::string>& last_key = last_keys_[family];
  if (!KeyBounds{range_.start, range_.end}.contains(key) || (last_key && key <= *last_key)) {
    return absl::InvalidArgumentError(fmt::format(
        "key '{}' is {}", absl::CHexEscape(std::string(key.substr(0, 64))),
        range_.contains(key) ? "not greater than the previous key" : "outside the shard's range"));
  }
  last_key = key;
  SliceBuilder& builder = *builders_[family];
  builder.add_row(key, value);
  if (builder.get_buffered_bytes() < shard_builder_buffer_bytes) return absl::OkStatus();
  return builder.write_buffered_pages();
}

absl::StatusOr<ShardImage> ShardBuilder::finish(ShardId id, Lane lane, std::string state) {
  ShardImage image{id, lane, range_, absl::Cord(std::move(state))};
  if (range_.start >= range_.end) return image;
  for (const RowFamily family : row_families) {
    builders_[family]->finish_rows();
    ASSIGN_OR_RETURN(image.slices[family], builders_[family]->finish());
  }
  return image;
}

}  // namespace hivegraph::slices
