#include "runtime/aio_reader.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <numeric>

#include "runtime/reactor_meter.h"

namespace hivegraph {
namespace {

constexpr size_t max_merged_read_bytes = 256 * kibibyte;
// Reading this much in vain is cheaper than another request.
constexpr size_t max_merged_gap_bytes = 16 * kibibyte;
constexpr size_t merge_candidate_count = 8;
constexpr size_t max_spare_buffer_bytes = 12 * kibibyte;

}  // namespace

absl::StatusOr<std::unique_ptr<AioReader>> AioReader::create(Poller& poller) {
  const int event_descriptor = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);
  if (event_descriptor < 0) return absl::ErrnoToStatus(errno, "eventfd failed");
  auto reader = std::make_unique<AioReader>(poller, event_descriptor);
  if (syscall(SYS_io_setup, slot_count, &reader->context_) != 0) {
    return absl::ErrnoToStatus(errno, "io_setup failed");
  }
  return reader;
}

AioReader::AioReader(Poller& poller, int event_descriptor)
    : event_descriptor_(event_descriptor),
      event_watch_(std::in_place, poller, event_descriptor),
      free_slots_(slot_count) {
  std::iota(free_slots_.begin(), free_slots_.end(), 0);
}

AioReader::~AioReader() {
  if (context_ != 0) syscall(SYS_io_destroy, context_);
  event_watch_.reset();
  close(event_descriptor_);
}

void AioReader::read_at(int descriptor, uint64_t offset, size_t size_bytes,
                        Callback<std::string_view> on_done) {
  enqueue_range(descriptor, offset, offset + size_bytes)
      .requests.push_back({offset, size_bytes, std::move(on_done)});
}

AioReader::Read& AioReader::enqueue_range(int descriptor, uint64_t offset, uint64_t end_offset) {
  for (size_t age = 1; age <= std::min(queued_reads_.size(), merge_candidate_count); ++age) {
    Read& read = *queued_reads_[queued_reads_.size() - age];
    const uint64_t merged_offset = std::min(read.offset, offset);
    const uint64_t merged_bytes = std::max(read.end_offset, end_offset) - merged_offset;
    const uint64_t separate_bytes = (read.end_offset - read.offset) + (end_offset - offset);
    if (read.descriptor == descriptor &&
        merged_bytes <= std::min(separate_bytes + max_merged_gap_bytes, max_merged_read_bytes)) {
      read.offset = merged_offset;
      read.end_offset = merged_offset + merged_bytes;
      return read;
    }
  }
  // Otherwise a long iteration of the reactor could complete only `slot_count` reads.
  if (queued_reads_.size() % (slot_count / 2) == 0) submit_reads();
  if (spare_reads_.empty()) spare_reads_.push_back(std::make_unique<Read>());
  Read& read = *queued_reads_.emplace_back(std::move(spare_reads_.back()));
  spare_reads_.pop_back();
  read.descriptor = descriptor;
  read.offset = offset;
  read.end_offset = end_offset;
  return read;
}

iocb AioReader::prepare_control_block(Read& read, size_t slot) {
  const std::span pages = read.window.prepare_read(read.offset, read.end_offset - read.offset);
  iocb control_block{};
  control_block.aio_data = slot;
  control_block.aio_lio_opcode = IOCB_CMD_PREAD;
  control_block.aio_rw_flags = RWF_NOWAIT;
  control_block.aio_fildes = read.descriptor;
  control_block.aio_buf = reinterpret_cast<uintptr_t>(pages.data());
  control_block.aio_nbytes = pages.size();
  control_block.aio_offset = static_cast<int64_t>(read.window.get_offset());
  control_block.aio_flags = IOCB_FLAG_RESFD;
  control_block.aio_resfd = event_descriptor_;
  return control_block;
}

void AioReader::submit_reads() {
  if (queued_reads_.size() > free_slots_.size()) collect_completions(/*should_wait=*/false);
  while (!queued_reads_.empty() && !free_slots_.empty()) {
    const ReactorStateScope disk(ReactorState::Disk);
    std::array<iocb, slot_count> control_blocks;
    std::array<iocb*, slot_count> addresses;
    const size_t count = std::min(queued_reads_.size(), free_slots_.size());
    for (size_t index = 0; index < count; ++index) {
      control_blocks[index] =
          prepare_control_block(*queued_reads_[index], free_slots_[free_slots_.size() - 1 - index]);
      addresses[index] = &control_blocks[index];
    }
    const int64_t accepted_count = syscall(SYS_io_submit, context_, count, addresses.data());
    for (int64_t index = 0; index < accepted_count; ++index) {
      queued_reads_.front()->operation.emplace();
      queued_reads_.front()->request_wait.emplace(DiskOperation::Kind::RequestWait);
      submitted_reads_[free_slots_.back()] = std::move(queued_reads_.front());
      free_slots_.pop_back();
      queued_reads_.pop_front();
    }
    // An error concerns only the first read.
    if (accepted_count <= 0) {
      completed_reads_.push_back(std::move(queued_reads_.front()));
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
    Read& read = *completed_reads_.emplace_back(std::move(submitted_reads_[event.data]));
    read.operation.reset();
    read.request_wait.reset();
    read.window.set_size(std::max<int64_t>(event.res, 0));
    free_slots_.push_back(event.data);
  }
}

void AioReader::run_completions() {
  collect_completions(/*should_wait=*/false);
  for (std::unique_ptr<Read>& read : std::exchange(completed_reads_, {})) {
    for (Request& request : read->requests) {
      request.on_done(read->window.find_range(request.offset, request.size_bytes));
    }
    read->requests.clear();
    if (spare_reads_.size() < slot_count && read->window.get_capacity() <= max_spare_buffer_bytes) {
      spare_reads_.push_back(std::move(read));
    }
  }
}

bool AioReader::can_sleep() const {
  return completed_reads_.empty() && (queued_reads_.empty() || free_slots_.empty());
}

bool AioReader::discard_callbacks() {
  while (get_submitted_count() > 0) collect_completions(/*should_wait=*/true);
  return std::exchange(completed_reads_, {}).size() + std::exchange(queued_reads_, {}).size() > 0;
}

}  // namespace hivegraph
