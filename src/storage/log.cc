#include "storage/log.h"

#include <absl/container/inlined_vector.h>
#include <boost/align/align_up.hpp>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <deque>
#include <mutex>
#include <utility>
#include <vector>

#include "storage/log/frame.h"
#include "storage/log/recovery.h"
#include "storage/log/segment_directory.h"
#include "storage/log/segment_pool.h"
#include "storage/log/sync_pacer.h"

namespace hivegraph::storage {
namespace {

constexpr size_t max_retained_buffer_bytes = 2 * mebibyte;

using ReactorIndexes = absl::InlinedVector<size_t, 16>;

// The records of one group commit.
struct Batch {
  ByteBuffer records;                                // Length-prefixed.
  std::vector<std::vector<Callback<>>> completions;  // By reactor index.
  size_t record_count = 0;
};

// The segments that one reactor needs.
struct Retention {
  struct Segment {
    uint32_t number;
    LogPosition end_position;  // Of the reactor's last record whose batch starts in the segment.
  };

  std::deque<Segment> segments;
  LogPosition appended_position = 0;
  LogPosition released_position = 0;
};

// A thread that writes and syncs one batch at a time.
struct Writer {
  enum class State : uint8_t {
    Idle,
    Paused,   // By the SyncPacer. No batch starts meanwhile.
    Writing,  // Only the writer's jobs use the members after `start_time`.
    Synced,   // Waits for the sync of the previous batch.
  };

  Executor& executor;
  State state = State::Idle;
  // The size of the batch's only frame if its sync may overlap another one, or else zero.
  size_t overlappable_size_bytes = 0;
  MonotonicTime start_time;

  Batch batch;
  FrameHeader header;
  FrameLocation location;
  size_t unsynced_size_bytes = 0;  // Of the previous batch, if that was not durable at the start.
  // Not shared, because the kernel reports a failed write-back only once for each descriptor.
  std::unique_ptr<File> file;
  AlignedBytes frame_buffer;
  bool is_awaiting_segment = false;
};

// While one batch is in a slow sync, a second writer can start the next. Batches become durable in
// the order of their positions, whichever sync ends first, so recovery still finds a prefix. Only
// small batches within one segment overlap. See journal/overlapping-syncs.md.
class SegmentedLog final : public Log {
 public:
  SegmentedLog(Runtime& runtime, SegmentDirectory directory, const RecoveredLog& log)
      : runtime_(runtime),
        directory_(std::move(directory)),
        writers_{create_writer(), create_writer()},
        segment_pool_(runtime, directory_, log, [this] { resume_writers(); }),
        end_position_(log.end_position),
        durable_position_(log.end_position),
        retentions_(runtime.get_reactor_count()),
        durable_completions_(retentions_.size()),
        sync_pacer_(runtime.get_reactor_count()),
        next_location_(log.end_location) {
    open_batch_.completions.resize(retentions_.size());
    for (Writer& writer : writers_) writer.batch.completions.resize(retentions_.size());
    if (log.end_position == 0) return;
    for (Retention& retention : retentions_) {
      retention.segments.push_back({log.first_replayed_segment_number, log.end_position});
    }
  }

  void append(Reactor& reactor, std::string_view record, Callback<> on_durable) override {
    const size_t reactor_index = reactor.get_index();
    const MonotonicTime now = reactor.get_time();
    const std::lock_guard lock(mutex_);
    open_batch_.records.append_string(record);
    ++open_batch_.record_count;
    last_append_time_ = std::max(last_append_time_, now);
    if (on_durable) open_batch_.completions[reactor_index].push_back(std::move(on_durable));
    retentions_[reactor_index].appended_position = end_position_ +=
        sizeof(uint32_t) + record.size();
    request_batch(reactor);
  }

  LogPosition get_end_position() const override { return end_position_; }
  LogPosition get_durable_position() const override { return durable_position_; }
  const std::string& get_directory() const override { return directory_.get_path(); }
  absl::Status salvage_records(ReplayFunction replay) const override {
    return salvage_log(directory_, replay);
  }

  void release(Reactor& reactor, LogPosition position) override {
    const std::lock_guard lock(mutex_);
    Retention& retention = retentions_[reactor.get_index()];
    retention.released_position = std::max(retention.released_position, position);
    const auto is_released = [&](const auto& segment) { return segment.end_position <= position; };
    // A batch, even an empty one, records that the segments may be missing before they are.
    if (std::erase_if(retention.segments, is_released) > 0) request_batch(reactor);
  }

 private:
  Writer create_writer() {
    return {runtime_.create_executor("log-sync", 1, Runtime::JobPriority::Urgent)};
  }

  // The next four functions require `mutex_`.

  bool is_paused() const {
    return std::ranges::count(writers_, Writer::State::Paused, &Writer::state) > 0;
  }

