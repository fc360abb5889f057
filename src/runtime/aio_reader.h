#pragma once

#include <absl/container/inlined_vector.h>
#include <linux/aio_abi.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/status.h"
#include "runtime/async_reader.h"
#include "runtime/disk_operation.h"
#include "runtime/file_window.h"
#include "runtime/poller.h"

namespace hivegraph {

// An AsyncReader on Linux AIO. Its reactor makes the other calls. See journal/cache-misses.md.
class AioReader final : public AsyncReader {
 public:
  static absl::StatusOr<std::unique_ptr<AioReader>> create(Poller& poller);

  AioReader(Poller& poller, int event_descriptor);
  AioReader(const AioReader&) = delete;
  ~AioReader() override;

  void read_at(int descriptor, uint64_t offset, size_t size_bytes,
               Callback<std::string_view> on_done) override;

  // One system call, and one notification of the device, serves all queued reads.
  void submit_reads();
  void run_completions();
  // Returns false if there is work. Each completion wakes the poller, and run_completions() must
  // follow each poll.
  bool can_sleep() const;
  // Waits until the kernel has released the buffers. Returns whether there were any callbacks.
  bool discard_callbacks();

 private:
  // All processes of a host share fs.aio-max-nr, which is 65,536 by default.
  static constexpr size_t slot_count = 64;

  struct Request {
    uint64_t offset;
    size_t size_bytes;
    Callback<std::string_view> on_done;
  };
  struct Read {
    int descriptor = -1;
    uint64_t offset = 0;
    uint64_t end_offset = 0;
    absl::InlinedVector<Request, 1> requests;
    FileWindow window;
    // Both exist while the kernel has the read.
    std::optional<DiskOperation> operation;
    std::optional<DiskOperation> request_wait;
  };

  // Returns the queued read that now covers the range.
  Read& enqueue_range(int descriptor, uint64_t offset, uint64_t end_offset);
  iocb prepare_control_block(Read& read, size_t slot);
  size_t get_submitted_count() const { return slot_count - free_slots_.size(); }
  void collect_completions(bool should_wait);

  aio_context_t context_ = 0;
  const int event_descriptor_;
  std::optional<DescriptorWatch> event_watch_;  // Each completion is an edge, which ends a sleep.
  std::deque<std::unique_ptr<Read>> queued_reads_;
  std::array<std::unique_ptr<Read>, slot_count> submitted_reads_;
  std::vector<size_t> free_slots_;
  std::vector<std::unique_ptr<Read>> completed_reads_;
  std::vector<std::unique_ptr<Read>> spare_reads_;  // They keep their buffers.
};

}  // namespace hivegraph
