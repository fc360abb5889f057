#include "kv/replica/read_pipeline.h"

#include "kv/replica/replica.h"
#include "slices/key_prefetcher.h"

namespace hivegraph::kv {
namespace {

constexpr Duration stalled_read_age = 50ms;
constexpr Duration stalled_read_interval = 10ms;

}  // namespace

ReadPipeline::ReadPipeline(StoreContext& context, Replica& replica)
    : context_(context),
      raft_(replica.get_raft()),
      machine_(replica.get_state_machine()),
      rows_(*replica.find_rows()),
      replica_(replica) {}

void ReadPipeline::start_round(raft::Index read_index) {
  // In such a group, each follower that answers becomes a witness for the ReadConfirmer.
  const bool has_witnesses = raft_.get_configuration().members.size() <= raft::typical_member_count;
  const uint64_t round =
      raft_.start_read_round(has_witnesses ? raft::ReadTargets::All : raft::ReadTargets::Fastest);
  batch_size_bytes_ += new_reads_.get_size_bytes();
  batches_.push_back({round, read_index, std::exchange(new_reads_, std::move(spare_queue_))});
}

bool ReadPipeline::has_executable_batch(raft::Index applied_index) const {
  return !batches_.empty() && batches_.front().round <= raft_.get_confirmed_read_round() &&
         batches_.front().read_index <= applied_index;
}

void ReadPipeline::execute_reads(raft::Index applied_index, NodeId follower) {
  const MonotonicTime now = context_.reactor.get_time();
  if (now >= next_repeat_time_) {
    next_repeat_time_ = now + stalled_read_interval;
    repeat_reads(stalled_reads_);
    is_woken_ = true;
  }
  if (std::exchange(is_woken_, false)) repeat_reads(blocked_reads_);

  for (; has_executable_batch(applied_index); batches_.pop_front()) {
    Batch& batch = batches_.front();
    execute_batch(batch, follower);
    batch_size_bytes_ -= batch.reads.get_size_bytes();
    batch.reads.clear();
    spare_queue_ = std::move(batch.reads);
  }
}

void ReadPipeline::execute_batch(const Batch& batch, NodeId follower) {
  batch.reads.visit_request_groups([&](std::span<ReceivedRequest> requests) {
    slices::KeyPrefetcher prefetcher;
    for (const ReceivedRequest& received : requests)
      prefetcher.add_key(rows_, received.request.key, /*is_read=*/true);
    prefetcher.start_pipeline();
    for (ReceivedRequest& received : requests) {
      prefetcher.advance_pipeline();
      received.request.responder.trace.end_stage(trace::Stage::Confirmation,
                                                 context_.reactor.get_time(), follower);
      execute_read(received);
    }
  });
}

bool ReadPipeline::execute_read(ReceivedRequest& received, raft::Index read_index) {
  received.request.read_index = read_index;
  received.request.deadline = received.deadline;
  received.request.count_cursor = &count_cursor_;
  rows_.take_miss();
  const Progress progress = machine_.execute_read(received.request);
  if (progress == Progress::Blocked) [[unlikely]] {
    received.request.responder.trace.end_stage(trace::Stage::Queue, context_.reactor.get_time());
    block_read(received);
  }
  count_cursor_.resume_key.clear();
  count_cursor_.row_count = 0;
  return progress == Progress::Done;
}

void ReadPipeline::block_read(const ReceivedRequest& received) {
  const MonotonicTime now = context_.reactor.get_time();
  const bool has_missed = rows_.take_miss();
  if (now >= received.deadline) return;  // The router has failed the request.
  BlockedReads& polled_reads =
      now - received.arrival_time < stalled_read_age ? blocked_reads_ : stalled_reads_;
  if ((has_missed ? loading_size_bytes_ : polled_reads.get_size_bytes()) >
      context_.get_request_limit_bytes()) {
    send_error(context_.endpoint, received.request.responder,
               absl::ResourceExhaustedError("the shard has too many blocked reads"));
    return;
  }
  if (has_missed) return wait_for_load(received);
  if (get_deadline() == MonotonicTime::max()) next_repeat_time_ = now + stalled_read_interval;
  polled_reads.push_request(received);
  polled_reads.read_indexes.push_back(received.request.read_index);
}

// Each read has a callback of its own, by which the store recognizes it when it misses again.
void ReadPipeline::wait_for_load(const ReceivedRequest& received) {
  RequestQueue copy;
  copy.push_request(received);
  loading_size_bytes_ += copy.get_size_bytes();
  auto retry = [this, copy = std::move(copy), read_index = received.request.read_index,
                cursor = std::move(count_cursor_)]() mutable {
    loading_size_bytes_ -= copy.get_size_bytes();
    count_cursor_ = std::move(cursor);
    copy.visit_requests([&](ReceivedRequest read) {
      read.request.responder.trace.end_stage(trace::Stage::Load, context_.reactor.get_time());
      if (!execute_read(read, read_index)) replica_.schedule_timer(get_deadline());
    });
  };
  rows_.wait_for_load(lifetime_.guard_callback(std::move(retry)));
}

void ReadPipeline::repeat_reads(BlockedReads& reads) {
  if (reads.empty()) return;
  const auto read_indexes = std::exchange(reads.read_indexes, {});
  size_t index = 0;
  reads.drain_requests([&](ReceivedRequest received) {
    received.request.responder.trace.end_stage(trace::Stage::Conflict, context_.reactor.get_time());
    execute_read(received, read_indexes[index++]);
  });
}

bool ReadPipeline::wake_reads() {
  is_woken_ = !blocked_reads_.empty();
  return is_woken_;
}

MonotonicTime ReadPipeline::get_deadline() const {
  return blocked_reads_.empty() && stalled_reads_.empty() ? MonotonicTime::max()
                                                          : next_repeat_time_;
}

}  // namespace hivegraph::kv
