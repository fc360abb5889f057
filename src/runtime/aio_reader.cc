#include "runtime/aio_reader.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <numeric>

namespace hivegraph {

absl::StatusOr<std::unique_ptr<AioReader>> AioReader::create(boost::asio::io_context& io_context) {
  const int event_descriptor = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);
  if (event_descriptor < 0) return absl::ErrnoToStatus(errno, "eventfd failed");
  auto reader = std::make_unique<AioReader>(io_context, event_descriptor);
  if (syscall(SYS_io_setup, slot_count, &reader->context_) != 0) {
    return absl::ErrnoToStatus(errno, "io_setup failed");
  }
  return reader;
}

AioReader::AioReader(boost::asio::io_context& io_context, int event_descriptor)
    : event_(io_context, event_descriptor), free_slots_(slot_count) {
  std::iota(free_slots_.begin(), free_slots_.end(), 0);
}

AioReader::~AioReader() {
  if (context_ != 0) syscall(SYS_io_destroy, context_);
}

void AioReader::read_at(int descriptor, uint64_t offset, std::span<char> buffer,
                        Callback<size_t> on_done) {
  iocb control_block{};
  control_block.aio_lio_opcode = IOCB_CMD_PREAD;
  control_block.aio_rw_flags = RWF_NOWAIT;
  control_block.aio_fildes = descriptor;
  control_block.aio_buf = reinterpret_cast<uintptr_t>(buffer.data());
  control_block.aio_nbytes = buffer.size();
  control_block.aio_offset = static_cast<int64_t>(offset);
  control_block.aio_flags = IOCB_FLAG_RESFD;
  control_block.aio_resfd = event_.native_handle();
  queued_reads_.push_back({control_block, std::move(on_done)});
  // Otherwise a long iteration of the reactor could complete only `slot_count` reads.
  if (queued_reads_.size() % (slot_count / 2) == 0) submit_reads();
}

void AioReader::submit_reads() {
  if (queued_reads_.size() > free_slots_.size()) collect_completions(/*should_wait=*/false);
  while (!queued_reads_.empty() && !free_slots_.empty()) {
    std::array<iocb*, slot_count> control_blocks;
    const size_t count = std::min(queued_reads_.size(), free_slots_.size());
    for (size_t index = 0; index < count; ++index) {
      control_blocks[index] = &queued_reads_[index].control_block;
      control_blocks[index]->aio_data = free_slots_[free_slots_.size() - 1 - index];
    }
    const int64_t accepted_count = syscall(SYS_io_submit, context_, count, control_blocks.data());
    for (int64_t index = 0; index < accepted_count; ++index) {
      submitted_callbacks_[free_slots_.back()] = std::move(queued_reads_.front().on_done);
      free_slots_.pop_back();
      queued_reads_.pop_front();
    }
    // An error concerns only the first read.
    if (accepted_count <= 0) {
      completions_.push_back({std::move(queued_reads_.front().on_done), 0});
      queued_reads_.pop_front();
    }
  }
}

void AioReader::collect_completions(bool should_wait) {
  if (get_submitted_count() == 0) return;
  std::array<io_event, slot_count> events;
  timespec timeout{};
  const int64_t count = syscall(SYS_io_getevents, context_, should_wait ? 1L : 0L, events.size(),
                                events.data(), should_wait ? nullptr : &timeout);
  for (const io_event& event : std::span(events).first(std::max<int64_t>(count, 0))) {
    completions_.push_back({std::move(submitted_callbacks_[event.data]),
                            static_cast<size_t>(std::max<int64_t>(event.res, 0))});
    free_slots_.push_back(event.data);
  }
}

void AioReader::run_completions() {
  collect_completions(/*should_wait=*/false);
  for (Completion& completion : std::exchange(completions_, {})) {
    std::exchange(completion.on_done, nullptr)(completion.size_bytes);
  }
}

bool AioReader::prepare_to_sleep() {
  if (get_submitted_count() > 0 && !std::exchange(is_awaiting_event_, true)) {
    eventfd_t event_count = 0;
    eventfd_read(event_.native_handle(), &event_count);
    event_.async_wait(
        boost::asio::posix::stream_descriptor::wait_read,
        [this](const boost::system::error_code& /*error*/) { is_awaiting_event_ = false; });
    // These completions preceded the reset of the counter.
    collect_completions(/*should_wait=*/false);
  }
  return completions_.empty() && (queued_reads_.empty() || free_slots_.empty());
}

bool AioReader::discard_callbacks() {
  while (get_submitted_count() > 0) collect_completions(/*should_wait=*/true);
  return std::exchange(completions_, {}).size() + std::exchange(queued_reads_, {}).size() > 0;
}

}  // namespace hivegraph
