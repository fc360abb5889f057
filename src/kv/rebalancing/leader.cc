#include "kv/rebalancing/leader.h"

#include "base/containers.h"
#include "base/logging.h"
#include "kv/rebalancing/shard_merge.h"
#include "kv/rebalancing/shard_move.h"
#include "kv/replica/forced_recovery.h"
#include "raft/quorum.h"

namespace hivegraph::kv {
namespace {

constexpr Duration stall_timeout = 1s;
constexpr Duration frozen_redirect_interval = 250ms;

}  // namespace

Leader::Leader(StoreContext& context, ReplicaHost& host, Replica& replica)
    : context_(context),
      host_(host),
      replica_(replica),
      term_(replica.get_raft().get_hard_state().term),
      operations_(context, replica, [this] { update_serving(); }),
      split_controller_(operations_),
      admin_handler_(operations_, split_controller_) {}

void Leader::receive_request(const ReceivedRequest& received) {
  if (received.kind == RequestKind::Admin) [[unlikely]] {
    replica_.schedule_processing();
    admin_handler_.receive_request(received.request);
    update_serving();
  } else if (server_) [[likely]] {
    record_request(received);
    server_->receive_request(received);
  } else if (paused_requests_.get_size_bytes() < context_.get_request_limit_bytes()) {
    paused_requests_.push_request(received);
  } else {
    context_.send_redirect(received.request.responder, received.request.key);
  }
}

bool Leader::execute_confirmed_read(ReceivedRequest& received) {
  if (!server_ || !replica_.get_descriptor().range.contains(received.request.key) ||
      !server_->execute_confirmed_read(received)) {
    return false;
  }
  record_request(received);
  return true;
}

void Leader::record_request(const ReceivedRequest& received) {
  if (split_controller_.record_request(received.request.key)) replica_.schedule_processing();
}

void Leader::update_serving() {
  const bool should_serve = !operations_.is_serving_paused() &&
                            replica_.get_state().merge_phase != MergePhase::Frozen &&
                            !replica_.get_raft().is_transferring_leadership();
  if (!should_serve) stop_serving();
  // A new server would not know the unapplied proposals, which its observations must allow for.
  if (!should_serve || server_ || replica_.get_applied_index() < last_served_index_) return;

  stall_time_ = next_redirect_time_ = MonotonicTime::max();
  server_.emplace(context_, replica_);
  replica_.get_state_machine().start_serving();
  paused_requests_.drain_requests([this](const ReceivedRequest& received) {
    if (received.deadline < context_.reactor.get_time()) return;
    if (replica_.get_descriptor().range.contains(received.request.key)) {
      receive_request(received);
    } else {
      context_.send_redirect(received.request.responder, received.request.key);
    }
  });
}

// A node has one replica of a key, so a group whose quorum follows this leader cannot serve. Any
// other group can be the current one, and this one consist of restored former members.
bool Leader::has_quorum_of(const raft::Configuration& other) {
  const std::vector<NodeId> lagging_nodes = operations_.list_lagging_nodes();
  return raft::has_quorum(other, [&](size_t index) {
    const NodeId node = other.members[index].peer.node;
    return replica_.get_descriptor().configuration.find_member(node) != nullptr &&
           !contains(lagging_nodes, node);
  });
}

void Leader::supersede_conflicting_routes() {
  if (operations_.is_busy() || replica_.get_state().merge_phase != MergePhase::None) return;
  const ShardDescriptor& local = replica_.get_descriptor();
  uint64_t max_epoch = 0;
  for (const SharedRoute& route :
       context_.router.get_routes().list_overlapping_routes(local.range)) {
    if (!route || route->descriptor == local || Route{local}.is_newer_than(*route)) continue;
    if (!has_quorum_of(route->descriptor.configuration)) return;
    max_epoch = std::max(max_epoch, route->descriptor.epoch);
  }
  // A forced recovery supersedes this shard even if it has a majority.
  if (max_epoch == 0 || max_epoch >= local.epoch + (recovery_epoch_increment / 2)) return;
  operations_.start_operation(raise_epoch(max_epoch + 1));
}

Task<absl::Status> Leader::raise_epoch(uint64_t epoch) {
  // A deposed leader can have seen a route of its successor.
  CO_RETURN_IF_ERROR(co_await admin_handler_.confirm_leadership());
  log_warning("shard {}: raising its epoch to {}, above a route of another history",
              replica_.get_name().shard, epoch);
  co_await operations_.commit_control({.kind = ControlKind::AssignEpoch, .assigned_epoch = epoch});
  co_return absl::OkStatus();
}

void Leader::restart_serving() {
  stop_serving();
  replica_.schedule_processing();
}

void Leader::stop_serving() {
  if (!server_) return;
  replica_.get_state_machine().stop_serving();
  server_->announce_stop();
  server_.reset();
  last_served_index_ = replica_.get_raft().get_last_index();
}

void Leader::process_events() {
  operations_.resume_waiters();
  split_controller_.update_load();
  start_due_operation();
  update_serving();
  server_ ? server_->process_requests() : monitor_pause();
}

// If this node misses a merge's commit, the merged shard serves elsewhere while this leader stays
// frozen. The redirects make the routers look for it.
void Leader::monitor_pause() {
  const MonotonicTime now = context_.reactor.get_time();
  stall_time_ = std::min(stall_time_, now + stall_timeout);
  if (now >= next_redirect_time_) {
    next_redirect_time_ = MonotonicTime::max();
    redirect_paused_requests();
  }
  if (replica_.get_state().merge_phase == MergePhase::Frozen) {
    next_redirect_time_ = std::min(next_redirect_time_, now + frozen_redirect_interval);
  }
}

bool Leader::is_stalled() const { return context_.reactor.get_time() >= stall_time_; }

void Leader::start_due_operation() {
  if (host_.is_draining()) return hand_over_leadership(operations_);
  if (operations_.is_busy()) return;
  switch (replica_.get_state().merge_phase) {
    case MergePhase::Preparing:
    case MergePhase::Aborting:
      return operations_.start_operation(abort_merge(operations_));
    case MergePhase::Frozen:
      return;
    case MergePhase::None:
      if (has_learner(replica_.get_raft().get_configuration())) {
        return operations_.start_operation(remove_learners(operations_, {}));
      }
      return split_controller_.start_due_operation();
  }
}

MonotonicTime Leader::get_deadline() const {
  return std::min(operations_.get_deadline(),
                  server_ ? server_->get_deadline() : next_redirect_time_);
}

void Leader::resign() {
  stop_serving();
  admin_handler_.redirect_requests();
  redirect_paused_requests();
}

void Leader::redirect_paused_requests() {
  paused_requests_.drain_requests([this](const ReceivedRequest& received) {
    context_.send_redirect(received.request.responder, received.request.key);
  });
}

}  // namespace hivegraph::kv
