#pragma once

#include <deque>
#include <vector>

#include "base/lifetime.h"
#include "kv/replica/request_queue.h"
#include "kv/replica/store_context.h"
#include "slices/shard_rows.h"

namespace hivegraph::kv {

class Replica;

// A serving leader's linearizable reads. Those of one reactor iteration that the ReadConfirmer
// cannot confirm share a ReadIndex round.
class ReadPipeline {
 public:
  ReadPipeline(StoreContext& context, Replica& replica);

  void add_read(const ReceivedRequest& received) { new_reads_.push_request(received); }
  size_t get_size_bytes() const {
    return new_reads_.get_size_bytes() + batch_size_bytes_ + blocked_reads_.get_size_bytes() +
           loading_size_bytes_;
  }

  bool has_new_reads() const { return !new_reads_.empty(); }
  // Starts a round for the new reads. They execute once `read_index` is applied.
  void start_round(raft::Index read_index);
  bool has_executable_batch(raft::Index applied_index) const;
  // `follower` has sent the latest response, which the traces of confirmed reads name.
  void execute_reads(raft::Index applied_index, NodeId follower);
  // For a confirmed read. Returns false if it is queued as blocked.
  bool execute_read(ReceivedRequest& received) {
    return execute_read(received, raft_.get_commit_index());
  }

  // Returns whether execute_reads() has blocked reads to repeat. Those that await a load repeat by
  // themselves.
  bool wake_reads();
  // When execute_reads() must run even if nothing else happens.
  MonotonicTime get_deadline() const;

 private:
  struct Batch {
    uint64_t round;
    raft::Index read_index;
    RequestQueue reads;
  };
  // Blocked reads keep their read index, which bounds the writes that they can wait for.
  struct BlockedReads : RequestQueue {
    absl::InlinedVector<raft::Index, 2> read_indexes;
  };

  void execute_batch(const Batch& batch, NodeId follower);
  bool execute_read(ReceivedRequest& received, raft::Index read_index);
  void block_read(const ReceivedRequest& received);
  void wait_for_load(const ReceivedRequest& received);
  void repeat_reads(BlockedReads& reads);

  StoreContext& context_;
  raft::Raft& raft_;
  StateMachine& machine_;
  slices::ShardRows& rows_;
  Replica& replica_;
  storage::CountCursor count_cursor_;  // Of the executing read, and otherwise empty.

  RequestQueue new_reads_;
  std::deque<Batch> batches_;
  size_t batch_size_bytes_ = 0;
  RequestQueue spare_queue_;  // Keeps an executed batch's buffer for reuse.

  size_t loading_size_bytes_ = 0;  // Of the reads that await a load.
  BlockedReads blocked_reads_;     // Repeated whenever they are woken.
  BlockedReads stalled_reads_;     // Blocked for long, and repeated only periodically.
  bool is_woken_ = false;
  MonotonicTime next_repeat_time_;
  Lifetime lifetime_;
};

}  // namespace hivegraph::kv
