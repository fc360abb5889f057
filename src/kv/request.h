#pragma once

#include <cstdint>
#include <string_view>

#include "base/types.h"
#include "raft/types.h"
#include "rpc/endpoint.h"
#include "storage/rows.h"
#include "trace/trace.h"

namespace hivegraph::kv {

enum class RequestKind : uint8_t {
  Read,   // Reaches StateMachine::execute_read after leadership has been confirmed.
  Write,  // Reaches StateMachine::receive_write at once.
  Admin,  // Handled by this layer; see shard_admin.h.
};

enum class Priority : uint8_t {
  Critical,     // Completes work already admitted. Never refused for load.
  Interactive,  // Refused with ResourceExhausted when the shard's queues are full.
  Bulk,         // Delayed while the shard's queues are long, and refused only at its deadline.
};

// Identifies the sender of a request. Copyable, and free to drop when the leader stops serving.
struct Responder {
  rpc::Address address;
  uint64_t attempt_id = 0;
  trace::Trace trace;  // From the request's arrival at this reactor. The reply carries it.
};

// A request as a shard's leader receives it. The views are valid during the call that passes it.
struct Request {
  std::string_view key;  // Within the shard's range.
  std::string_view payload;
  Responder responder;
  Priority priority = Priority::Interactive;
  // An earlier attempt has an unknown outcome. That attempt can also arrive after this one.
  bool is_retry = false;
  // For a read: the commit index at some time after the read arrived. It can exceed the applied
  // index.
  raft::Index read_index = 0;
  MonotonicTime deadline = MonotonicTime::max();  // For a read.
  // For a read, or null. It starts empty, and keeps its value while the read waits for loads.
  storage::CountCursor* count_cursor = nullptr;
};

}  // namespace hivegraph::kv
