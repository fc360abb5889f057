#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "runtime/task.h"

namespace hivegraph::storage {

// One reactor's append-only temporary storage for blocks that do not fit in memory. Nothing is
// synced or survives a restart. A failed write surfaces only as a failed read, so the caller must
// be able to continue without a block. Not thread-safe, and no call blocks.
class Spool {
 public:
  // Keeps its segment file from being removed.
  struct Block {
    std::shared_ptr<const uint32_t> segment_number;
    uint32_t offset = 0;
    uint32_t size_bytes = 0;
    uint64_t checksum = 0;
  };

  // The reactors share `directory`. Removes the segments of earlier processes in the background.
  Spool(Runtime& runtime, Reactor& reactor, std::string directory);

  Block append_block(std::string_view bytes);
  // Returns DataLoss if a block fails its checksum.
  Task<absl::StatusOr<std::vector<std::string>>> read_blocks(std::vector<Block> blocks);

  // Writes the buffered blocks, and removes a few of the segments that no Block refers to.
  void run_maintenance();

  Task<absl::StatusOr<DiskSpace>> measure_disk_space();
  uint64_t get_size_bytes() const { return size_bytes_; }
  // The memory of the blocks that await their write.
  size_t get_unwritten_bytes() const { return unwritten_bytes_; }

 private:
  struct Segment {
    std::shared_ptr<const uint32_t> number;
    uint32_t size_bytes = 0;  // Without the buffer.
  };
  struct OpenFile {
    uint32_t segment_number = 0;
    std::unique_ptr<File> file;
  };

  void flush_buffer();

  // These run on `executor_`.
  std::string get_segment_path(size_t reactor_index, uint32_t number) const;
  absl::Status open_segment(uint32_t number, OpenFile& open_file);
  absl::Status write_bytes(uint32_t segment_number, uint32_t offset, std::string_view bytes);
  absl::StatusOr<std::string> read_block(const Block& block);
  void remove_segment(size_t reactor_index, uint32_t number);
  void remove_stale_segments();

  Runtime& runtime_;
  Reactor& reactor_;
  const std::string directory_;
  Executor& executor_;  // Has one thread, so a read follows the write of its block.
  std::deque<Segment> segments_;
  uint32_t last_segment_number_ = 0;
  ByteBuffer buffer_;  // Continues the last segment.
  uint64_t size_bytes_ = 0;
  size_t unwritten_bytes_ = 0;

  // Only jobs of `executor_` use these.
  OpenFile written_file_;
  OpenFile read_file_;
};

}  // namespace hivegraph::storage
