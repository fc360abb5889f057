#include "server/frontend/request_recorder.h"

#include <absl/hash/hash.h>

namespace hivegraph::server {
namespace {

// With fewer samples, a list may have been read only once or twice.
constexpr uint64_t min_list_sample_count = 3;
constexpr Duration slow_permit_interval = 100ms;

const std::shared_ptr<const ClientIdentity>& get_identity(Session& session) {
  SessionUsage& usage = session.usage;
  if (!usage.identity) {
    usage.identity = std::make_shared<const ClientIdentity>(session.id, usage.address, session.name,
                                                            session.user_name);
    usage.group_hash = absl::HashOf(usage.identity->get_group());
  }
  return usage.identity;
}

}  // namespace

RequestRecorder::RequestRecorder(Reactor& reactor, const CommandTable& commands,
                                 NodeClientState& node_state, Duration slow_threshold)
    : reactor_(reactor),
      commands_(commands),
      node_state_(node_state),
      slow_threshold_(slow_threshold),
      start_time_(reactor.get_time()),
      new_command_costs_(commands.get_commands().size()),
      command_costs_(commands.get_commands().size()),
      tick_timer_(reactor.create_timer([this] { handle_tick(); })) {}

// A reactor that sleeps notices its own stall only by a late timer. Without one, it would blame the
// nodes whose replies waited in its sockets.
void RequestRecorder::schedule_tick() {
  tick_timer_->schedule_after(ReactorMeter::min_stall_duration);
}

void RequestRecorder::handle_tick() {
  const MonotonicTime now = reactor_.get_time();
  for (size_t index = 0; index < new_command_costs_.size(); ++index) {
    const auto [cost, request_count] = std::exchange(new_command_costs_[index], {});
    if (request_count == 0) continue;
    command_costs_[index].cost.add_value(cost, now);
    command_costs_[index].request_count.add_value(request_count, now);
  }
  request_sampler_.adjust_period();
  cost_sampler_.adjust_period();
  is_ticking_ = started_count_ != finished_count_;
  if (is_ticking_) schedule_tick();
}

void RequestRecorder::record_result(Request& request, uint32_t cost, MonotonicTime now) {
  ++finished_count_;
  Session& session = request.get_session();
  SessionUsage& usage = session.usage;
  const CommandSpec* command = request.get_command();
  request.get_trace().append_response(now);
  usage.blocker.record_request(request.get_trace());
  if (command == nullptr || !command->is_refusable()) {
    usage.identity = nullptr;  // The command can have changed the name or the user.
    return;
  }
  CommandTotals& totals = new_command_costs_[commands_.get_index(*command)];
  totals.cost += cost;
  ++totals.request_count;
  usage.cost.add_value(cost, now);
  if (const uint32_t sampled_cost = cost_sampler_.add_event(cost)) {
    record_client_cost(session, *command, sampled_cost, now);
    record_list_cost(request.get_subject(), sampled_cost, now);
  }
}

void RequestRecorder::record_client_cost(Session& session, const CommandSpec& command, int64_t cost,
                                         MonotonicTime now) {
  const auto& identity = get_identity(session);
  ClientEntry& entry = client_load_.get_entry(session.usage.group_hash, now);
  entry.weight.add_value(cost, now);
  entry.connection = identity;
  // The bound lets the vote follow a client that changes its commands.
  entry.vote_margin = std::min<int64_t>(entry.vote_margin, entry.weight.get_sum(now)) +
                      (entry.command == &command ? cost : -cost);
  if (entry.vote_margin > 0) return;
  entry.command = &command;
  entry.vote_margin = -entry.vote_margin;
}

void RequestRecorder::record_list_cost(const Subject& subject, uint32_t cost, MonotonicTime now) {
  const auto add_sample = [&](const graph::ListId& list) {
    ListEntry& entry = list_costs_.get_entry(list, now);
    entry.weight.add_value(cost, now);
    ++entry.sample_count;
  };
  if (subject.kind != Subject::Kind::None) add_sample(subject.list);
  if (subject.kind == Subject::Kind::WrittenEdge) {
    add_sample({subject.list.type, graph::Direction::In, subject.target});
  }
}

const SlowRequest* RequestRecorder::record_reply(Request& request, trace::ReplyBatch& batch,
                                                 MonotonicTime now) {
  trace::Trace& trace = request.get_trace();
  batch.add_request(trace);
  const CommandSpec* command = request.get_command();
  if (command == nullptr || !command->is_refusable() || request.is_rejected()) return nullptr;
  const Duration duration =
      (trace.get_total_us() + trace::Timestamp(now).get_us_since(trace.get_end_time())) * 1us;
  durations_[command->is_write() ? 1 : 0].record_latency(duration);
  // A bulk command yields to the others, so its duration is no fault.
  if (command->kind != CommandKind::Keyed) return nullptr;
  const bool is_slow = duration >= slow_threshold_;
  slow_request_count_ += is_slow ? 1 : 0;
  const bool has_permit = is_slow && acquire_slow_permit(now);
  const uint32_t weight = request_sampler_.add_event(1);
  if (!has_permit && weight == 0) [[likely]]
    return nullptr;
  batch.finish_trace(trace, now);
  if (weight != 0) profile_.record_trace(trace, command->is_write(), weight);
  record_wait(request, is_slow, has_permit ? 1 : weight, now);
  return is_slow ? &record_slow_request(request) : nullptr;
}

// Under overload every request is slow, and recording all would deepen it. Those without a permit
// are sampled.
bool RequestRecorder::acquire_slow_permit(MonotonicTime now) {
  if (now >= slow_permit_renewal_time_) {
    slow_permit_renewal_time_ = now + slow_permit_interval;
    slow_permit_count_ = max_slow_request_count;
  }
  if (slow_permit_count_ == 0) return false;
  --slow_permit_count_;
  return true;
}

// The request stands for `weight` requests.
void RequestRecorder::record_wait(Request& request, bool is_slow, uint32_t weight,
                                  MonotonicTime now) {
  const trace::Wait& wait = request.get_trace().get_longest_wait();
  Session& session = request.get_session();
  const auto& identity = get_identity(session);
  const size_t command_index = commands_.get_index(*request.get_command());
  WaitEntry& entry =
      waits_.get_entry({wait.node, wait.stage, command_index, session.usage.group_hash}, now);
  entry.weight.add_value(uint64_t{wait.duration_us} * weight, now);
  if (is_slow) entry.slow_request_count.add_value(weight, now);
  if (!entry.client) entry.client = identity;
}

const SlowRequest& RequestRecorder::record_slow_request(Request& request) {
  if (next_slow_index_ == slow_requests_.size()) slow_requests_.emplace_back();
  SlowRequest& entry = slow_requests_[next_slow_index_];
  next_slow_index_ = (next_slow_index_ + 1) % max_slow_request_count;
  entry = {.id = node_state_.slow_request_count++,
           .end_time = reactor_.get_wall_time(),
           .command = request.get_command(),
           .subject = request.get_subject(),
           .client = get_identity(request.get_session()),
           .trace = request.get_trace()};
  return entry;
}

void RequestRecorder::clear_slow_requests() {
  slow_requests_.clear();
  next_slow_index_ = 0;
}

double RequestRecorder::compute_rate(uint64_t recent_sum) const {
  const MonotonicTime now = reactor_.get_time();
  const std::chrono::duration<double> duration =
      std::clamp<Duration>(now - start_time_, 1s, trace::RecentSum::get_covered_duration(now));
  return static_cast<double>(recent_sum) / duration.count();
}

TopReport RequestRecorder::create_top_report(NodeId local_node) const {
  const MonotonicTime now = reactor_.get_time();
  const auto get_rate = [&](const trace::RecentSum& sum) { return compute_rate(sum.get_sum(now)); };
  TopReport report;
  for (const CommandSpec& command : commands_.get_commands()) {
    const CommandEntry& entry = command_costs_[commands_.get_index(command)];
    if (entry.request_count.get_sum(now) == 0) continue;
    report.commands.push_back(
        {std::string(command.name), get_rate(entry.cost), get_rate(entry.request_count)});
  }
  client_load_.visit_entries(now, [&](size_t /*hash*/, const ClientEntry& entry) {
    report.clients.push_back(
        {*entry.connection, local_node, std::string(entry.command->name), get_rate(entry.weight)});
  });
  list_costs_.visit_entries(now, [&](const graph::ListId& list, const ListEntry& entry) {
    if (entry.sample_count < min_list_sample_count) return;
    report.lists.push_back({list, get_rate(entry.weight)});
  });
  waits_.visit_entries(now, [&](const WaitKey& key, const WaitEntry& entry) {
    const auto& [node, stage, command_index, hash] = key;
    report.waits.push_back({node == NodeId{} ? local_node : node, stage,
                            std::string(commands_.get_commands()[command_index].name),
                            *entry.client, get_rate(entry.weight) * 1e-6,
                            entry.slow_request_count.get_sum(now)});
  });
  return report;
}

}  // namespace hivegraph::server
