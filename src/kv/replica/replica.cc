#include "kv/replica/replica.h"

#include "base/codec.h"
#include "base/logging.h"
#include "kv/persistence/superseded_replica.h"
#include "kv/rebalancing/leader.h"
#include "kv/replica/forced_recovery.h"
#include "kv/replica/replica_protocol.h"

namespace hivegraph::kv {
namespace {

// A replica defends only the entries that it knows to be committed, so that knowledge must outlast
// a restart. A busy shard logs it with its next entry.
constexpr Duration commit_record_delay = 100ms;
// Deadlines are rounded down to a multiple of this, so that the records of many shards share a
// sync.
constexpr Duration commit_record_interval = 25ms;

// A shard is frozen on all members before a merge absorbs it. Otherwise only a forced recovery
// supersedes it, and its leader must replace any other route; see
// Leader::supersede_conflicting_routes().
bool may_have_route_of_lost_merge(const Replica& replica, const RouteTable& routes) {
  const ShardDescriptor& local = replica.get_descriptor();
  const Route* route = routes.find_route(local.range.start);
  return route && !replica.is_fenced() && local.epoch != unassigned_epoch &&
         replica.get_state().merge_phase != MergePhase::Frozen &&
         route->descriptor.epoch < local.epoch + (recovery_epoch_increment / 2);
}

}  // namespace

Replica::Replica(StoreContext& context, ReplicaHost& host, ReplicaRecord record,
                 std::string_view machine_state, slices::ShardRows& rows)
    : context_(context),
      host_(host),
      name_(record.name),
      initial_log_sequence_(record.log_sequence),
      log_sequence_(record.log_sequence),
      logged_commit_index_(record.raft.commit_index),
      apply_batch_(record.raft.base.index + record.raft.entries.size()),
      detached_log_(detach_log(record)),
      raft_(host, {name_.replica, context.get_node()}, std::move(record.raft)),
      applier_(context, *this, raft_, record.state.value_or(ShardState{}), rows),
      timer_(context.reactor.create_timer([this] {
        timer_deadline_ = MonotonicTime::max();
        if (context_.is_started()) deliver_to_raft([](raft::Raft& raft) { raft.on_deadline(); });
        schedule_processing();
      })),
      descriptor_index_(raft_.get_base_index()) {
  has_leader_role_ = rows.get_role() == slices::ShardRole::Leader;
  if (!record.state) return;
  if (!context.is_started()) raft_.mark_restarted();
  applier_.set_state_machine(
      context.options.key_spaces.at(get_descriptor().range.start.front())(*this));
  if (!machine_state.empty()) get_state_machine().load_state(machine_state);
  watch_nodes(get_descriptor().configuration);
}

// The leader refers to members that follow it.
Replica::~Replica() { leader_.reset(); }

std::unique_ptr<const Replica::DetachedLog> Replica::detach_log(ReplicaRecord& record) {
  if (record.state) return {};
  raft::PersistentState& state = record.raft;
  if (!state.entries.empty()) {
    state.hard_state.vote_floor =
        std::max(state.hard_state.vote_floor, state.entries.back().position);
  }
  return std::make_unique<DetachedLog>(std::exchange(state.entries, {}), state.commit_index);
}

Route Replica::get_route() const {
  const NodeId leader = raft_.get_leader_node();
  return {get_descriptor(), leader, leader == NodeId{} ? 0 : raft_.get_hard_state().term};
}

uint64_t Replica::get_size_bytes() const {
  return find_rows() ? find_rows()->estimate_size().row_bytes : 0;
}

bool Replica::is_term_confirmation(const raft::Message& message) const {
  return message.kind == raft::MessageKind::ReadConfirmed && !message.is_quarantined &&
         !is_fenced_ && message.term == raft_.get_hard_state().term;
}

void Replica::receive_envelope(rpc::Address source, RaftEnvelope& envelope) {
  if (envelope.replicated_index != 0) replicated_index_ = envelope.replicated_index;
  if (envelope.vote_epoch != 0 && leader_ && is_term_confirmation(envelope.message) &&
      raft_.is_quorum_with(envelope.message.from)) {
    host_.get_read_confirmer().add_witness(*this, source, envelope.vote_epoch);
  }
  quorum_tracer_.record_response(raft_.get_commit_index(), source.node, envelope.sync_us);
  receive_raft_message(std::move(envelope.message));
}

void Replica::trace_commits() {
  const raft::Index old_index = quorum_tracer_.advance_traced_index(raft_.get_commit_index());
  if (old_index == raft_.get_commit_index()) return;
  if (ShardServer* server = find_server()) server->trace_commits(old_index, quorum_tracer_);
}

void Replica::on_raft_input() {
  if (leader_ && !raft_.is_leader()) resign_leadership();
  schedule_processing();
}

void Replica::on_acknowledgment(raft::Index previous_commit_index) {
  if (has_waiting_operation_ || raft_.get_commit_index() != previous_commit_index ||
      !raft_.is_waiting_leader()) {
    on_raft_input();
  }
}

void Replica::receive_raft_message(raft::Message&& message) {
  if (leader_ && message.kind == raft::MessageKind::AppendAccepted) {
    const raft::Index commit_index = raft_.get_commit_index();
    raft_.receive_message(std::move(message));
    return on_acknowledgment(commit_index);
  }
  if (raft_.would_discard_unconfirmed_command(message) && !ensure_uncommitted_entries_saved()) {
    return;  // The leader sends it again.
  }
  const bool was_damaged = is_damaged();
  deliver_to_raft([&](raft::Raft& raft) { raft.receive_message(std::move(message)); });
  if (is_damaged() && !was_damaged) [[unlikely]] {
    mark_damaged("its committed entries conflict with the leader's log");
  }
}

bool Replica::ensure_uncommitted_entries_saved() {
  const raft::Position position = raft_.get_last_position();
  if (saving_position_ == saved_position_ && saved_position_ != position) {
    saving_position_ = position;
    spawn_task(save_unconfirmed_entries(context_, export_record()),
               lifetime_.guard_callback([this] { saved_position_ = saving_position_; }));
  }
  return saved_position_ == position;
}

bool Replica::is_commit_record_due() {
  if (raft_.get_commit_index() <= logged_commit_index_) return false;
  const MonotonicTime now = context_.reactor.get_time();
  if (commit_record_deadline_ == MonotonicTime::max()) {
    commit_record_deadline_ =
        now + commit_record_delay - (now.time_since_epoch() % commit_record_interval);
  }
  return now >= commit_record_deadline_;
}

void Replica::discard_replicated_entries(raft::Index replicated_index) {
  // Freeing at once what was retained for a failed member would stall the reactor for 25 ms.
  constexpr raft::Index max_entry_count = 128;
  const raft::Index index =
      std::min({replicated_index, get_applied_index(), raft_.get_base_index() + max_entry_count});
  compact_log(index);
  if (get_retained_log()) [[unlikely]] {
    get_retained_log()->replicated_index =
        std::max(get_retained_log()->replicated_index, replicated_index);
  }
}

void Replica::compact_log(raft::Index index) {
  if (index <= raft_.get_base_index()) return;
  if (get_retained_log()) [[unlikely]]
    get_retained_log()->append_entries(raft_, index);
  raft_.compact_log(index);
}

raft::Index Replica::get_replicated_index() const {
  raft::Index index = raft_.get_commit_index();
  for (const raft::Member& member : raft_.get_configuration().members) {
    index = std::min(index, raft_.get_match_index(member.peer.replica));
  }
  return index;
}

void Replica::on_persisted(uint64_t log_sequence, uint64_t write_sequence, Duration sync_duration) {
  if (log_sequence <= initial_log_sequence_ || write_sequence == 0) return;
  last_sync_us_ = sync_duration / 1us;
  quorum_tracer_.record_response(raft_.get_commit_index(), NodeId{}, last_sync_us_);
  const bool is_steady = !is_scheduled_ && !is_suspended_ && !is_fenced_ && !has_apply_backlog_ &&
                         raft_.get_leader_node() != NodeId{} &&
                         !raft_.get_hard_state().is_quarantined;
  if (!is_steady) {
    withheld_write_sequence_ = write_sequence;
    return release_persisted_write();
  }
  const raft::Index commit_index = raft_.get_commit_index();
  raft_.on_persisted(write_sequence);
  // A follower's only output is its acknowledgment.
  raft_.is_leader() ? on_acknowledgment(commit_index) : flush_raft_output();
}

// A replica that cannot apply as fast as it appends withholds its acknowledgments, which stops the
// leader's pipeline and so bounds the memory of the unapplied entries.
void Replica::release_persisted_write() {
  if (withheld_write_sequence_ == 0 ||
      get_unapplied_size_bytes() > context_.get_queue_limit_bytes()) {
    return;
  }
  deliver_to_raft(
      [this](raft::Raft& raft) { raft.on_persisted(std::exchange(withheld_write_sequence_, 0)); });
}

void Replica::resume_blocked_work() {
  if (has_unapplied_commits() || has_waiting_operation_) schedule_processing();
}

void Replica::prefetch_leader_state() const {
  if (!leader_) return;
  raft_.prefetch_leader_state();
  leader_->prefetch_state();
}

void Replica::prefetch_responders() const {
  if (const ShardServer* server = leader_ ? leader_->get_server() : nullptr) {
    server->prefetch_responders();
  }
}

bool Replica::can_postpone_apply() const {
  return !raft_.is_leader() && raft_.get_leader_node() != NodeId{} && !is_successor_ &&
         !is_fenced_ && !has_apply_backlog_ &&
         !apply_batch_.is_due(context_.apply_batch_limits, context_.reactor.get_time());
}

void Replica::apply_entries() {
  applier_.apply_entries();
  apply_batch_.start_next_batch(get_applied_index());
  if (const raft::Index index = std::exchange(replicated_index_, 0))
    discard_replicated_entries(index);
}

void Replica::process_events() {
  if (is_suspended_) return;
  trace_commits();
  const bool is_apply_postponed = can_postpone_apply();
  if (is_apply_postponed) {
    apply_batch_.postpone_commits(raft_.get_commit_index(),
                                  context_.reactor.get_time() + context_.apply_batch_limits.delay);
  } else {
    apply_entries();
  }
  if (!context_.is_started() || is_fenced_) {
    is_scheduled_ = false;
    return;
  }
  release_persisted_write();
  update_leadership();
  if (leader_) leader_->process_events();
  // Whatever was scheduled up to here is covered by this output, except for further commits.
  is_scheduled_ = false;
  flush_raft_output(/*force_log_record=*/is_commit_record_due());
  update_leadership();
  if ((is_apply_postponed ? !can_postpone_apply() : applier_.has_new_commits()) ||
      (leader_ && leader_->has_ready_work())) {
    schedule_processing();
  }
  if (leader_) discard_replicated_entries(get_replicated_index());
  has_apply_backlog_ = !is_apply_postponed && has_unapplied_commits();
  has_waiting_operation_ = leader_ && leader_->has_waiting_operation();
  schedule_timer(
      std::min({raft_.get_deadline(), commit_record_deadline_, apply_batch_.get_deadline()}));
  if (leader_) schedule_timer(leader_->get_deadline());
}

// Deadlines usually move later, so the timer is left to expire early instead of being rescheduled.
void Replica::schedule_timer(MonotonicTime deadline) {
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  timer_->schedule_at(deadline);
}

void Replica::set_successor(bool is_successor) {
  is_successor_ = is_successor;
  if (!is_suspended_) update_role();
}

// The cache survives an election that this replica wins again.
void Replica::update_role() {
  const bool has_leader_role = raft_.is_leader() || is_successor_ ||
                               (has_leader_role_ && raft_.get_leader_node() == NodeId{});
  if (std::exchange(has_leader_role_, has_leader_role) == has_leader_role) return;
  find_rows()->set_role(has_leader_role ? slices::ShardRole::Leader : slices::ShardRole::Follower);
}

void Replica::update_leadership() {
  update_role();
  if (leader_ && (!raft_.is_leader() || raft_.get_hard_state().term != leader_->get_term())) {
    resign_leadership();
  }
  if (!leader_ && raft_.is_leader() && get_applied_index() >= raft_.get_term_start_index() &&
      (may_have_route_of_lost_merge(*this, context_.router.get_routes()) ||
       !fence_if_superseded())) {
    log_debug("shard {}: leading in term {}", name_.shard, raft_.get_hard_state().term);
    ++context_.statistics.election_count;
    leader_ = std::make_unique<Leader>(context_, host_, *this);
    publish_route();
    schedule_processing();
  }
  if (leader_) leader_->update_serving();
}

bool Replica::fence_if_superseded() {
  const ShardDescriptor& local = get_descriptor();
  const Route* route = context_.router.get_routes().find_route(local.range.start);
  const bool is_superseded =
      local.epoch == unassigned_epoch
          ? !has_unapplied_commits()
          : route && route->descriptor.id != local.id && route->descriptor.epoch > local.epoch;
  if (!is_superseded) return false;
  if (!std::exchange(is_fenced_, true)) host_.on_term_ending();
  if (leader_) resign_leadership();
  mark_obsolete();
  return true;
}

void Replica::resign_leadership() {
  host_.get_read_confirmer().remove_witnesses(name_.shard);
  context_.router.update_route(get_route());
  leader_->resign();
  leader_.reset();
}

void Replica::send_raft_message(const raft::Message& message, raft::EntryRange log_entries,
                                raft::Index replicated_index) {
  OutgoingEnvelope envelope{name_.shard, name_.lane, message, log_entries, replicated_index};
  if (message.kind == raft::MessageKind::PreVote || message.kind == raft::MessageKind::Report) {
    envelope.descriptor = std::make_shared<const ShardDescriptor>(get_descriptor());
  }
  // The epoch has risen if the term has changed since the message was created.
  if (is_term_confirmation(message)) {
    envelope.vote_epoch = host_.get_read_confirmer().get_vote_epoch();
  }
  if (message.kind == raft::MessageKind::AppendAccepted) envelope.sync_us = last_sync_us_;
  host_.send_envelope(envelope);
}

void Replica::flush_raft_output(bool force_log_record) {
  std::optional<raft::Index> replicated_index;
  const raft::Output output =
      raft_.take_output([&](const raft::Message& message, raft::EntryRange log_entries) {
        if (!replicated_index) replicated_index = raft_.is_leader() ? get_replicated_index() : 0;
        send_raft_message(message, log_entries, *replicated_index);
      });
  if (output.write_sequence != 0 || force_log_record) {
    for (const raft::Entry& entry : output.entries) {
      apply_batch_.add_entry(entry);
      if (entry.kind == raft::EntryKind::Configuration)
        host_.get_read_confirmer().remove_witnesses(name_.shard);
    }
    has_changed_ = true;
    logged_commit_index_ = raft_.get_commit_index();
    commit_record_deadline_ = MonotonicTime::max();
    host_.append_log_record(
        {name_, ++log_sequence_, raft_.get_hard_state(), raft_.get_commit_index()}, output);
  }
  for (const raft::Peer& peer : output.snapshot_requests) host_.send_snapshot(*this, peer);
}

raft::Index Replica::propose_entry(PayloadKind kind, std::string_view body) {
  schedule_processing();
  return raft_.propose(format_entry_payload({context_.endpoint.get_cluster_time(), kind, body}));
}

void Replica::watch_nodes(const raft::Configuration& configuration) {
  const std::vector<NodeId> old_nodes = std::exchange(watched_nodes_, {});
  for (const raft::Member& member : configuration.members) {
    if (member.peer.node == context_.get_node()) continue;
    watched_nodes_.push_back(member.peer.node);
    context_.endpoint.watch_peer(member.peer.node);
  }
  for (const NodeId node : old_nodes) context_.endpoint.unwatch_peer(node);
}

void Replica::on_descriptor_changed() {
  descriptor_index_ = get_applying_index();
  publish_route();
}

void Replica::publish_route() {
  const Route route = get_route();
  context_.router.update_route(route);
  if (leader_) host_.publish_route(route);
}

void Replica::suspend() {
  if (leader_) resign_leadership();
  watch_nodes({});
  timer_->cancel();
  if (!std::exchange(is_suspended_, true)) host_.on_term_ending();
}

void Replica::mark_damaged(std::string_view cause) {
  if (is_suspended_ || applier_.is_stopped()) return;
  log_error("shard {}: the replica is damaged and awaits a snapshot: {}", name_.shard, cause);
  ++context_.statistics.detected_damage_count;
  applier_.stop_applying();
  deliver_to_raft([](raft::Raft& raft) { raft.mark_damaged(); });
}

void Replica::check_rows() {
  if (find_rows() && find_rows()->is_damaged()) mark_damaged("some of its rows cannot be read");
}

ReplicaRecord Replica::export_record() {
  if (is_initialized())
    return {name_, log_sequence_, raft_.export_state(get_applied_index()), applier_.get_state()};
  return {name_,
          log_sequence_,
          {.hard_state = raft_.get_hard_state(),
           .entries = detached_log_->entries,
           .commit_index = detached_log_->commit_index}};
}

StoredReplica Replica::export_replica() {
  StoredReplica stored{export_record(),
                       is_initialized() ? std::string(get_state_machine().save_state()) : "",
                       find_rows()->create_snapshot()};
  stored.rows.state.Clear();
  return stored;
}

void Replica::save_changes() {
  has_changed_ |= applier_.take_unsaved_changes();
  if (!find_rows() || !std::exchange(has_changed_, false)) return;
  find_rows()->set_state(encode_replica_state(
      export_record(), is_initialized() ? get_state_machine().save_state() : absl::Cord()));
}

ShardServer* Replica::find_server() { return leader_ ? leader_->get_server() : nullptr; }

ShardServer& Replica::get_server() {
  ShardServer* server = find_server();
  HIVEGRAPH_CHECK(server != nullptr, "shard {} is not serving", name_.shard);
  return *server;
}

bool Replica::has_unrecorded_loss() const {
  const raft::Term loss_term = raft_.get_hard_state().loss_term;
  return loss_term != 0 && loss_term >= get_state().loss_record_term;
}

void Replica::record_loss() {
  applier_.get_state().loss_record_term = raft_.get_entry(get_applying_index()).position.term;
}

storage::RowReader& Replica::get_rows() {
  HIVEGRAPH_CHECK(!applier_.is_applying_commands(), "shard {} reads rows during apply",
                  name_.shard);
  return *find_rows();
}

ProposalNumber Replica::propose_command(std::string_view command, const Responder* responder) {
  ShardServer& server = get_server();
  const ProposalNumber proposal = server.propose_command(command, responder);
  if (!server.is_awaiting_commit()) schedule_processing();
  return proposal;
}

void Replica::flush_proposals() { get_server().propose_entry(); }

bool Replica::has_applied(ProposalNumber proposal) const {
  return leader_->get_server()->has_applied(proposal);
}

void Replica::defer_write(size_t size_bytes, Callback<> retry) {
  get_server().defer_write(size_bytes, std::move(retry));
}

char* Replica::allocate_reply(const Responder& responder, size_t size_bytes) {
  return kv::allocate_reply(context_.endpoint, responder, size_bytes, context_.reactor.get_time());
}

void Replica::send_error(const Responder& responder, const absl::Status& error) {
  kv::send_error(context_.endpoint, responder, error);
}

void Replica::wake_reads() {
  if (ShardServer* server = find_server(); server && server->wake_reads()) schedule_processing();
}

void Replica::scan_keys(ScanOptions options, Callback<ScanResult> on_scanned) {
  options.range.start = std::max(options.range.start, get_descriptor().range.start);
  options.range.end = std::min(options.range.end, get_descriptor().range.end);
  host_.scan_keys(name_.shard, std::move(options),
                  get_server().get_lifetime().guard_callback(std::move(on_scanned)));
}

void Replica::request_split(std::string_view key) {
  if (!leader_) return;
  leader_->request_split(key);
  schedule_processing();
}

}  // namespace hivegraph::kv
