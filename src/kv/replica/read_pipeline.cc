#include "kv/replica/read_pipeline.h"

namespace hivegraph::kv {
namespace {

constexpr Duration stalled_read_age = 50ms;
constexpr Duration stalled_read_interval = 10ms;

}  // namespace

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
    repeat_reads(stalled_reads_, trace::Stage::Conflict);
    is_woken_ = true;
  }
  if (std::exchange(is_woken_, false)) repeat_reads(blocked_reads_, trace::Stage::Conflict);

  for (; has_executable_batch(applied_index); batches_.pop_front()) {
    Batch& batch = batches_.front();
    execute_batch(batch, follower);
    batch_size_bytes_ -= batch.reads.get_size_bytes();
    batch.reads.clear();
    spare_queue_ = std::move(batch.reads);
  }
}

void ReadPipeline::execute_batch(const Batch& batch, NodeId follower) {
  batch.reads.visit_request_groups([&](std::span<ReceivedRequest> requests, auto keys) {
    context_.cache.prefetch(keys);
    for (ReceivedRequest& received : requests) {
      received.request.responder.trace.end_stage(trace::Stage::Confirmation,
                                                 context_.reactor.get_time(), follower);
      execute_read(received);
    }
  });
}

bool ReadPipeline::execute_read(ReceivedRequest& received, raft::Index read_index) {
  received.request.read_index = read_index;
  received.request.deadline = received.deadline;
  context_.load_waiters.take_last_load();
  if (machine_.execute_read(received.request) == Progress::Done) [[likely]]
    return true;
  received.request.responder.trace.end_stage(trace::Stage::Queue, context_.reactor.get_time());
  block_read(received);
  return false;
}

void ReadPipeline::block_read(const ReceivedRequest& received) {
  const MonotonicTime now = context_.reactor.get_time();
  if (now >= received.deadline) return;  // The router has failed the request.
  const LoadId load = context_.load_waiters.take_last_load();
  BlockedReads& polled_reads =
      now - received.arrival_time < stalled_read_age ? blocked_reads_ : stalled_reads_;
  if ((load != no_load ? loading_size_bytes_ : polled_reads.get_size_bytes()) >
      context_.get_request_limit_bytes()) {
    send_error(context_.endpoint, received.request.responder,
               absl::ResourceExhaustedError("the shard has too many blocked reads"));
    return;
  }
  const auto add_to = [&](BlockedReads& reads) {
    const size_t previous_size_bytes = reads.get_size_bytes();
    reads.push_request(received);
    reads.read_indexes.push_back(received.request.read_index);
    return reads.get_size_bytes() - previous_size_bytes;
  };
  if (load != no_load) {
    loading_size_bytes_ += add_to(loading_reads_[load]);
    return;
  }
  if (get_deadline() == MonotonicTime::max()) next_repeat_time_ = now + stalled_read_interval;
  add_to(polled_reads);
}

bool ReadPipeline::resume_reads(LoadId load) {
  auto reads = loading_reads_.extract(load);
  if (reads.empty()) return false;
  loading_size_bytes_ -= reads.mapped().get_size_bytes();
  repeat_reads(reads.mapped(), trace::Stage::Load);
  return true;
}

void ReadPipeline::repeat_reads(BlockedReads& reads, trace::Stage stage) {
  if (reads.empty()) return;
  const auto read_indexes = std::exchange(reads.read_indexes, {});
  size_t index = 0;
  reads.drain_requests([&](ReceivedRequest received) {
    received.request.responder.trace.end_stage(stage, context_.reactor.get_time());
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
