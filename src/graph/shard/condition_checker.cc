#include "graph/shard/condition_checker.h"

#include <algorithm>

#include "base/codec.h"

namespace hivegraph::graph {
namespace {

// The readers of a list wait for its intents, so a check that cannot finish must release its own.
constexpr Duration max_check_duration = 1s;
constexpr Duration min_recount_delay = 500us;
constexpr Duration max_recount_delay = 16ms;

}  // namespace

void ConditionChecker::start_check(const Intent& intent, const WriteConditions& conditions) {
  const ReactorContext& common = context_.common;
  // The rest of the write's lifetime is for its commit, or for a certain failure.
  const Duration timeout = std::min(
      max_check_duration, (intent.request.expiry - common.endpoint.get_cluster_time()) / 2);
  Check& check = checks_[intent.id] = {.rank = {intent.version, intent.edge},
                                       .deadline = common.reactor.get_time() + timeout};
  check.results.fill(Outcome::Applied);
  for (size_t index = 0; index < conditions.guards.size(); ++index) {
    check.results.at(index) = Outcome::Pending;
    read_guard(intent.id, index, conditions.guards[index]);
  }
  if (conditions.max_degree) {
    check.results[degree_condition_index] = Outcome::Pending;
    check.max_degree = *conditions.max_degree;
    count_part(intent.id, {});
  }
}

void ConditionChecker::send_read(IntentId id, ReadKind kind, const EdgeId& edge,
                                 size_t condition_index, auto on_reply) {
  const Check& check = checks_.at(id);
  const ConditionRead read{check.rank, edge, check.max_awaited_version};
  ByteBuffer& payload = context_.request_buffer;
  payload.clear();
  payload.append_value(kind);
  append_encoded(payload, read);
  const auto on_response = [=, this](const absl::StatusOr<std::string_view>& reply) {
    if (!checks_.contains(id)) return;
    if (reply.ok()) return on_reply(checks_.at(id), *reply);
    context_.stalls.report_stall(read.get_key());
    record_result(id, condition_index, Outcome::Aborted);
  };
  context_.common.router.send_request(
      read.get_key().view(), payload.view(),
      {kv::RequestKind::Read, kv::Priority::Critical, check.deadline},
      lifetime_.guard_callback(on_response));
}

void ConditionChecker::read_guard(IntentId id, size_t guard_index, const Guard& guard) {
  const GuardState expected = guard.must_exist ? GuardState::Present : GuardState::Absent;
  const auto on_reply = [=, this](const Check&, std::string_view reply) {
    const auto state = load_value<GuardState>(reply.data());
    if (state == GuardState::Lost) return record_result(id, guard_index, Outcome::Refused);
    const Outcome failure =
        state == GuardState::Contended ? Outcome::Aborted : make_rejection(guard_index);
    record_result(id, guard_index, state == expected ? Outcome::Applied : failure);
  };
  send_read(id, ReadKind::CheckGuard, guard.edge, guard_index, on_reply);
}

void ConditionChecker::count_part(IntentId id, IndexCount sum) {
  EdgeId first_edge = checks_.at(id).rank.edge;
  first_edge.target = sum.next_target.value_or(max_vertex_id);
  const auto on_reply = [=, this](Check& check, std::string_view reply) {
    auto count = decode_trusted<IndexCount>(reply);
    count.min_edge_count += sum.min_edge_count;
    count.max_edge_count += sum.max_edge_count;
    count.last_version = std::max(count.last_version, sum.last_version);
    if (count.has_loss) {
      record_result(id, degree_condition_index, Outcome::Refused);
    } else if (count.min_edge_count >= check.max_degree) {
      record_result(id, degree_condition_index, make_rejection(degree_condition_index));
    } else if (count.next_target) {
      count_part(id, count);
    } else if (count.max_edge_count < check.max_degree) {
      record_result(id, degree_condition_index, Outcome::Applied);
    } else {
      // Awaiting newer intents too would starve the check under constant writes.
      check.max_awaited_version = std::min(check.max_awaited_version, count.last_version);
      schedule_recount(id, check);
    }
  };
  send_read(id, ReadKind::CountIndex, first_edge, degree_condition_index, on_reply);
}

// A read that blocked until the lower ranks are decided would end the checks one by one, although
// all are rejected as soon as the list is full.
void ConditionChecker::schedule_recount(IntentId id, Check& check) {
  Reactor& reactor = context_.common.reactor;
  check.recount_delay = std::clamp(2 * check.recount_delay, min_recount_delay, max_recount_delay);
  if (reactor.get_time() + check.recount_delay >= check.deadline) {
    return record_result(id, degree_condition_index, Outcome::Aborted);
  }
  if (!check.recount_timer) {
    check.recount_timer = reactor.create_timer([this, id] { count_part(id, {}); });
  }
  check.recount_timer->schedule_after(check.recount_delay);
}

void ConditionChecker::record_result(IntentId id, size_t condition_index, Outcome result) {
  auto& results = checks_.at(id).results;
  results.at(condition_index) = result;
  const auto* const first =
      std::ranges::find_if(results, [](Outcome each) { return each != Outcome::Applied; });
  const Outcome outcome = first == results.end() ? Outcome::Applied : *first;
  if (outcome == Outcome::Pending) return;
  checks_.erase(id);
  on_checked_(id, outcome);
}

}  // namespace hivegraph::graph
