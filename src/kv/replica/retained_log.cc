#include "kv/replica/retained_log.h"

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

// Each block costs one read, and each replica keeps one in memory.
constexpr size_t block_size_bytes = 30 * kibibyte;

}  // namespace

RetainedEntries RetainedBlockReader::read_entries(size_t size_bytes) {
  RetainedEntries result{position_};
  const size_t initial_size_bytes = reader_.get_remaining().size();
  while (!is_at_end() && initial_size_bytes - reader_.get_remaining().size() < size_bytes) {
    raft::Entry& entry = result.entries.emplace_back();
    entry.position = position_ = {reader_.read_value<raft::Term>(), position_.index + 1};
    read_encoded(reader_, entry.kind);
    read_encoded(reader_, entry.payload);
  }
  HIVEGRAPH_CHECK(reader_.ok(), "malformed entry {} in a retained log", position_.index);
  return result;
}

RetainedLog::RetainedLog(storage::Spool& spool, const raft::Raft& raft, MonotonicTime now)
    : spool_(spool), start_time_(now), base_(raft.get_base_position()), last_position_(base_) {}

void RetainedLog::append_entries(const raft::Raft& raft, raft::Index index) {
  while (last_position_.index < index && !is_abandoned_) {
    if (open_block_.empty()) open_block_.append_value(last_position_);
    const raft::Entry& entry = raft.get_entry(last_position_.index + 1);
    last_position_ = entry.position;
    open_block_.append_value(entry.position.term);
    append_encoded(open_block_, entry.kind);
    append_encoded(open_block_, entry.payload);
    if (open_block_.size() >= block_size_bytes) close_block();
  }
}

void RetainedLog::close_block() {
  if (open_block_.empty()) return;
  spooled_bytes_ += open_block_.size();
  appended_bytes_ += open_block_.size();
  blocks_.push_back({last_position_, spool_.append_block(std::exchange(open_block_, {}).view())});
}

RetainedLog::Excerpt RetainedLog::get_excerpt(raft::Index previous_index, size_t size_bytes) {
  const auto get_last_index = [](const IndexedBlock& block) { return block.last_position.index; };
  Excerpt excerpt;
  size_t block_index =
      std::ranges::upper_bound(blocks_, previous_index, {}, get_last_index) - blocks_.begin();
  for (; excerpt.size_bytes < size_bytes && excerpt.last_index < last_position_.index;
       ++block_index) {
    if (block_index == blocks_.size()) close_block();
    excerpt.blocks.push_back(blocks_[block_index].block);
    excerpt.last_index = get_last_index(blocks_[block_index]);
    excerpt.size_bytes += excerpt.blocks.back().size_bytes;
  }
  return excerpt;
}

void RetainedLog::discard_blocks(raft::Index index) {
  auto block = blocks_.begin();
  for (; block != blocks_.end() && block->last_position.index <= index; ++block) {
    base_ = block->last_position;
    spooled_bytes_ -= block->block.size_bytes;
  }
  blocks_.erase(blocks_.begin(), block);
}

void RetainedLog::abandon_entries() {
  is_abandoned_ = true;
  blocks_ = std::vector<IndexedBlock>();
  open_block_ = {};
  spooled_bytes_ = 0;
}

void RetainedLog::restart_retention(const raft::Raft& raft, MonotonicTime now) {
  is_abandoned_ = false;
  start_time_ = now;
  base_ = last_position_ = raft.get_base_position();
  has_absent_member = false;
  replicated_index = 0;
}

}  // namespace hivegraph::kv