  // Of the open batch. See Writer::overlappable_size_bytes.
  size_t get_overlappable_size() const {
    const size_t size_bytes = get_frame_size(open_batch_.records.size());
    const bool fills_segment = next_location_.offset + size_bytes >= directory_.get_segment_size();
    return size_bytes > max_unsynced_size_bytes || fills_segment ? 0 : size_bytes;
  }

  // If this is false although a batch is requested, the end of a sync or a pause checks again.
  bool can_start_batch() const {
    if (!is_batch_requested_ || is_paused() || unfinished_writers_.size() == writers_.size())
      return false;
    if (unfinished_writers_.empty()) return true;
    const Writer& previous = *unfinished_writers_.front();
    return previous.overlappable_size_bytes > 0 && get_overlappable_size() > 0 &&
           last_append_time_ >= previous.start_time + sync_pacer_.get_overlap_delay();
  }

  void request_batch(Reactor& reactor) {
    is_batch_requested_ = true;
    // The records that the reactor appends in the same callback join the batch.
    if (can_start_batch()) reactor.defer(Phase::Process, [this] { start_batch(writers_[0]); });
  }

  // Does nothing if the open batch cannot start yet.
  void start_batch(Writer& preferred_writer) {
    std::unique_lock lock(mutex_);
    if (!can_start_batch()) return;
    Writer& writer = preferred_writer.state == Writer::State::Idle
                         ? preferred_writer
                         : *std::ranges::find(writers_, Writer::State::Idle, &Writer::state);
    close_batch(writer);
    lock.unlock();
    writer.executor.submit([this, &writer] { write_batch(writer); });
  }

  void end_pause(Writer& writer) {
    std::unique_lock lock(mutex_);
    writer.state = Writer::State::Idle;
    if (!can_start_batch()) return;
    close_batch(writer);
    lock.unlock();
    write_batch(writer);
  }

  // Requires `mutex_` and can_start_batch().
  void close_batch(Writer& writer) {
    is_batch_requested_ = false;
    writer.state = Writer::State::Writing;
    writer.overlappable_size_bytes = get_overlappable_size();
    writer.start_time = last_append_time_;
    writer.location = next_location_;
    writer.unsynced_size_bytes =
        unfinished_writers_.empty() ? 0 : unfinished_writers_.front()->overlappable_size_bytes;
    next_location_.offset += writer.overlappable_size_bytes;
    unfinished_writers_.push_back(&writer);
    std::swap(writer.batch, open_batch_);
    // Positions include the padding, so that their differences approximate disk space.
    end_position_ = boost::alignment::align_up(end_position_.load(), File::alignment_bytes);
    writer.header = {.end_position = end_position_,
                     .batch_size_bytes = writer.batch.records.size(),
                     .first_segment_number = retain_segment(writer.location.segment_number)};
  }

  // Records which reactors need the segment in which a batch starts, and returns the first segment
  // that any needs. Requires `mutex_`.
  uint32_t retain_segment(uint32_t segment_number) {
    uint32_t first_number = segment_number;
    for (auto& [segments, appended_position, released_position] : retentions_) {
      if (appended_position > std::max(released_position, durable_position_.load())) {
        if (!segments.empty() && segments.back().number == segment_number) segments.pop_back();
        segments.push_back({segment_number, appended_position});
      }
      if (!segments.empty()) first_number = std::min(first_number, segments[0].number);
    }
    return first_number;
  }

  void resume_writers() {
    for (Writer& writer : writers_) {
      writer.executor.submit([this, &writer] {
        if (std::exchange(writer.is_awaiting_segment, false)) write_batch(writer);
      });
    }
  }

  void write_batch(Writer& writer) {
    const Reactor& clock = runtime_.get_reactor(0);
    const Duration start_cpu_time = clock.read_thread_cpu_time();
    do {
      if (absl::Status status = write_frame(writer); !status.ok()) {
        return runtime_.request_stop(std::move(status));
      }
      if (writer.is_awaiting_segment) return;
    } while (writer.header.batch_offset < writer.header.batch_size_bytes);
    finish_batch(writer, clock.read_thread_cpu_time() - start_cpu_time);
  }

  // Writes and syncs the next frame of the writer's batch, or sets `is_awaiting_segment`.
  absl::Status write_frame(Writer& writer) {
    FrameHeader& header = writer.header;
    FrameLocation& location = writer.location;
    const size_t free_bytes = directory_.get_segment_size() - location.offset;
    const std::string_view payload = writer.batch.records.view().substr(
        header.batch_offset, get_payload_capacity(std::min(free_bytes, max_frame_size_bytes)));
    const size_t frame_size_bytes = get_frame_size(payload.size());
    const bool fills_segment = frame_size_bytes == free_bytes;
    writer.is_awaiting_segment =
        fills_segment && !segment_pool_.is_prepared(location.segment_number + 1);
    if (writer.is_awaiting_segment) return absl::OkStatus();

    if (!writer.file) {
      ASSIGN_OR_RETURN(writer.file, directory_.open_segment(location.segment_number));
    }
    header.payload_size_bytes = payload.size();
    if (writer.frame_buffer.size() < frame_size_bytes) {
      writer.frame_buffer = AlignedBytes(std::bit_ceil(frame_size_bytes));
    }
    const std::string_view frame =
        encode_frame(location, header, payload, writer.frame_buffer, writer.unsynced_size_bytes);
    RETURN_IF_ERROR(writer.file->write_at(location.offset, frame));
    RETURN_IF_ERROR(writer.file->sync());
    header.batch_offset += payload.size();
    location.offset += frame.size();
    if (fills_segment) {
      // This batch overlaps no other, so the other writer is not using its file.
      for (Writer& each : writers_) each.file.reset();
      location = {location.segment_number + 1, 0};
      segment_pool_.set_active_segment(location.segment_number);
    }
    return absl::OkStatus();
  }

