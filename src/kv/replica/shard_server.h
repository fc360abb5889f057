#pragma once

#include <deque>
#include <vector>

#include "base/inlined_queue.h"
#include "base/lifetime.h"
#include "kv/replica/deferred_writes.h"
#include "kv/replica/read_pipeline.h"
#include "trace/quorum_tracer.h"

namespace hivegraph::kv {

class Replica;

// The request path of a leader. It exists exactly while the replica serves (see StateMachine).
class ShardServer {
 public:
  ShardServer(StoreContext& context, Replica& replica);
  ~ShardServer() { context_.unapplied_proposal_count -= proposals_.size(); }

  void receive_request(const ReceivedRequest& received);
  // See Leader::execute_confirmed_read().
  bool execute_confirmed_read(ReceivedRequest& received);

  // Executes the reads that are ready, then starts this iteration's entry and read round.
  void process_requests();
  // Whether process_requests() has work although nothing else has happened.
  bool has_ready_work() const;
  MonotonicTime get_deadline() const;

  // Tells the routers to resend their requests. The caller then destroys this object.
  void announce_stop();

  // See Shard.
  ProposalNumber propose_command(std::string_view command, const Responder* responder);
  bool has_applied(ProposalNumber proposal) const {
    return static_cast<uint64_t>(proposal) <= applied_command_count_;
  }
  void defer_write(size_t size_bytes, Callback<> retry);
  // Makes the commands that have been proposed an entry now.
  void propose_entry();
  // Whether the new commands become an entry only after the previous one has committed.
  bool is_awaiting_commit() const;
  void prefetch_command_buffer() const {
    const size_t free_bytes = new_commands_.capacity() - new_commands_.size();
    prefetch_bytes(new_commands_.view().end(), std::min(free_bytes, 2 * cache_line_size_bytes));
  }
  void prefetch_responders() const {
    if (proposals_.empty()) return;
    const Responders& responders = proposals_.front().responders;
    prefetch_bytes(responders.data(), std::min<size_t>(responders.size(), 4) * sizeof(Responder));
  }
  // Returns the responders of the entry's commands, with attempt ID zero for those that have none.
  // Empty if this object did not propose the entry.
  std::span<const Responder> get_responders(raft::Index index) const;
  void on_entry_applied(raft::Index index);
  // Extend the traces of writes: those of the entries after `old_commit_index` that are committed,
  // and those of the entry `index` before it applies.
  void trace_commits(raft::Index old_commit_index, const trace::QuorumTracer& quorum);
  void trace_apply(raft::Index index);

  // These two return whether process_requests() has requests to repeat.
  bool wake_reads() { return reads_.wake_reads(); }
  bool wake_requests();
  const Lifetime& get_lifetime() const { return lifetime_; }

 private:
  // Not inline, because their traces would double the state that each event of a leader loads.
  using Responders = std::vector<Responder>;

  struct Proposal {
    raft::Index index;
    size_t size_bytes;
    size_t interactive_size_bytes;
    ClusterTime expiry;  // The earliest of its commands.
    Responders responders;
  };
  struct BulkWrite {
    MonotonicTime refusal_time;
    RequestQueue request;
  };

  // Counts what `write` proposes or defers as interactive.
  void run_interactive_write(absl::FunctionRef<void()> write);
  void refuse_request(const ReceivedRequest& received);
  bool can_admit_bulk_write() const;
  void admit_bulk_writes();
  MonotonicTime get_proposal_time() const;  // When `new_commands_` become an entry.
  raft::Index get_read_index() const;

  StoreContext& context_;
  Replica& replica_;
  const size_t queue_limit_bytes_;
  ClusterTime min_expiry_ = ClusterTime::max();  // Of `proposals_`, or earlier.
  ReadPipeline reads_;

  ByteBuffer new_commands_;
  Responders new_responders_;
  ClusterTime new_expiry_ = ClusterTime::max();
  InlinedQueue<Proposal, 2> proposals_;
  MonotonicTime last_proposal_time_;
  size_t unapplied_size_bytes_ = 0;  // Of `proposals_` and `new_commands_`.
  // The part of that and of `deferred_writes_` which is for interactive requests. Only it counts
  // toward refusing them, because the critical steps of bulk writes from many shards can exceed the
  // limit by themselves.
  size_t interactive_size_bytes_ = 0;
  size_t new_interactive_size_bytes_ = 0;
  bool is_write_interactive_ = false;  // During run_interactive_write().

  uint64_t proposed_command_count_ = 0;
  uint64_t applied_command_count_ = 0;
  DeferredWrites deferred_writes_;

  std::deque<BulkWrite> bulk_writes_;
  size_t bulk_size_bytes_ = 0;

  Lifetime lifetime_;
};

}  // namespace hivegraph::kv
