#include "kv/replica/retained_log.h"

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

// A follower logs and applies one block in one reactor iteration.
constexpr size_t block_size_bytes = 30 * kibibyte;

}  // namespace

RetainedBlock decode_retained_block(std::string_view bytes) {
  ByteReader reader(bytes);
  RetainedBlock block{reader.read_value<raft::Position>()};
  for (raft::Index index = block.previous_position.index + 1; !reader.empty(); ++index) {
    raft::Entry& entry = block.entries.emplace_back();
    entry.position = {reader.read_value<raft::Term>(), index};
    read_encoded(reader, entry.kind);
    read_encoded(reader, entry.payload);
    std::optional<EffectsView> effects;
    read_encoded(reader, effects);
    if (effects) block.effects.emplace_back(entry.position, *effects);
  }
  HIVEGRAPH_CHECK(reader.ok(), "malformed block of {} bytes in a retained log", bytes.size());
  return block;
}

RetainedLog::RetainedLog(storage::Spool& spool, const raft::Raft& raft, MonotonicTime now)
    : spool_(spool), start_time_(now), base_(raft.get_base_position()), last_position_(base_) {}

void RetainedLog::append_entries(const raft::Raft& raft, raft::Index index,
                                 std::optional<EffectsView> effects) {
  while (last_position_.index < index && !is_abandoned_) {
    if (open_block_.empty()) open_block_.append_value(last_position_);
    const raft::Entry& entry = raft.get_entry(last_position_.index + 1);
    last_position_ = entry.position;
    open_block_.append_value(entry.position.term);
    append_encoded(open_block_, entry.kind);
    append_encoded(open_block_, entry.payload);
    append_encoded(open_block_, entry.position.index == index ? effects : std::nullopt);
    if (open_block_.size() >= block_size_bytes) close_block();
  }
}

void RetainedLog::close_block() {
  if (open_block_.empty()) return;
  spooled_bytes_ += open_block_.size();
  blocks_.push_back({last_position_, spool_.append_block(std::exchange(open_block_, {}).view())});
}

RetainedLog::Excerpt RetainedLog::get_excerpt(raft::Index previous_index, size_t size_bytes) {
  const auto get_last_index = [](const IndexedBlock& block) { return block.last_position.index; };
  Excerpt excerpt;
  size_t block_index =
      std::ranges::upper_bound(blocks_, previous_index, {}, get_last_index) - blocks_.begin();
  for (; size_bytes > 0 && excerpt.last_index < last_position_.index; ++block_index) {
    if (block_index == blocks_.size()) close_block();
    excerpt.blocks.push_back(blocks_[block_index].block);
    excerpt.last_index = get_last_index(blocks_[block_index]);
    size_bytes -= std::min<size_t>(size_bytes, excerpt.blocks.back().size_bytes);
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

}  // namespace hivegraph::kv
