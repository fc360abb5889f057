#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "runtime/async_reader.h"
#include "storage/engine/table_set.h"

namespace hivegraph::storage {

// Finds the value of one key without RocksDB. It reports no errors: if a read or a checksum fails,
// or the key lies on one of a few rare boundaries, it has no result, and an iterator must decide.
class PointLookup {
 public:
  // Empty for an absent key.
  using Result = std::optional<std::string_view>;

  // `key` must outlive the lookup.
  PointLookup(std::shared_ptr<const TableSet> tables, std::string_view key)
      : tables_(std::move(tables)), key_(key), cursor_(*tables_, key) {}

  // Blocks. The result is valid as long as the lookup.
  Result read_value();
  // Has no result for a large value either. `on_done` can run before this returns.
  static void start_reading(std::shared_ptr<PointLookup> lookup, AsyncReader& reader,
                            Callback<Result> on_done);

 private:
  struct BlockRead {
    const Table* table = nullptr;
    uint64_t min_sequence = 0;  // A range deletion in the table covers the older entries.
    BlockHandle handle;
    bool is_index = true;
    // Set if the next block can hold older versions of the key. Empty if finding it is not simple.
    std::optional<BlockHandle> next_handle;
    std::string_view block;  // Empty if the read has failed.
    FileWindow window;       // Holds the block of a blocking read.
    ByteBuffer block_copy;   // Holds the block while other reads are pending.
  };
  enum class State : uint8_t { Searching, Found, Failed };

  static void continue_reading(const std::shared_ptr<PointLookup>& lookup, AsyncReader& reader);

  static absl::Status read_block(BlockRead& read);

  // Consumes `reads_` and plans the next ones. Returns false if the lookup has ended.
  bool advance_search();
  void plan_read(const Table& table);
  // Returns false if the table has no block for the key.
  bool search_index_block(std::string_view block, BlockRead& read);
  // Returns true if the search continues in the next block.
  bool search_data_block(std::string_view block, BlockRead& read);
  Result compute_result();

  const std::shared_ptr<const TableSet> tables_;
  const std::string_view key_;
  TableSet::Cursor cursor_;
  State state_ = State::Searching;
  bool has_older_tables_ = true;
  absl::InlinedVector<BlockRead, 1> reads_;  // Newest table first.
  std::vector<std::string> patches_;         // Newest first.
  std::string_view base_value_;
  std::string patched_value_;
  size_t pending_read_count_ = 0;
  Callback<Result> on_done_;
};

}  // namespace hivegraph::storage
