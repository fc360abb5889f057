#pragma once

#include <vector>

#include "raft/raft.h"
#include "storage/log/spool.h"

namespace hivegraph::kv {

// Consecutive entries of a RetainedLog.
struct RetainedEntries {
  raft::Position previous_position;
  std::vector<raft::Entry> entries;
};

// Decodes one block of a RetainedLog.
class RetainedBlockReader {
 public:
  explicit RetainedBlockReader(std::string_view block)
      : reader_(block), position_(reader_.read_value<raft::Position>()) {}

  bool is_at_end() const { return reader_.empty(); }
  // Returns about `size_bytes` of entries.
  RetainedEntries read_entries(size_t size_bytes);

 private:
  ByteReader reader_;
  raft::Position position_;  // Of the last entry read.
};

// The applied entries of one replica that another member still lacks. They are stored in blocks of
// a spool, so reading them does not read other shards' entries. Losing them costs a snapshot.
// See journal/catch-up.md.
class RetainedLog {
 public:
  struct Excerpt {
    std::vector<storage::Spool::Block> blocks;
    raft::Index last_index = 0;
    uint64_t size_bytes = 0;
  };

  // The first entry will follow the base of `raft`.
  RetainedLog(storage::Spool& spool, const raft::Raft& raft, MonotonicTime now);

  // Appends the missing entries of `raft` up to `index`, which must be applied.
  void append_entries(const raft::Raft& raft, raft::Index index);
  // Moves the newest entries from memory to the spool.
  void close_block();
  // Returns about `size_bytes` of blocks, of which the first holds entry `previous_index` + 1.
  // `previous_index` must be in [get_base().index, get_last_index()).
  Excerpt get_excerpt(raft::Index previous_index, size_t size_bytes);
  Task<absl::StatusOr<std::vector<std::string>>> read_excerpt(const Excerpt& excerpt) {
    return spool_.read_blocks(excerpt.blocks);
  }

  // Discards the blocks that end at or before `index`.
  void discard_blocks(raft::Index index);
  // Discards every entry, and ignores later ones.
  void abandon_entries();
  bool is_abandoned() const { return is_abandoned_; }
  // For an abandoned log. Its first entry will follow the base of `raft`.
  void restart_retention(const raft::Raft& raft, MonotonicTime now);

  // A transfer renews the pin whenever it advances, because abandoning the log would make it start
  // again with a snapshot. The pin outlasts a call's timeout and the retry of a failed transfer.
  void renew_pin(MonotonicTime now) { pin_expiry_time_ = now + 60s; }
  void release_pin() { pin_expiry_time_ = MonotonicTime::min(); }
  bool is_pinned(MonotonicTime now) const { return now < pin_expiry_time_; }

  storage::Spool& get_spool() { return spool_; }
  raft::Position get_base() const { return base_; }
  raft::Index get_last_index() const { return last_position_.index; }
  MonotonicTime get_start_time() const { return start_time_; }
  uint64_t get_spooled_bytes() const { return spooled_bytes_; }
  // Of all blocks that were ever spooled.
  uint64_t get_appended_bytes() const { return appended_bytes_; }
  size_t get_open_block_bytes() const { return open_block_.capacity(); }
  size_t get_index_bytes() const { return blocks_.capacity() * sizeof(IndexedBlock); }

  int transfer_count = 0;            // The queued and running transfers that read this log.
  bool has_absent_member = false;    // At any time since the start.
  raft::Index replicated_index = 0;  // Every member holds the entries up to here.

 private:
  struct IndexedBlock {
    raft::Position last_position;
    storage::Spool::Block block;
  };

  storage::Spool& spool_;
  MonotonicTime start_time_;
  MonotonicTime pin_expiry_time_ = MonotonicTime::min();
  raft::Position base_;
  raft::Position last_position_;
  std::vector<IndexedBlock> blocks_;
  ByteBuffer open_block_;
  uint64_t spooled_bytes_ = 0;
  uint64_t appended_bytes_ = 0;
  bool is_abandoned_ = false;
};

}  // namespace hivegraph::kv