  void finish_batch(Writer& writer, Duration cpu_time) {
    writer.batch.records.clear();
    if (writer.batch.records.capacity() > max_retained_buffer_bytes) writer.batch.records = {};

    std::unique_lock lock(mutex_);
    sync_pacer_.record_cost(cpu_time, writer.header.batch_size_bytes);
    sync_pacer_.record_duration(last_append_time_ - writer.start_time);
    const Duration pause =
        sync_pacer_.record_sync(last_append_time_, std::exchange(writer.batch.record_count, 0));
    writer.state = Writer::State::Synced;
    if (unfinished_writers_.front() != &writer) return;
    const ReactorIndexes reactor_indexes = advance_durable_position();
    const bool pauses = pause > 0ns && !is_paused();
    if (pauses) writer.state = Writer::State::Paused;
    lock.unlock();

    for (const size_t index : reactor_indexes) {
      runtime_.get_reactor(index).post([this, index] { run_completions(index); });
    }
    if (!pauses) return start_batch(writer);
    writer.executor.submit_with_pause(pause, [this, &writer] { end_pause(writer); });
  }

  // Passes the synced batches that follow no unsynced one. Returns the reactors that must be told
  // of their completions. Requires `mutex_`.
  ReactorIndexes advance_durable_position() {
    ReactorIndexes reactor_indexes;
    while (!unfinished_writers_.empty() &&
           unfinished_writers_.front()->state == Writer::State::Synced) {
      Writer& writer = *unfinished_writers_.front();
      unfinished_writers_.pop_front();
      writer.state = Writer::State::Idle;
      durable_position_ = writer.header.end_position;
      if (writer.overlappable_size_bytes == 0) next_location_ = writer.location;
      segment_pool_.release_segments_before(writer.header.first_segment_number);
      for (size_t index = 0; index < durable_completions_.size(); ++index) {
        std::vector<Callback<>>& completions = writer.batch.completions[index];
        std::vector<Callback<>>& queue = durable_completions_[index];
        if (queue.empty() && !completions.empty()) reactor_indexes.push_back(index);
        std::ranges::move(completions, std::back_inserter(queue));
        completions.clear();
      }
    }
    return reactor_indexes;
  }

  // The completions pass through one queue, because the posts of two threads have no order.
  void run_completions(size_t reactor_index) {
    std::unique_lock lock(mutex_);
    std::vector<Callback<>> completions = std::exchange(durable_completions_[reactor_index], {});
    lock.unlock();
    for (Callback<>& on_durable : completions) on_durable();
  }

  Runtime& runtime_;
  const SegmentDirectory directory_;
  std::array<Writer, 2> writers_;
  SegmentPool segment_pool_;
  std::atomic<LogPosition> end_position_;  // Both are changed with `mutex_` held.
  std::atomic<LogPosition> durable_position_;

  std::mutex mutex_;  // Guards the remaining members, and the writers' states.
  Batch open_batch_;
  bool is_batch_requested_ = false;
  std::vector<Retention> retentions_;                         // By reactor index.
  std::vector<std::vector<Callback<>>> durable_completions_;  // Likewise.
  std::deque<Writer*> unfinished_writers_;                    // In the order of their batches.
  MonotonicTime last_append_time_;  // The writers' clock, since Reactor's is not thread-safe.
  SyncPacer sync_pacer_;
  FrameLocation next_location_;  // Outdated during a batch that cannot overlap.
};

}  // namespace

absl::StatusOr<std::unique_ptr<Log>> open_log(Runtime& runtime, const LogOptions& options,
                                              ReplayFunction replay) {
  ASSIGN_OR_RETURN(auto directory,
                   SegmentDirectory::open_directory(runtime.get_file_system(), options));
  ASSIGN_OR_RETURN(RecoveredLog log, recover_log(directory, replay));
  if (log.newest_segment_number == log.end_location.segment_number) {
    RETURN_IF_ERROR(directory.create_segment(++log.newest_segment_number));
  }
  return std::make_unique<SegmentedLog>(runtime, std::move(directory), log);
}

}  // namespace hivegraph::storage
