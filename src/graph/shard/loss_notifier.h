#pragma once

#include <memory>
#include <string>

#include "graph/reactor_context.h"
#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

// Reports a serving shard's loss to the other shards, so that they store tombstones too.
//
// It visits them in cyclic key order, up to the next shard with a local loss. That shard's
// notifier continues, so the message count is linear even if every shard has lost writes.
class LossNotifier : public std::enable_shared_from_this<LossNotifier> {
 public:
  // The loss with `loss_id` is recorded or proposed. This object must be owned by a shared_ptr.
  LossNotifier(const ShardState& state, ReactorContext& context, uint64_t loss_id);

 private:
  void send_notice();
  void handle_reply(const absl::StatusOr<std::string_view>& reply);

  const ShardState& state_;
  ReactorContext& context_;
  uint64_t loss_id_;
  std::string next_key_;
  bool is_recorded_ = false;
  bool has_wrapped_ = false;
  bool has_empty_reply_ = false;  // From the shard of `next_key_`.
  std::unique_ptr<Timer> timer_;
};

}  // namespace hivegraph::graph
