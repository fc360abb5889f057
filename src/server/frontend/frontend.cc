#include "server/frontend/frontend.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "runtime/core_scheduler.h"
#include "server/frontend/connection.h"
#include "server/monitoring/monitor.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

constexpr Duration check_interval = 1s;
// A write that a client's kernel retransmits after a longer partition would look new.
constexpr Duration client_host_timeout = 6s;
constexpr size_t max_log_count_per_check = 5;
// If requests take this long although the reactor has time to spare, windows bound the throughput.
constexpr Duration min_long_request_age = 25ms;
constexpr double max_latency_bound_utilization = 0.9;

}  // namespace

Frontend::Frontend(Reactor& reactor, const rpc::UptimeClock& uptime_clock,
                   const CommandTable& commands, NodeClientState& node_state,
                   const FrontendOptions& options)
    : reactor_(reactor),
      uptime_clock_(uptime_clock),
      commands_(commands),
      node_state_(node_state),
      options_(options),
      poll_monitor_(reactor, uptime_clock),
      check_timer_(reactor.create_timer([this] { check_connections(); })) {
  statistics_.command_latencies.resize(commands.get_commands().size());
  check_timer_->schedule_after(check_interval);
}

Frontend::~Frontend() = default;

FrontendStatistics Frontend::get_statistics() const {
  FrontendStatistics statistics = statistics_;
  statistics.slow_request_count = recorder_.get_slow_request_count();
  statistics.connection_count = connections_.size();
  statistics.request_memory_bytes =
      budget_.small_memory.get_used_bytes() + budget_.large_memory.get_used_bytes();
  statistics.input_memory_bytes = budget_.input_memory.get_used_bytes();
  return statistics;
}

AcceptTimes Frontend::record_accept() {
  return {poll_monitor_.record_completion(MonotonicTime::min()), reactor_.get_time()};
}

void Frontend::assign_connection(std::unique_ptr<Stream> stream, AcceptTimes accept,
                                 Frontend& target) {
  ++target.assigned_connection_count_;
  if (&target == this) return add_connection(std::move(stream), accept);
  reactor_.get_network().transfer_stream(std::move(stream), target.reactor_,
                                         [&target, accept](std::unique_ptr<Stream> moved) {
                                           target.add_connection(std::move(moved), accept);
                                         });
}

void Frontend::add_connection(std::unique_ptr<Stream> stream, AcceptTimes accept) {
  if (drain_phase_ == DrainPhase::All ||
      accept.accept_time - accept.earliest_input_time.time >= stale_input_age ||
      poll_monitor_.has_long_pause_since(accept.accept_time, reactor_.get_time())) {
    ++statistics_.dropped_connection_count;
    --assigned_connection_count_;
    return;
  }
  stream->set_remote_host_timeout(client_host_timeout);
  const Session session{
      .id = ++node_state_.accepted_count,
      .role = options_.initial_role,
      .usage = {.accept_time = accept.accept_time, .address = stream->get_remote_address()}};
  const auto& connection = connections_[session.id] =
      std::make_unique<Connection>(*this, std::move(stream), session, accept.earliest_input_time);
  if (connections_.size() > options_.max_connection_count) {
    connection->reject_input(ErrorKind::Overloaded,
                             "too many connections for --memory-mib or the limit of open files");
  }
  connection->start_reading();
}

void Frontend::drain_connections(DrainPhase phase) {
  drain_phase_ = phase;
  if (phase == DrainPhase::All) {
    drain_deadline_ = reactor_.get_time() + DeadlineClock::request_timeout;
  }
  for (const auto& [id, connection] : connections_) connection->schedule_flush();
}

void Frontend::visit_sessions(absl::FunctionRef<void(Session&)> visit) {
  for (const auto& [id, connection] : connections_) {
    if (!connection->is_closed()) visit(connection->get_session());
  }
}

void Frontend::close_connection(uint64_t session_id) {
  connections_.at(session_id)->close("CLIENT KILL named it");
}

