#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "graph/bulk/row_pacer.h"
#include "graph/changes/commit_clock.h"
#include "graph/object_pool.h"
#include "graph/rate_meter.h"
#include "graph/reactor_context.h"
#include "graph/shard/intent_table.h"
#include "graph/shard/shard_state.h"
#include "graph/shard/stall_tracker.h"

namespace hivegraph::graph {

class Coordinator;

// The reply to a Begin request whose edges are proposed in several commands.
struct DividedReply {
  Outcomes outcomes;
  size_t missing_count = 0;
};

// Where the outcomes of one of those commands belong.
struct ReplyPart {
  std::shared_ptr<DividedReply> reply;  // Null if the request has only one command.
  size_t first_index = 0;
};

// The reply to a write, which waits for the outcomes of its intents.
struct PendingReply {
  kv::Responder responder;
  bool is_retry = false;
  size_t pending_count = 0;
  Outcomes outcomes;
  ReplyPart part;
};

// A prepare, commit or query in flight. It can outlive its coordinator.
struct StepRequest {
  std::weak_ptr<Coordinator> coordinator;
  WriteStep step{};
  absl::InlinedVector<IntentId, 2> intents;
};

// What the shard leaders of one reactor share.
struct LeaderContext {
  LeaderContext(ReactorContext& context, const ReactorMemory& reactor_memory)
      : common(context),
        memory(reactor_memory),
        stalls(context),
        commit_clock(context, memory.changes.recording_replica_count) {}

  ReactorContext& common;
  const ReactorMemory& memory;  // Of all replicas of the reactor.
  StallTracker stalls;
  CommitClock commit_clock;
  size_t expired_intent_count = 0;  // Of all replicas, at the last count.
  MonotonicTime next_intent_count_time;
  RateMeter fetch_rates;  // Of hot lists.
  RowPacer row_pacer;
  ObjectPool<StepRequest> step_requests;
  ObjectPool<PendingReply> replies;
  ByteBuffer request_buffer;
  ByteBuffer command_buffer;
  std::shared_ptr<size_t> queued_write_bytes = std::make_shared<size_t>();  // See WriteQueue.
};

}  // namespace hivegraph::graph
