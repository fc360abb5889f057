#include "kv/rebalancing/successor_warmer.h"

#include "slices/shard_rows.h"

namespace hivegraph::kv {
namespace {

// Covers the change of the voters, or the catch-up, that precedes the transfer.
constexpr Duration successor_timeout = 5s;

}  // namespace

SuccessorWarmer::SuccessorWarmer(Reactor& reactor, ReplicaSet& replicas)
    : reactor_(reactor),
      replicas_(replicas),
      expiry_timer_(reactor.create_timer([this] { release_expired_successors(); })) {}

bool SuccessorWarmer::answer_request(const WarmingRequest& request) {
  Replica* const replica = replicas_.find_replica(request.shard);
  // Waiting would not make such a replica a better leader.
  if (!replica || !replica->is_initialized() || replica->is_suspended() || replica->is_damaged()) {
    return true;
  }
  replica->set_successor(true);
  expiry_times_[request.shard] = reactor_.get_time() + successor_timeout;
  if (!expiry_timer_->is_scheduled()) expiry_timer_->schedule_after(successor_timeout);
  return replica->find_rows()->is_warm();
}

void SuccessorWarmer::release_expired_successors() {
  absl::erase_if(expiry_times_, [this](const auto& entry) {
    const auto& [shard, expiry_time] = entry;
    if (expiry_time > reactor_.get_time()) return false;
    if (Replica* replica = replicas_.find_replica(shard)) replica->set_successor(false);
    return true;
  });
  if (!expiry_times_.empty()) expiry_timer_->schedule_after(successor_timeout / 4);
}

}  // namespace hivegraph::kv
