#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <string>
#include <variant>

#include "graph/object_pool.h"
#include "graph/reactor_context.h"
#include "graph/write_messages.h"
#include "kv/write_options.h"

namespace hivegraph::graph {

// Sends writes to the shards of their index entries, in rounds, until each edge has an outcome.
//
// An edge that a shard could not take is sent again in the next round. While an earlier attempt has
// an unknown outcome, rounds keep its request ID and expiry, so no write applies twice. The write
// then fails only after that expiry, so the attempt cannot apply after the caller's next write.
class EdgeWriter {
 public:
  // Receives whether the edge changed, or how many edges changed.
  using Completion = std::variant<ResultCallback<bool>, ResultCallback<uint64_t>>;

  explicit EdgeWriter(ReactorContext& context);

  // `header` gives the type and the flags. The ordinals of `records` must be their indexes,
  // and their edges distinct.
  void write_edges(const WriteHeader& header, std::span<const EdgeRecord> records,
                   std::string_view properties, kv::Priority priority,
                   const kv::WriteOptions& write_options, Completion on_done);

 private:
  using Records = absl::InlinedVector<EdgeRecord, 1>;

  // What the replies of one round have shown about the edges that remain.
  struct Round {
    size_t pending_request_count = 0;
    bool is_uncertain = false;  // An attempt for one of them has an unknown outcome.
    bool has_expired = false;
    bool has_busy_edge = false;
    bool has_progress = false;  // Another edge has reached its outcome.
    Duration max_backoff{};
    absl::Status error;
  };

  struct Operation {
    WriteHeader header;
    absl::InlinedVector<char, 1 + kv::max_origin_size_bytes> origin;  // After its size, or empty.
    std::string properties;
    kv::WriteDeadline deadline;
    kv::RequestOptions options;
    MonotonicTime start_time;
    Duration lifetime{};  // Of each request ID.
    Completion on_done;
    const void* callback_object = nullptr;  // See kv::WriteOptions.
    bool was_uncertain = false;             // Round::is_uncertain of the previous round.
    Round round;
    Records remaining;
    uint64_t changed_count = 0;
    std::unique_ptr<Timer> retry_timer;
  };

  struct Request {
    Operation* operation = nullptr;
    Records records;
  };

  void assign_request_id(Operation& operation);
  void start_round(Operation& operation, std::span<const EdgeRecord> records);
  void send_request(Operation& operation, std::span<const EdgeRecord> records);
  static void record_reply(const Request& request, const absl::StatusOr<std::string_view>& reply);
  void finish_round(Operation& operation);
  void retry_remaining(Operation& operation);
  void fail_operation(Operation& operation, const absl::Status& error);

  ReactorContext& context_;
  uint64_t sender_;
  uint64_t next_sequence_ = 0;
  ObjectPool<Operation> operations_;
  ObjectPool<Request> requests_;
  ByteBuffer buffer_;
};

}  // namespace hivegraph::graph