void Frontend::release_claims(ConflictTable& conflicts, Request& request) {
  // Deferred, because the caller can be a lower layer that is not reentrant.
  const bool was_scheduled = !unblocked_requests_.empty();
  conflicts.release_claims(request, unblocked_requests_);
  if (!was_scheduled && !unblocked_requests_.empty()) {
    reactor_.defer(Phase::Process, [this] { run_unblocked_requests(); });
  }
}

void Frontend::finish_request(Request& request) {
  const MonotonicTime now = reactor_.get_time();
  const StoredReply& reply = request.get_reply();
  const size_t reply_bytes =
      reply.large_bytes ? reply.large_bytes->size() : reply.handle.size_bytes;
  recorder_.record_result(request,
                          std::max<size_t>(request.get_reservation().cost,
                                           reply_bytes / AdmissionController::min_window_bytes),
                          now);
  if (request.get_command() == nullptr) return;
  const Duration latency = now - request.get_start_time();
  statistics_.command_latencies[commands_.get_index(*request.get_command())].record_latency(
      latency);
}

void Frontend::log_slow_request(const SlowRequest& request) {
  if (!acquire_log_permit()) return;
  const bool has_vertex = request.subject.kind != Subject::Kind::None;
  log_warning(
      "slow request: command={}{} duration_ms={} client_id={} client_name={} stage={} node={}",
      request.command->name,
      has_vertex ? fmt::format(" vertex={}", request.subject.list.vertex) : "",
      request.trace.get_total_us() / 1000, request.client->id, quote_argument(request.client->name),
      trace::get_stage_name(request.trace.get_longest_wait().stage),
      options_.services ? get_awaited_address(*options_.services, request.trace) : "");
}

bool Frontend::acquire_log_permit() { return ++recent_log_count_ <= max_log_count_per_check; }

void Frontend::run_unblocked_requests() {
  // NOLINTNEXTLINE(modernize-loop-convert): a handler that completes at once appends to the vector.
  for (size_t index = 0; index < unblocked_requests_.size(); ++index) {
    static_cast<Request*>(unblocked_requests_[index])->resume_with_claims();
  }
  unblocked_requests_.clear();
}

void Frontend::schedule_flush(Connection& connection) {
  if (flush_queue_.empty()) reactor_.defer(Phase::Flush, [this] { flush_connections(); });
  flush_queue_.push_back(&connection);
}

void Frontend::schedule_resume(Connection& connection) {
  // Posted, so that the new requests join the batches of the next iteration.
  reactor_.post([this, id = connection.get_session().id] {
    if (const auto entry = connections_.find(id); entry != connections_.end()) {
      entry->second->resume_commands();
    }
  });
}

void Frontend::flush_connections() {
  for (size_t index = 0; index < flush_queue_.size(); ++index) {
    Connection* connection = flush_queue_[index];
    if (index + 1 < flush_queue_.size()) flush_queue_[index + 1]->prefetch_fields();
    if (connection->flush_replies()) continue;
    connections_.erase(connections_.find(connection->get_session().id));
    --assigned_connection_count_;
  }
  flush_queue_.clear();
}

void Frontend::check_connections() {
  recent_log_count_ = 0;
  for (const auto& [id, connection] : connections_) connection->check_progress();
  if (options_.services != nullptr) update_budget(options_.services->node);
  check_timer_->schedule_after(check_interval);
}

void Frontend::update_budget(cluster::Node& node) {
  cluster::ClientLoad& load = node.get_client_load();
  load.set_reactor_cost(reactor_.get_index(),
                        budget_.fair_share.get_light_cost(reactor_.get_time()));
  budget_.fair_share.set_cluster_cost(load.get_cluster_cost());
  const Duration usual_age = node.get_router(reactor_.get_index()).get_usual_request_age();
  budget_.shedder.set_usual_request_age(usual_age);
  const bool is_latency_bound =
      usual_age >= min_long_request_age &&
      reactor_.get_scheduler().get_utilization() < max_latency_bound_utilization;
  budget_.window_scale = is_latency_bound ? 2 : 1;
}

void Frontend::report_backlog() {
  if (options_.services == nullptr) return;
  options_.services->node.get_client_load().record_backlog(reactor_.get_time());
}

}  // namespace hivegraph::server
