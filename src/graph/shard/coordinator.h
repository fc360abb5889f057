#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>

#include "base/inlined_queue.h"
#include "graph/shard/condition_checker.h"
#include "graph/shard/deferred_begins.h"
#include "graph/shard/leader_context.h"
#include "graph/shard/shard_state.h"
#include "graph/shard/write_observer.h"
#include "graph/shard/write_queue.h"

namespace hivegraph::graph {

// The leader's side of the edge protocol: admits writes, drives every intent of the shard to its
// outcome without being asked, and replies. It exists while its replica serves.
//
// The Commit request of a single edge can end with the kv::Responder of its Begin, which is not
// logged. The reverse leader then reports an admitted commit to that router too, which saves half a
// round trip. The router takes the first of the two replies.
class Coordinator : public std::enable_shared_from_this<Coordinator> {
 public:
  Coordinator(ShardState& state, LeaderContext& context);

  // Takes over the intents of earlier leaders.
  void resume_intents();
  // Call it when serving stops. The routers resend the requests.
  void discard_replies();

  void receive_write(const kv::Request& request);

  WriteObserver& get_observer() { return observer_; }

  // Continues after a command with edges has applied. For Begin, `intents` has an element for each
  // Pending one of `outcomes`.
  void handle_applied(std::string_view command, const kv::Responder* responder,
                      const Outcomes& outcomes, const IntentList& intents);
  // Reports the outcome of `intent` to its client, if that is still waiting.
  void report_outcome(Intent& intent, Outcome outcome);

 private:
  using IntentSpan = std::span<Intent* const>;

  struct DirectReply {
    rpc::Address commit_sender;
    uint64_t commit_attempt_id;
    kv::Responder begin_responder;
  };

  // What remains of a Begin request between the attempts to observe it.
  struct BeginProgress {
    ReplyPart part;  // Of the remaining edges.
    size_t failed_attempt_count = 0;
  };

  // These observe `command` in place and propose it, or defer a copy until its rows have loaded.
  void propose_begin(std::span<char> command, const kv::Responder& responder,
                     BeginProgress progress);
  void propose_step(std::span<char> command, const kv::Responder* responder);
  // Proposes the first `edge_count` edges of `command`, and returns the command of the others.
  std::span<char> propose_begin_part(std::span<char> command, size_t edge_count,
                                     const kv::Responder& responder, ReplyPart& part);

  void finish_begin(std::string_view command, const kv::Responder* responder,
                    const Outcomes& outcomes, const IntentList& intents);
  void start_check(Intent& intent, std::string_view command);
  void finish_check(IntentId id, Outcome result);
  // Replies once the presence of each link has replaced its Expired outcome.
  void defer_expired_commit(std::string command, const kv::Responder& responder, Outcomes outcomes);

  void record_direct_reply(const kv::Request& request);
  void send_direct_reply(const kv::Responder& commit_responder, const Outcomes& outcomes);
  const kv::Responder* find_direct_responder(const Intent& intent) const;

  // For the Begin of one edge that has an intent. Answers Busy if its sender must retry instead.
  void queue_write(std::string_view command, const kv::Responder& responder);
  void release_writes(const Intent& intent, Outcome outcome);
  void propose_released_writes();

  bool refuse_if_memory_is_full(const kv::Request& request);
  // Returns true. A bulk write is delayed instead of failing with `error`.
  bool refuse_for_memory(const kv::Request& request, const absl::Status& error);
  void send_stalled_reply(const kv::Request& request);
  bool refuse_if_stalled(const kv::Request& request);
  std::optional<Duration> find_stall_duration(const WriteHeader& header, EdgeRecord record) const;
  void send_reply(const kv::Responder& responder, bool is_retry, const Outcomes& outcomes,
                  const ReplyPart& part = {});

  // `intents` must be of one command.
  std::string_view encode_step(WriteStep step, IntentSpan intents);
  void send_step(WriteStep step, IntentSpan intents);
  void send_step_request(WriteStep step, IntentSpan intents, Duration timeout);
  void resend_idle_intents();
  void detect_stalls();
  void handle_step_reply(const StepRequest& request, std::string_view outcomes);
  void handle_step_failure(const StepRequest& request);

  void confirm_intents(IntentSpan intents);
  void confirm_earlier_removals(const PrepareCommand& prepare);
  void record_commit(Intent& intent);
  void propose_outcome(Intent& intent, WriteStep step);
  void propose_local_outcome(Intent& intent, WriteStep step);
  void finalize_unchanged_write(Intent& intent, WriteStep answered_step);
  void finalize_lost_write(Intent& intent);
  void confirm_if_prepared(Intent& intent, bool requires_proof);
  void propose_confirmations();

  void schedule_retry();
  void schedule_retry_timer();
  void retry_intents();
  void schedule_expiry();
  void expire_outcomes();

  ShardState& state_;
  LeaderContext& context_;
  ByteBuffer confirmations_;  // A ConfirmIntents command that waits for the next entry, or empty.
  MonotonicTime confirmation_deadline_;
  MonotonicTime stall_check_time_ = MonotonicTime::max();
  bool has_intents_to_retry_ = false;
  bool is_retry_scheduled_ = false;
  bool is_expiry_scheduled_ = false;
  WriteObserver observer_;
  std::vector<ReplyPart> reply_parts_;  // Of the proposed partial commands, in their order.
  DeferredBegins deferred_begins_;
  WriteQueue queued_writes_;
  WriteQueue::Writes released_writes_;
  InlinedQueue<DirectReply, 2> direct_replies_;  // Of proposed commits, in their order.
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> expiry_timer_;
  std::unique_ptr<ConditionChecker> checker_;  // Null before the first check.
};

}  // namespace hivegraph::graph
