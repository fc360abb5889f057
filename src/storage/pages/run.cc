#include "storage/pages/run.h"

#include <ranges>

#include "base/codec.h"
#include "base/types.h"
#include "runtime/thread_scheduling.h"
#include "storage/repeated_read.h"

namespace hivegraph::storage {
namespace {

constexpr size_t min_page_size_bytes = 3 * kibibyte;
constexpr size_t max_extent_size_bytes = 256 * kibibyte;
constexpr size_t keys_per_filter_word = 5;
constexpr int filter_probe_count = 5;

size_t get_word_index(uint64_t hash, size_t word_count) {
  return ((hash >> 32) * word_count) >> 32;
}

uint64_t get_filter_mask(uint64_t hash) {
  uint64_t mask = 0;
  for (int probe = 0; probe < filter_probe_count; ++probe, hash /= 64) mask |= 1UL << (hash % 64);
  return mask;
}

absl::Status create_checksum_error(uint64_t offset) {
  return absl::DataLossError(fmt::format("wrong checksum at offset {} of the page file", offset));
}

}  // namespace

Run::Run(ExtentFile& file, const RunRecord& record, RunIndex index)
    : file_(file.shared_from_this()),
      record_(record),
      index_(std::move(index)),
      resident_pages_(index_.pages.size()) {
  index_.extents.push_back(record.last_extent);
  index_.pages.shrink_to_fit();
  index_.first_keys.shrink_to_fit();
  index_.filter_words.shrink_to_fit();
  for (const Extent& extent : index_.extents) size_bytes_ += extent.size_bytes;
  file_->index_memory_bytes += get_index_memory_bytes();
}

Run::~Run() {
  for (size_t index = 0; index < resident_pages_.size(); ++index) {
    if (const std::unique_ptr<char[]> page{resident_pages_[index].load()}) {
      file_->resident_page_bytes -= index_.pages[index].size_bytes;
    }
  }
  file_->index_memory_bytes -= get_index_memory_bytes();
  for (const Extent& extent : index_.extents) file_->free_extent(extent);
}

size_t Run::get_index_memory_bytes() const {
  return (index_.pages.size() * (sizeof(PageRecord) + sizeof(char*))) + index_.first_keys.size() +
         (index_.filter_words.size() * sizeof(uint64_t));
}

std::string_view Run::get_first_key(size_t page_index) const {
  const size_t start = page_index == 0 ? 0 : index_.pages[page_index - 1].first_key_end;
  return {index_.first_keys.data() + start, index_.pages[page_index].first_key_end - start};
}

uint64_t Run::get_page_offset(size_t page_index) const {
  const PageRecord& page = index_.pages[page_index];
  return index_.extents[page.extent_index].offset + page.offset;
}

void Run::prefetch_filter(uint64_t key_hash) const {
  __builtin_prefetch(&index_.filter_words[get_word_index(key_hash, index_.filter_words.size())]);
}

bool Run::may_contain(uint64_t key_hash) const {
  const uint64_t word = index_.filter_words[get_word_index(key_hash, index_.filter_words.size())];
  return (get_filter_mask(key_hash) & ~word) == 0;
}

size_t Run::find_page(std::string_view key) const {
  const auto next = std::partition_point(
      index_.pages.begin() + 1, index_.pages.end(),
      [&](const PageRecord& page) { return get_first_key(&page - index_.pages.data()) <= key; });
  return next - index_.pages.begin() - 1;
}

bool Run::is_page_valid(size_t page_index, std::string_view page) const {
  return !page.empty() &&
         static_cast<uint32_t>(hash_bytes(page)) == index_.pages[page_index].checksum;
}

absl::StatusOr<std::string_view> Run::read_page(size_t page_index, size_t readahead_bytes,
                                                FileWindow& window) const {
  if (const std::string_view page = find_resident_page(page_index); !page.empty()) return page;
  const PageRecord& record = index_.pages[page_index];
  const uint64_t offset = get_page_offset(page_index);
  const std::string_view buffered_page = window.find_range(offset, record.size_bytes);
  if (is_page_valid(page_index, buffered_page)) return buffered_page;
  const size_t size_bytes =
      std::min(record.size_bytes + readahead_bytes,
               index_.extents[record.extent_index].size_bytes - record.offset);
  return repeat_on_data_loss([&]() -> absl::StatusOr<std::string_view> {
    ASSIGN_OR_RETURN(const std::string_view bytes, file_->read_range(offset, size_bytes, window));
    const std::string_view page = bytes.substr(0, record.size_bytes);
    if (is_page_valid(page_index, page)) return page;
    return create_checksum_error(offset);
  });
}

std::string_view Run::find_resident_page(size_t page_index) const {
  const char* page = resident_pages_[page_index];
  return {page, page == nullptr ? 0 : index_.pages[page_index].size_bytes};
}

void Run::make_resident(size_t page_index, std::string_view page) const {
  auto copy = std::make_unique_for_overwrite<char[]>(page.size());
  store_bytes(copy.get(), page);
  char* expected = nullptr;
  if (!resident_pages_[page_index].compare_exchange_strong(expected, copy.get())) return;
  std::ignore = copy.release();
  file_->resident_page_bytes += page.size();
}

absl::StatusOr<RunPointer> open_run(ExtentFile& file, const RunRecord& record) {
  return repeat_on_data_loss([&]() -> absl::StatusOr<RunPointer> {
    FileWindow window;
    const uint64_t offset = record.last_extent.offset + record.index_offset;
    ASSIGN_OR_RETURN(
        const std::string_view bytes,
        file.read_range(offset, record.last_extent.size_bytes - record.index_offset, window));
    if (hash_bytes(bytes) != record.index_checksum) return create_checksum_error(offset);
    ASSIGN_OR_RETURN(RunIndex index, decode<RunIndex>(bytes));
    return std::make_shared<Run>(file, record, std::move(index));
  });
}

RunWriter::~RunWriter() {
  for (const Extent& extent : index_.extents) file_.free_extent(extent);
}

absl::Status RunWriter::add_row(const Row& row) {
  const size_t max_size_bytes = row.key.size() + row.value.size() + max_varint_size_bytes;
  if (!extent_.empty() && extent_.size() + max_size_bytes > max_extent_size_bytes) {
    finish_page();
    ASSIGN_OR_RETURN(const Extent extent, file_.write_extent(extent_.view()));
    index_.extents.push_back(extent);
    written_bytes_ += extent.size_bytes;
    extent_.clear();
    page_offset_ = 0;
  }
  if (extent_.size() == page_offset_) index_.first_keys.append(row.key);
  append_row(row, extent_);
  index_.last_key = row.key;
  index_.deletion_count += row.value.empty() ? 1 : 0;
  key_hashes_.push_back(hash_bytes(row.key));
  if (extent_.size() - page_offset_ >= min_page_size_bytes) finish_page();
  yield_to_reactors(50 + (max_size_bytes / 4));
  return absl::OkStatus();
}

void RunWriter::finish_page() {
  const std::string_view page = extent_.view().substr(page_offset_);
  if (page.empty()) return;
  index_.pages.emplace_back(index_.extents.size(), page_offset_, page.size(), hash_bytes(page),
                            index_.first_keys.size());
  if (keeps_pages_resident_) page_copies_.emplace_back(page);
  page_offset_ = extent_.size();
}

absl::StatusOr<RunPointer> RunWriter::finish_run() {
  finish_page();
  index_.row_count = key_hashes_.size();
  std::vector<uint64_t>& words = index_.filter_words;
  words.resize(1 + (key_hashes_.size() / keys_per_filter_word));
  for (const uint64_t hash : key_hashes_)
    words[get_word_index(hash, words.size())] |= get_filter_mask(hash);
  append_encoded(extent_, index_);
  ASSIGN_OR_RETURN(const Extent extent, file_.write_extent(extent_.view()));
  const RunRecord record(extent, page_offset_, hash_bytes(extent_.view().substr(page_offset_)));
  const auto run = std::make_shared<Run>(file_, record, std::exchange(index_, {}));
  for (size_t index = 0; index < page_copies_.size(); ++index)
    run->make_resident(index, page_copies_[index]);
  return run;
}

}  // namespace hivegraph::storage
