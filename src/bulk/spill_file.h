// Queues of edge records that exceed the memory.
#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "bulk/edge_record.h"

namespace hivegraph::bulk {

// Returns TMPDIR, or /tmp.
std::string get_spill_directory();
// Returns half of that directory's free space, or zero if it is not writable.
uint64_t read_spill_capacity_bytes();
// Returns the descriptor of a new private file in that directory, or -1 and sets errno.
int create_unnamed_file();

// A private temporary file without a name, created by the first write. It reuses the space of the
// chunks that have been read, and frees it once all have been. Throws std::system_error.
// Thread-safe.
class SpillFile {
 public:
  static constexpr size_t chunk_capacity_bytes = 32 * 1024;

  struct Chunk {
    uint64_t offset = 0;
    size_t size_bytes = 0;
    std::unique_ptr<char[]> bytes;  // Null if the chunk is in the file.
  };

  // Up to `memory_bytes` of chunks stay in memory.
  explicit SpillFile(uint64_t memory_bytes = 0) : free_memory_bytes_(memory_bytes) {}
  SpillFile(const SpillFile&) = delete;
  ~SpillFile();

  // `bytes` must not exceed `chunk_capacity_bytes`.
  Chunk write_chunk(std::string_view bytes);
  // Appends the chunk to `output`.
  void take_chunk(Chunk chunk, ByteBuffer& output);

 private:
  // Returns null if the memory is used up.
  std::unique_ptr<char[]> allocate_block(size_t size_bytes);
  void release_block(Chunk chunk);
  uint64_t allocate_offset();

  std::mutex mutex_;  // Not held while a chunk is copied.
  uint64_t free_memory_bytes_;
  // The allocator would keep a block for the thread that allocated it, and so up to double the
  // memory.
  std::vector<std::unique_ptr<char[]>> free_blocks_;
  int descriptor_ = -1;
  uint64_t end_offset_ = 0;
  std::vector<uint64_t> free_offsets_;
};

// A FIFO queue that holds one chunk and one record in memory. Records span chunks, so that their
// sizes leave no space unused. All pushes must precede the first pop.
class SpillQueue {
 public:
  explicit SpillQueue(SpillFile& file) : file_(&file) {}

  void push_record(const EdgeRecord& record);
  // The record's properties are valid until the next call.
  std::optional<EdgeRecord> pop_record();

 private:
  // Returns at least `size_bytes` unread bytes, unless the queue is empty.
  std::string_view peek_bytes(size_t size_bytes);

  SpillFile* file_;
  std::deque<SpillFile::Chunk> chunks_;
  ByteBuffer buffer_;
  std::optional<size_t> read_offset_;  // In `buffer_`, from the first pop on.
};

}  // namespace hivegraph::bulk
