#include "storage/engine/point_lookup.h"

#include "base/prefetch.h"
#include "storage/patch.h"

namespace hivegraph::storage {
namespace {

// These bound the memory of a lookup, and the time that one completion takes on a reactor.
constexpr size_t max_async_block_bytes = 64 * kibibyte;
constexpr size_t max_parallel_read_count = 8;
constexpr size_t max_prefetched_index_bytes = 8 * kibibyte;

}  // namespace

PointLookup::Result PointLookup::read_value() {
  while (advance_search()) {
    for (BlockRead& read : reads_) {
      if (!read_block(read).ok()) return std::nullopt;
    }
  }
  return compute_result();
}

absl::Status PointLookup::read_block(BlockRead& read) {
  std::shared_ptr<const DirectFile> file = read.table->file;
  if (!file) {
    ASSIGN_OR_RETURN(file, DirectFile::open_path(read.table->path));
  }
  RETURN_IF_ERROR(file->read_range(read.handle.offset, read.handle.size_bytes, read.window));
  read.block = read.window.find_range(read.handle.offset, read.handle.size_bytes);
  return absl::OkStatus();
}

void PointLookup::start_reading(std::shared_ptr<PointLookup> lookup, AsyncReader& reader,
                                Callback<Result> on_done) {
  lookup->on_done_ = std::move(on_done);
  continue_reading(lookup, reader);
}

void PointLookup::continue_reading(const std::shared_ptr<PointLookup>& lookup,
                                   AsyncReader& reader) {
  if (!lookup->advance_search()) return lookup->on_done_(lookup->compute_result());
  for (const BlockRead& read : lookup->reads_) {
    if (!read.table->file || !read.table->file->supports_async_reads() ||
        read.handle.size_bytes > max_async_block_bytes) {
      return lookup->on_done_(std::nullopt);
    }
  }
  lookup->pending_read_count_ = lookup->reads_.size();
  for (BlockRead& read : lookup->reads_) {
    const auto on_read = [lookup, &read, &reader](std::string_view block) {
      read.block = block;
      if (--lookup->pending_read_count_ == 0) return continue_reading(lookup, reader);
      read.block_copy.clear();
      read.block_copy.append(block);
      read.block = read.block_copy.view();
    };
    reader.read_at(read.table->file->get_descriptor(), read.handle.offset, read.handle.size_bytes,
                   on_read);
  }
}

bool PointLookup::advance_search() {
  // A data block is read again if the index of a newer table was not in memory.
  for (auto* read = reads_.begin(); read != reads_.end();) {
    const std::string_view block = read->block;
    bool is_needed = true;
    if (!is_valid_block(block)) {
      state_ = State::Failed;
    } else if (read->is_index) {
      is_needed = search_index_block(block, *read);
    } else if (read == reads_.begin()) {
      is_needed = search_data_block(block, *read);
    }
    if (state_ != State::Searching) return false;
    read = is_needed ? read + 1 : reads_.erase(read);
  }
  // Older tables usually hold only obsolete values, so they are read early only after patches.
  const size_t read_count = std::clamp<size_t>(patches_.size(), 1, max_parallel_read_count);
  while (state_ == State::Searching && has_older_tables_ && reads_.size() < read_count &&
         (reads_.empty() || reads_.back().handle.size_bytes <= max_async_block_bytes)) {
    const Table* table = cursor_.find_next_table();
    has_older_tables_ = table != nullptr;
    if (table != nullptr) plan_read(*table);
  }
  return state_ == State::Searching && !reads_.empty();
}

void PointLookup::plan_read(const Table& table) {
  if (!table.metadata) {
    state_ = State::Failed;
    return;
  }
  const std::optional<uint64_t> deletion_sequence = table.metadata->find_deletion_sequence(key_);
  has_older_tables_ = !deletion_sequence;
  BlockRead read{&table, deletion_sequence.value_or(0)};
  // A compaction's range deletions end at the bounds of their table, and RocksDB does not tell
  // whether these are inclusive. An ingested table stores zero as its sequence numbers.
  if (read.min_sequence > 0 && (key_ == table.smallest_key || key_ == table.largest_key)) {
    state_ = State::Failed;
    return;
  }
  if (!cursor_.has_filter_match()) return;
  read.handle = table.metadata->index.find_partition(key_);
  const std::string_view index_block =
      table.index_blocks ? table.index_blocks->find_block(read.handle) : "";
  if (index_block.empty() || search_index_block(index_block, read)) {
    reads_.push_back(std::move(read));
  }
}

bool PointLookup::search_index_block(std::string_view block, BlockRead& read) {
  const BlockLayout layout = read.table->metadata->index_layout;
  // A binary search would wait for one cache line after another.
  if (block.size() <= max_prefetched_index_bytes) prefetch_bytes(block.data(), block.size());
  BlockCursor entry(block, layout);
  const bool has_block = entry.seek_key(key_);
  if (!entry.ok()) state_ = State::Failed;
  read.handle = entry.get_handle();
  read.is_index = false;
  // An index has tags only if the versions of some key span two blocks.
  if (has_block && layout.has_tags && entry.get_key() == key_) {
    const bool is_last_candidate = entry.read_next_entry() && entry.get_key() != key_;
    read.next_handle = is_last_candidate ? entry.get_handle() : BlockHandle{};
  }
  return has_block;
}

bool PointLookup::search_data_block(std::string_view block, BlockRead& read) {
  BlockCursor entry(block, data_block_layout);
  for (bool has_entry = entry.seek_key(key_);
       has_entry && entry.get_key() == key_ && entry.get_sequence() >= read.min_sequence;
       has_entry = entry.read_next_entry()) {
    if (entry.get_type() != EntryType::Patch) {
      state_ = entry.get_type() < EntryType::Patch ? State::Found : State::Failed;
      if (entry.get_type() == EntryType::Value) base_value_ = entry.get_value();
      return false;
    }
    patches_.emplace_back(entry.get_value());
  }
  if (!entry.ok() || (read.next_handle && read.next_handle->size_bytes == 0))
    state_ = State::Failed;
  if (!read.next_handle) return false;
  read.handle = *std::exchange(read.next_handle, std::nullopt);
  return true;
}

PointLookup::Result PointLookup::compute_result() {
  if (state_ == State::Failed) return std::nullopt;
  if (patches_.empty()) return base_value_;
  patched_value_ = base_value_;
  for (; !patches_.empty(); patches_.pop_back()) {
    if (!apply_patch(patches_.back(), patched_value_)) return std::nullopt;
  }
  return patched_value_;
}

}  // namespace hivegraph::storage
