#include "kv/replica/shard_server.h"

#include "base/codec.h"
#include "kv/replica/replica.h"
#include "runtime/interactive_load.h"

namespace hivegraph::kv {
namespace {

constexpr size_t max_entry_size_bytes = 256 * kibibyte;
// An entry costs its replicas as much as an edge write, so a busy shard spaces its small
// entries. See journal/reactor-stalls.md.
constexpr Duration min_entry_interval = 700us;
constexpr size_t max_paced_entry_size_bytes = 2 * kibibyte;
// With more unapplied entries on its reactor, a shard collects small entries until its previous one
// has committed. Entries then grow with the load instead of multiplying.
constexpr size_t max_eager_proposal_count = 64;
// Bulk writes keep the log this short, so that interactive writes do not queue behind them.
constexpr size_t bulk_window_bytes = 64 * kibibyte;
// A deferred write also holds its responder and its callbacks.
constexpr size_t deferred_write_overhead_bytes = 256;
// A delayed bulk write is refused early enough for the refusal to arrive before its deadline.
constexpr Duration bulk_refusal_margin = 1s;

void count_request(const ReceivedRequest& received) {
  routed_interactive_request_count += received.request.priority == Priority::Interactive ? 1 : 0;
}

void visit_traces(std::span<Responder> responders, const auto& visit) {
  for (Responder& responder : responders) {
    if (responder.attempt_id != 0) visit(responder.trace);
  }
}

void end_stage(std::span<Responder> responders, trace::Stage stage, MonotonicTime now) {
  visit_traces(responders, [&](trace::Trace& trace) { trace.end_stage(stage, now); });
}

}  // namespace

ShardServer::ShardServer(StoreContext& context, Replica& replica)
    : context_(context),
      replica_(replica),
      queue_limit_bytes_(context.get_request_limit_bytes()),
      reads_(context, replica) {}

void ShardServer::receive_request(const ReceivedRequest& received) {
  const bool is_read = received.kind == RequestKind::Read;
  const Priority priority = received.request.priority;
  count_request(received);
  if (is_read || priority == Priority::Bulk) replica_.schedule_processing();
  if (!is_read && priority == Priority::Bulk && !(bulk_writes_.empty() && can_admit_bulk_write())) {
    if (bulk_size_bytes_ > 2 * queue_limit_bytes_) return refuse_request(received);
    BulkWrite& write = bulk_writes_.emplace_back(received.deadline - bulk_refusal_margin);
    write.request.push_request(received);
    bulk_size_bytes_ += write.request.get_size_bytes();
  } else if (priority != Priority::Critical &&
             (is_read ? reads_.get_size_bytes() : interactive_size_bytes_) > queue_limit_bytes_) {
    refuse_request(received);
  } else if (is_read) {
    reads_.add_read(received);
  } else if (priority == Priority::Interactive) {
    run_interactive_write([&] { replica_.get_state_machine().receive_write(received.request); });
  } else {
    replica_.get_state_machine().receive_write(received.request);
  }
}

void ShardServer::run_interactive_write(absl::FunctionRef<void()> write) {
  const size_t old_size_bytes = unapplied_size_bytes_;
  is_write_interactive_ = true;
  write();
  is_write_interactive_ = false;
  interactive_size_bytes_ += unapplied_size_bytes_ - old_size_bytes;
  new_interactive_size_bytes_ += unapplied_size_bytes_ - old_size_bytes;
}

bool ShardServer::execute_confirmed_read(ReceivedRequest& received) {
  if (get_read_index() > replica_.get_applied_index()) return false;
  count_request(received);
  if (!reads_.execute_read(received)) replica_.schedule_timer(reads_.get_deadline());
  return true;
}

bool ShardServer::wake_requests() {
  const bool has_writes = deferred_writes_.wake_writes();
  return reads_.wake_reads() || has_writes;
}

void ShardServer::defer_write(size_t size_bytes, Callback<> retry) {
  size_bytes += deferred_write_overhead_bytes;
  if (is_write_interactive_) {
    interactive_size_bytes_ += size_bytes;
    retry = [this, size_bytes, write = std::move(retry)]() mutable {
      interactive_size_bytes_ -= size_bytes;
      run_interactive_write([&] { write(); });
    };
  }
  deferred_writes_.add_write(*replica_.find_rows(), size_bytes, std::move(retry));
}

void ShardServer::refuse_request(const ReceivedRequest& received) {
  ++context_.statistics.refused_request_count;
  send_error(
      context_.endpoint, received.request.responder,
      absl::ResourceExhaustedError(fmt::format("shard {} has a full queue", received.shard)));
}

bool ShardServer::can_admit_bulk_write() const {
  return unapplied_size_bytes_ + deferred_writes_.get_size_bytes() < bulk_window_bytes;
}

void ShardServer::admit_bulk_writes() {
  for (; !bulk_writes_.empty(); bulk_writes_.pop_front()) {
    const BulkWrite& write = bulk_writes_.front();
    const bool is_late = context_.reactor.get_time() >= write.refusal_time;
    if (!is_late && !can_admit_bulk_write()) return;
    bulk_size_bytes_ -= write.request.get_size_bytes();
    write.request.visit_requests([&](const ReceivedRequest& received) {
      if (is_late) return refuse_request(received);
      replica_.get_state_machine().receive_write(received.request);
    });
  }
}

void ShardServer::process_requests() {
  reads_.execute_reads(replica_.get_applied_index(), replica_.get_quorum_tracer().get_node());
  deferred_writes_.retry_woken_writes();
  admit_bulk_writes();
  if (context_.reactor.get_time() >= get_proposal_time()) propose_entry();
  if (reads_.has_new_reads()) reads_.start_round(get_read_index());
}

// No client can have observed a command that the leader has not applied, so a read does not wait
// for committed writes that have yet to apply. But a write that was stamped in time can apply after
// its expiry. A client that reads from then on takes the answer as final, so the read must include
// it.
raft::Index ShardServer::get_read_index() const {
  raft::Index read_index = replica_.get_applied_index();
  if (min_expiry_ == ClusterTime::max()) return read_index;
  const ClusterTime now = context_.endpoint.get_cluster_time();
  for (size_t index = 0; min_expiry_ <= now && index < proposals_.size(); ++index) {
    if (proposals_[index].expiry <= now) read_index = std::max(read_index, proposals_[index].index);
  }
  return read_index;
}

bool ShardServer::has_ready_work() const {
  return reads_.has_executable_batch(replica_.get_applied_index());
}

bool ShardServer::is_awaiting_commit() const {
  const raft::Raft& raft = replica_.get_raft();
  return context_.unapplied_proposal_count > max_eager_proposal_count &&
         new_commands_.size() < max_paced_entry_size_bytes &&
         raft.get_commit_index() < raft.get_last_index();
}

MonotonicTime ShardServer::get_proposal_time() const {
  if (new_commands_.empty() || is_awaiting_commit()) return MonotonicTime::max();
  const bool is_paced = proposals_.size() > 1 && new_commands_.size() < max_paced_entry_size_bytes;
  return is_paced ? last_proposal_time_ + min_entry_interval : last_proposal_time_;
}

MonotonicTime ShardServer::get_deadline() const {
  return std::min(
      {reads_.get_deadline(), get_proposal_time(),
       bulk_writes_.empty() ? MonotonicTime::max() : bulk_writes_.front().refusal_time});
}

void ShardServer::announce_stop() {
  for (const rpc::Address& sender : context_.senders.list_senders(context_.reactor.get_time())) {
    context_.endpoint.send_message(sender, message_types::serving_stopped,
                                   encode(replica_.get_name().shard));
  }
}

ProposalNumber ShardServer::propose_command(std::string_view command, const Responder* responder) {
  if (new_commands_.size() + command.size() > max_entry_size_bytes) propose_entry();
  new_commands_.append_string(command);
  // Doubling the capacity would copy each trace of a busy shard several times.
  if (new_responders_.size() == new_responders_.capacity())
    new_responders_.reserve(std::max<size_t>(4 * new_responders_.size(), 2));
  responder ? new_responders_.emplace_back(*responder) : new_responders_.emplace_back();
  const ClusterTime expiry = replica_.get_state_machine().get_expiry(command);
  if (expiry < new_expiry_ && expiry >= context_.endpoint.get_cluster_time()) new_expiry_ = expiry;
  unapplied_size_bytes_ += sizeof(uint32_t) + command.size();
  return ProposalNumber{++proposed_command_count_};
}

void ShardServer::propose_entry() {
  if (new_commands_.empty()) return;
  last_proposal_time_ = context_.reactor.get_time();
  end_stage(new_responders_, trace::Stage::Queue, last_proposal_time_);
  min_expiry_ = std::min(min_expiry_, new_expiry_);
  ++context_.unapplied_proposal_count;
  proposals_.push_back({replica_.propose_entry(PayloadKind::Commands, new_commands_.view()),
                        new_commands_.size(), std::exchange(new_interactive_size_bytes_, 0),
                        std::exchange(new_expiry_, ClusterTime::max()),
                        std::move(new_responders_)});
  new_responders_.clear();
  new_commands_.clear();
  if (new_commands_.capacity() > bulk_window_bytes / 4) new_commands_ = {};
}

std::span<const Responder> ShardServer::get_responders(raft::Index index) const {
  if (proposals_.empty() || proposals_.front().index != index) return {};
  return proposals_.front().responders;
}

void ShardServer::trace_commits(raft::Index old_commit_index, const trace::QuorumTracer& quorum) {
  const MonotonicTime now = context_.reactor.get_time();
  const raft::Index commit_index = replica_.get_raft().get_commit_index();
  // From the newest, because a blocked shard can have many committed proposals.
  for (size_t count = proposals_.size();
       count > 0 && proposals_[count - 1].index > old_commit_index; --count) {
    if (proposals_[count - 1].index > commit_index) continue;
    visit_traces(proposals_[count - 1].responders,
                 [&](trace::Trace& trace) { quorum.end_commit(trace, now); });
  }
}

void ShardServer::trace_apply(raft::Index index) {
  if (proposals_.empty() || proposals_.front().index != index) return;
  end_stage(proposals_.front().responders, trace::Stage::Apply, context_.reactor.get_time());
}

void ShardServer::on_entry_applied(raft::Index index) {
  wake_requests();
  if (proposals_.empty() || proposals_.front().index != index) return;
  applied_command_count_ += proposals_.front().responders.size();
  unapplied_size_bytes_ -= proposals_.front().size_bytes;
  interactive_size_bytes_ -= proposals_.front().interactive_size_bytes;
  proposals_.pop_front();
  --context_.unapplied_proposal_count;
  if (proposals_.empty()) min_expiry_ = ClusterTime::max();
}

}  // namespace hivegraph::kv
