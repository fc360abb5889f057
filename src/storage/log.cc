#include "storage/log.h"

#include <boost/align/align_up.hpp>

#include <algorithm>
#include <atomic>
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

class SegmentedLog final : public Log {
 public:
  SegmentedLog(Runtime& runtime, SegmentDirectory directory, const RecoveredLog& log)
      : runtime_(runtime),
        directory_(std::move(directory)),
        executor_(runtime.create_executor("log-sync", 1, Runtime::JobPriority::Urgent)),
        segment_pool_(runtime, directory_, log,
                      [this] { executor_.submit([this] { resume_batch(); }); }),
        end_position_(log.end_position),
        durable_position_(log.end_position),
        retentions_(runtime.get_reactor_count()),
        sync_pacer_(runtime.get_reactor_count()),
        location_(log.end_location),
        frame_buffer_(std::min(max_frame_size_bytes, directory_.get_segment_size())) {
    open_batch_.completions.resize(retentions_.size());
    batch_.completions.resize(retentions_.size());
    if (log.end_position == 0) return;
    for (Retention& retention : retentions_) {
      retention.segments.push_back({log.first_replayed_segment_number, log.end_position});
    }
  }

  void append(Reactor& reactor, std::string_view record, Callback<> on_durable) override {
    const size_t reactor_index = reactor.get_index();
    std::unique_lock lock(mutex_);
    open_batch_.records.append_string(record);
    ++open_batch_.record_count;
    last_append_time_ = reactor.get_time();
    if (on_durable) open_batch_.completions[reactor_index].push_back(std::move(on_durable));
    retentions_[reactor_index].appended_position = end_position_ +=
        sizeof(uint32_t) + record.size();
    request_batch(std::move(lock));
  }

  LogPosition get_end_position() const override { return end_position_; }
  LogPosition get_durable_position() const override { return durable_position_; }
  const std::string& get_directory() const override { return directory_.get_path(); }
  absl::Status salvage_records(ReplayFunction replay) const override {
    return salvage_log(directory_, replay);
  }

  void release(Reactor& reactor, LogPosition position) override {
    std::unique_lock lock(mutex_);
    Retention& retention = retentions_[reactor.get_index()];
    retention.released_position = std::max(retention.released_position, position);
    const auto is_released = [&](const auto& segment) { return segment.end_position <= position; };
    // A batch, even an empty one, records that the segments may be missing before they are.
    if (std::erase_if(retention.segments, is_released) > 0) request_batch(std::move(lock));
  }

 private:
  void request_batch(std::unique_lock<std::mutex> lock) {
    is_batch_requested_ = true;
    if (std::exchange(is_writing_, true)) return;
    lock.unlock();
    submit_batch(0ns);
  }

  void submit_batch(Duration pause) {
    executor_.submit_with_pause(pause, [this] {
      if (close_batch()) write_batch();
    });
  }

  // Returns false, and stops writing, if no batch is requested.
  bool close_batch() {
    const std::lock_guard lock(mutex_);
    is_writing_ = std::exchange(is_batch_requested_, false);
    if (!is_writing_) return false;
    std::swap(batch_, open_batch_);
    // Positions include the padding, so that their differences approximate disk space.
    end_position_ = boost::alignment::align_up(end_position_.load(), File::alignment_bytes);
    header_ = {.end_position = end_position_,
               .batch_size_bytes = batch_.records.size(),
               .first_segment_number = location_.segment_number};
    for (auto& [segments, appended_position, released_position] : retentions_) {
      if (appended_position > std::max(released_position, durable_position_.load())) {
        if (!segments.empty() && segments.back().number == location_.segment_number) {
          segments.pop_back();
        }
        segments.push_back({location_.segment_number, appended_position});
      }
      if (segments.empty()) continue;
      header_.first_segment_number = std::min(header_.first_segment_number, segments[0].number);
    }
    return true;
  }

  void resume_batch() {
    if (std::exchange(is_awaiting_segment_, false)) write_batch();
  }

  void write_batch() {
    const Reactor& clock = runtime_.get_reactor(0);
    const Duration start_cpu_time = clock.read_thread_cpu_time();
    do {
      if (absl::Status status = write_frame(); !status.ok()) {
        return runtime_.request_stop(std::move(status));
      }
      if (is_awaiting_segment_) return;
    } while (header_.batch_offset < header_.batch_size_bytes);
    sync_pacer_.record_cost(clock.read_thread_cpu_time() - start_cpu_time,
                            header_.batch_size_bytes);
    finish_batch();
  }

  // Writes and syncs the next frame of the batch, or sets `is_awaiting_segment_`.
  absl::Status write_frame() {
    const size_t free_bytes = directory_.get_segment_size() - location_.offset;
    const std::string_view payload = batch_.records.view().substr(
        header_.batch_offset, get_payload_capacity(std::min(free_bytes, frame_buffer_.size())));
    header_.payload_size_bytes = payload.size();
    const std::string_view frame = encode_frame(location_, header_, payload, frame_buffer_);
    const bool fills_segment = frame.size() == free_bytes;
    is_awaiting_segment_ =
        fills_segment && !segment_pool_.is_prepared(location_.segment_number + 1);
    if (is_awaiting_segment_) return absl::OkStatus();

    if (!file_) {
      ASSIGN_OR_RETURN(file_, directory_.open_segment(location_.segment_number));
    }
    RETURN_IF_ERROR(file_->write_at(location_.offset, frame));
    RETURN_IF_ERROR(file_->sync());
    header_.batch_offset += payload.size();
    location_.offset += frame.size();
    if (fills_segment) {
      file_.reset();
      location_ = {location_.segment_number + 1, 0};
      segment_pool_.set_active_segment(location_.segment_number);
    }
    return absl::OkStatus();
  }

  void finish_batch() {
    durable_position_ = header_.end_position;
    for (size_t index = 0; index < batch_.completions.size(); ++index) {
      if (batch_.completions[index].empty()) continue;
      runtime_.get_reactor(index).post(
          [completions = std::exchange(batch_.completions[index], {})]() mutable {
            for (Callback<>& on_durable : completions) on_durable();
          });
    }
    segment_pool_.release_segments_before(header_.first_segment_number);
    batch_.records.clear();
    if (batch_.records.capacity() > max_retained_buffer_bytes) batch_.records = {};

    submit_batch(sync_pacer_.record_sync(last_append_time_, std::exchange(batch_.record_count, 0)));
  }

  Runtime& runtime_;
  const SegmentDirectory directory_;
  Executor& executor_;
  SegmentPool segment_pool_;
  std::atomic<LogPosition> end_position_;  // Changed with `mutex_` held.
  std::atomic<LogPosition> durable_position_;
  std::atomic<MonotonicTime> last_append_time_;

  std::mutex mutex_;  // Guards the next four members.
  Batch open_batch_;
  std::vector<Retention> retentions_;  // By reactor index.
  bool is_batch_requested_ = false;
  bool is_writing_ = false;

  // Only jobs of `executor_` use the remaining members.
  Batch batch_;
  SyncPacer sync_pacer_;
  FrameHeader header_;
  FrameLocation location_;
  std::unique_ptr<File> file_;
  AlignedBytes frame_buffer_;
  bool is_awaiting_segment_ = false;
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
