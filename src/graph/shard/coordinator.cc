#include "graph/shard/coordinator.h"

#include <array>

#include "base/containers.h"
#include "graph/shard/lost_write.h"
#include "trace/forwarded_trace.h"

namespace hivegraph::graph {
namespace {

constexpr Duration retry_interval = 50ms;
constexpr Duration expiry_interval = 500ms;
// Also the time after which a write fails at once instead of waiting for a stalled shard.
constexpr Duration unreachable_timeout = 5s;
// A queued write is answered with Busy within two retry intervals. That reply must arrive before
// the sender's deadline, or a certain failure would become an unknown outcome.
constexpr Duration min_queued_write_lifetime = 5 * retry_interval;
constexpr size_t write_state_to_queue_size_ratio = 8;
// A Begin whose rows load slowly is proposed in parts of at least this many edges. After this many
// attempts any part will do, because a small cache may never hold more at once.
constexpr size_t min_part_edge_count = 1024;
constexpr size_t max_failed_attempt_count = 8;
constexpr size_t single_commit_size_bytes = sizeof(WriteHeader) + sizeof(EdgeRecord);

WriteHeader make_step_header(WriteStep step, const Intent& intent, size_t edge_count) {
  return {.step = step,
          .is_add = static_cast<uint8_t>(intent.is_add),
          .is_repair = static_cast<uint8_t>(intent.is_repair),
          .is_restore = static_cast<uint8_t>(intent.is_restore),
          .overrides_loss = static_cast<uint8_t>(intent.overrides_loss),
          .is_veto = static_cast<uint8_t>(step == WriteStep::Prepare && !intent.may_commit()),
          .type = intent.edge.type,
          .edge_count = static_cast<uint32_t>(edge_count),
          .version = intent.version,
          .expiry = intent.request.expiry};
}

// A write must not commit before its forward link is known to hold the intent. A veto fences that
// link first too, or else a delayed Prepare could overwrite the link of a later write.
WriteStep choose_retry_step(const Intent& intent, ClusterTime now) {
  if (intent.phase == IntentPhase::Overdue && intent.requested_step != WriteStep::Prepare) {
    return intent.requested_step;
  }
  if (intent.is_prepared) return intent.may_commit() ? WriteStep::Commit : WriteStep::Veto;
  return intent.request.expiry < now ? WriteStep::Query : WriteStep::Prepare;
}

// `loss` is the unrepaired loss of the reverse link, or null. With one, the link proves nothing.
Outcome decide_expired_commit(const CommitHeader& header, bool is_present, const Loss* loss) {
  const bool is_in_requested_state = is_present == (header.flags.is_add != 0);
  if (loss != nullptr && header.flags.is_client_write()) {
    if (header.version > loss->max_lost_version) return Outcome::Aborted;
    return is_in_requested_state ? Outcome::UnchangedAfterLoss : Outcome::Lost;
  }
  return is_in_requested_state ? Outcome::Unchanged : Outcome::Aborted;
}

// A step can be in flight twice, and the first reply advances the intent.
bool is_awaiting_reply(const Intent* intent, WriteStep step) {
  return intent != nullptr && intent->requested_step == step &&
         (intent->phase == IntentPhase::Requested || intent->phase == IntentPhase::Idle);
}

// An intent that outlives its write waits for an unavailable shard, so delaying other bulk writes
// would not free its memory.
bool has_intent_memory(LeaderContext& context) {
  const ReactorContext& common = context.common;
  const ObjectPool<Intent>& intents = context.memory.intents;
  const size_t max_count = common.options.write_state_bytes / common.reactor_count / sizeof(Intent);
  const size_t count = intents.get_acquired_count();
  if (count <= max_count / 4) return true;
  if (const MonotonicTime now = common.reactor.get_time(); now >= context.next_intent_count_time) {
    context.next_intent_count_time = now + expiry_interval;
    context.expired_intent_count = intents.count_objects(
        [cluster_time = common.endpoint.get_cluster_time()](const Intent& intent) {
          return intent.id != IntentId{} && intent.request.expiry < cluster_time;
        });
  }
  return count <= std::min(context.expired_intent_count + max_count / 4, max_count);
}

// A shard without a leader keeps its expired outcomes, so delaying other writes would not free
// their memory. Recent outcomes can always use a quarter of the limit.
size_t count_limited_outcome_bytes(LeaderContext& context, size_t limit_bytes) {
  const OutcomeMemory& memory = context.memory.outcomes;
  const size_t reactor_count = context.common.reactor_count;
  const size_t total_bytes = memory.get_total_bytes() * reactor_count;
  if (total_bytes < limit_bytes / 2) return total_bytes;
  const ClusterTime recent_time = context.common.endpoint.get_cluster_time() - 4 * expiry_interval;
  return std::min(total_bytes, 4 * memory.count_bytes_since(recent_time) * reactor_count);
}

}  // namespace

Coordinator::Coordinator(ShardState& state, LeaderContext& context)
    : state_(state),
      context_(context),
      observer_(state),
      queued_writes_(context.queued_write_bytes),
      retry_timer_(context.common.reactor.create_timer([this] { retry_intents(); })),
      expiry_timer_(context.common.reactor.create_timer([this] { expire_outcomes(); })) {}

void Coordinator::resume_intents() {
  for (Intent* intent : state_.intents.list_intents()) {
    if (intent->phase == IntentPhase::Committed) {
      confirm_intents(std::array{intent});
    } else {
      intent->phase = IntentPhase::Idle;
    }
  }
  resend_idle_intents();
  schedule_expiry();
}

void Coordinator::discard_replies() {
  state_.undecided_links.clear();
  deferred_begins_.clear();
  for (Intent* intent : state_.intents.list_intents()) {
    intent->is_undo_proposed = false;
    PendingReply* reply = std::exchange(intent->reply, nullptr);
    if (reply != nullptr && --reply->pending_count == 0) context_.replies.release(reply);
  }
}

void Coordinator::receive_write(const kv::Request& request) {
  const auto step = load_value<WriteStep>(request.payload.data());
  if (step == WriteStep::Begin &&
      (refuse_if_stalled(request) || refuse_if_memory_is_full(request))) {
    return;
  }
  if (step == WriteStep::Commit) record_direct_reply(request);
  ByteBuffer& buffer = context_.command_buffer;
  buffer.clear();
  const WriteCommand write(request.payload);
  append_command(write, request.is_retry, buffer);
  if (write.get_header().has_origin != 0 && state_.changes.needs_commit_time()) {
    kv::append_field(buffer, kv::CommandField::Origin, write.get_origin());
  }
  const std::span command(buffer.data(), buffer.size());
  if (step == WriteStep::Begin) return propose_begin(command, request.responder, {});
  propose_confirmations();
  propose_step(command, &request.responder);
}

void Coordinator::propose_begin(std::span<char> command, const kv::Responder& responder,
                                BeginProgress progress) {
  // An acknowledged write must be finalized before the next write of its edge applies.
  propose_confirmations();
  const size_t observed_count = observer_.observe_begin(command);
  const std::string_view bytes(command.data(), command.size());
  const BeginCommand begin(bytes);
  const bool is_complete = observed_count == begin.get_edge_count();
  if (is_complete && !progress.part.reply) [[likely]] {
    const auto [record, observation] = begin.get_edge(0);
    if (observed_count == 1 && observation.is_skipped != 0 &&
        state_.intents.find_index_intent(record.get_edge(begin.get_header().type)) != nullptr) {
      return queue_write(bytes, responder);
    }
    return observer_.propose_begin(bytes, responder);
  }
  const bool is_stuck = ++progress.failed_attempt_count > max_failed_attempt_count;
  if (is_complete || observed_count >= (is_stuck ? 1 : min_part_edge_count)) {
    command = propose_begin_part(command, observed_count, responder, progress.part);
    if (is_complete) return;
    if (observed_count >= min_part_edge_count) progress.failed_attempt_count = 0;
  }
  uint64_t sender_number = 0;
  if (!progress.part.reply && begin.get_edge_count() == 1) {
    sender_number = deferred_begins_.add_sender(responder, context_.common.reactor.get_time());
    schedule_retry_timer();
  }
  state_.shard.defer_write(
      command.size(), [this, copy = std::string(command.data(), command.size()), sender = responder,
                       progress = std::move(progress), sender_number]() mutable {
        if (sender_number != 0 && !deferred_begins_.remove_sender(sender_number)) return;
        sender.trace.end_stage(trace::Stage::Load, context_.common.reactor.get_time());
        propose_begin(copy, sender, std::move(progress));
      });
}

std::span<char> Coordinator::propose_begin_part(std::span<char> command, size_t edge_count,
                                                const kv::Responder& responder, ReplyPart& part) {
  const BeginCommand begin({command.data(), command.size()});
  const size_t total_count = begin.get_edge_count();
  if (!part.reply) part.reply = std::make_shared<DividedReply>(Outcomes(total_count), total_count);
  BeginHeader header = begin.get_header();
  header.is_partial = 1;
  header.edge_count = edge_count;
  std::string first_part(view_bytes(header));
  first_part.append(&command[sizeof(header)], edge_count * sizeof(BeginEdge));
  observer_.propose_begin(first_part.append(begin.get_fields()), responder);
  reply_parts_.push_back(part);
  part.first_index += edge_count;

  header.edge_count = total_count - edge_count;
  command = command.subspan(edge_count * sizeof(BeginEdge));
  store_value(command.data(), header);
  return command;
}

void Coordinator::propose_step(std::span<char> command, const kv::Responder* responder) {
  if (observer_.propose_step(command, responder)) [[likely]]
    return;
  state_.shard.defer_write(
      command.size(), [this, copy = std::string(command.data(), command.size()),
                       sender = responder ? std::optional(*responder) : std::nullopt]() mutable {
        propose_step(copy, sender ? &*sender : nullptr);
      });
}

void Coordinator::record_direct_reply(const kv::Request& request) {
  const std::string_view payload = request.payload;
  if (payload.size() == single_commit_size_bytes ||
      WriteCommand(payload).get_header().edge_count != 1) {
    return;
  }
  ByteReader suffix(payload.substr(single_commit_size_bytes));
  const ReactorContext& common = context_.common;
  direct_replies_.push_back({request.responder.address,
                             request.responder.attempt_id,
                             {{suffix.read_value<NodeId>(), suffix.read_value<Lane>()},
                              suffix.read_value<uint64_t>(),
                              trace::read_forwarded_trace(suffix, common.reactor.get_time(),
                                                          common.endpoint.get_cluster_time())}});
}

// Only Applied is final here. The index shard must interpret every other outcome.
void Coordinator::send_direct_reply(const kv::Responder& commit_responder,
                                    const Outcomes& outcomes) {
  if (direct_replies_.empty()) return;
  auto [sender, attempt_id, begin_responder] = direct_replies_.front();
  if (attempt_id != commit_responder.attempt_id || sender != commit_responder.address) return;
  direct_replies_.pop_front();
  if (outcomes.front() != Outcome::Applied) return;
  if (context_.common.router.is_direct_peer(begin_responder.address.node)) {
    const ReactorContext& common = context_.common;
    begin_responder.trace.append_trace(commit_responder.trace, common.reactor.get_time(),
                                       trace::Stage::Apply, NodeId{});
    begin_responder.trace.set_local_node(common.endpoint.get_local_address().node);
    send_reply(begin_responder, /*is_retry=*/false, {Outcome::Applied});
  }
}

const kv::Responder* Coordinator::find_direct_responder(const Intent& intent) const {
  const PendingReply* reply = intent.reply;
  if (reply == nullptr || reply->outcomes.size() != 1 || reply->part.reply || intent.is_repair ||
      intent.is_restore || intent.needs_check ||
      reply->responder.address.node == context_.common.endpoint.get_local_address().node) {
    return nullptr;
  }
  return &reply->responder;
}

void Coordinator::queue_write(std::string_view command, const kv::Responder& responder) {
  const BeginCommand write(command);
  const BeginHeader& header = write.get_header();
  const ReactorContext& common = context_.common;
  if (header.expiry < common.endpoint.get_cluster_time() + min_queued_write_lifetime ||
      *context_.queued_write_bytes * common.reactor_count >
          common.options.write_state_bytes / write_state_to_queue_size_ratio) {
    return send_reply(responder, header.is_retry != 0, {Outcome::Busy});
  }
  const Intent& intent =
      *state_.intents.find_index_intent(write.get_edge(0).record.get_edge(header.type));
  queued_writes_.add_write(intent.id, {std::string(command), responder}, common.reactor.get_time());
  if (intent.phase == IntentPhase::Committed) release_writes(intent, Outcome::Applied);
  schedule_retry_timer();
}

// The proposals are deferred because this can run while an entry applies.
void Coordinator::release_writes(const Intent& intent, Outcome outcome) {
  const bool was_empty = released_writes_.empty();
  const bool is_present = intent.is_add == (outcome == Outcome::Applied);
  for (WriteQueue::Write& write : queued_writes_.take_writes(intent.id, is_present)) {
    released_writes_.push_back(std::move(write));
  }
  if (!was_empty || released_writes_.empty()) return;
  context_.common.reactor.defer(Phase::Process, [weak = weak_from_this()] {
    if (const auto coordinator = weak.lock()) coordinator->propose_released_writes();
  });
}

void Coordinator::propose_released_writes() {
  if (released_writes_.empty()) return;
  for (WriteQueue::Write& write : std::exchange(released_writes_, {})) {
    write.responder.trace.end_stage(trace::Stage::Conflict, context_.common.reactor.get_time());
    propose_begin(write.command, write.responder, {});
  }
}

bool Coordinator::refuse_if_memory_is_full(const kv::Request& request) {
  // Refusing a retry would leave its outcome unknown.
  if (request.is_retry) return false;
  if (state_.changes.needs_commit_time()) {
    const absl::Status status = state_.changes.admit_write(
        /*is_removal=*/WriteCommand(request.payload).get_header().is_add == 0);
    if (!status.ok()) return refuse_for_memory(request, status);
  }
  const size_t limit_bytes = context_.common.options.write_state_bytes;
  const size_t used_bytes = count_limited_outcome_bytes(context_, limit_bytes);
  if (request.priority == kv::Priority::Bulk &&
      (used_bytes >= limit_bytes / 4 * 3 || !has_intent_memory(context_))) {
    send_stalled_reply(request);
    return true;
  }
  if (used_bytes < limit_bytes) return false;
  return refuse_for_memory(request, absl::ResourceExhaustedError(fmt::format(
                                        "recent writes fill write_state_bytes={}", limit_bytes)));
}

bool Coordinator::refuse_for_memory(const kv::Request& request, const absl::Status& error) {
  if (request.priority == kv::Priority::Bulk) {
    send_stalled_reply(request);
  } else {
    state_.shard.send_error(request.responder, error);
  }
  return true;
}

void Coordinator::send_stalled_reply(const kv::Request& request) {
  const size_t edge_count = WriteCommand(request.payload).get_header().edge_count;
  send_reply(request.responder, request.is_retry, Outcomes(edge_count, Outcome::Stalled));
}

bool Coordinator::refuse_if_stalled(const kv::Request& request) {
  if (!context_.stalls.has_stalls()) return false;
  const WriteCommand command(request.payload);
  const WriteHeader& header = command.get_header();
  std::optional<Duration> longest;
  for (size_t index = 0; index < header.edge_count; ++index) {
    longest = std::max(longest, find_stall_duration(header, command.get_record(index)));
  }
  if (header.has_conditions != 0) {
    for (const Guard& guard : parse_conditions(command.get_conditions()).guards) {
      const Key key = get_edge_key(guard.edge, /*time_ms=*/0, SectionKind::Index);
      longest = std::max(longest, context_.stalls.find_stall_duration(key));
    }
  }
  if (!longest) return false;
  if (*longest < unreachable_timeout) {
    send_stalled_reply(request);
  } else {
    state_.shard.send_error(
        request.responder,
        absl::UnavailableError("the shard of a link of the edge is unreachable"));
  }
  return true;
}

std::optional<Duration> Coordinator::find_stall_duration(const WriteHeader& header,
                                                         EdgeRecord record) const {
  if (header.is_add == 0) {
    // The time selects the sub-partitions of split lists. If it is not cached, assumes the newest.
    ForwardList list(state_.shard.get_rows(), state_.shard.get_descriptor().range, state_.intents,
                     record.get_edge(header.type).get_forward_list());
    std::optional<uint64_t> time_ms;
    if (list.load_list() && list.find_time(record.target, time_ms) && !time_ms) return {};
    record.time_ms = time_ms.value_or(max_time_ms);
  }
  const StallTracker& stalls = context_.stalls;
  return std::max(stalls.find_stall_duration(record.get_key(header.type, SectionKind::Forward)),
                  stalls.find_stall_duration(record.get_key(header.type, SectionKind::Reverse)));
}

void Coordinator::send_reply(const kv::Responder& responder, bool is_retry,
                             const Outcomes& outcomes, const ReplyPart& part) {
  if (DividedReply* whole = part.reply.get()) [[unlikely]] {
    std::ranges::copy(outcomes, &whole->outcomes[part.first_index]);
    whole->missing_count -= outcomes.size();
    if (whole->missing_count == 0) send_reply(responder, is_retry, whole->outcomes);
    return;
  }
  char* output = state_.shard.allocate_reply(responder, 1 + outcomes.size());
  output = store_value(output, static_cast<uint8_t>(is_retry));
  for (const Outcome outcome : outcomes) output = store_value(output, outcome);
}

void Coordinator::handle_applied(std::string_view command, const kv::Responder* responder,
                                 const Outcomes& outcomes, const IntentList& intents) {
  schedule_expiry();
  const CommandKind kind = get_command_kind(command);
  if (kind == CommandKind::Begin) return finish_begin(command, responder, outcomes, intents);
  if (kind == CommandKind::Prepare) {
    schedule_retry();
    confirm_earlier_removals(PrepareCommand(command));
  }
  if (responder == nullptr) return;
  if (kind == CommandKind::Commit) {
    send_direct_reply(*responder, outcomes);
    if (contains(outcomes, Outcome::Expired)) {
      return defer_expired_commit(std::string(command), *responder, outcomes);
    }
  }
  send_reply(*responder, /*is_retry=*/false, outcomes);
}

// From its expiry on, no duplicate can change the link, so any later read shows the outcome.
void Coordinator::defer_expired_commit(std::string command, const kv::Responder& responder,
                                       Outcomes outcomes) {
  const size_t size_bytes = command.size();
  state_.shard.defer_write(size_bytes, [this, command = std::move(command), responder,
                                        outcomes = std::move(outcomes)]() mutable {
    const CommitCommand commit(command);
    const CommitHeader& header = commit.get_header();
    for (size_t index = 0; index < outcomes.size(); ++index) {
      if (outcomes[index] != Outcome::Expired) continue;
      const EdgeRecord record = commit.get_edge(index).get_record();
      const std::optional<bool> is_present = observer_.has_reverse_link(header.type, record);
      if (!is_present) continue;
      const Loss* loss = state_.loss_set.find_unrepaired_loss(record.get_edge(header.type),
                                                              record.time_ms, SectionKind::Reverse);
      outcomes[index] = decide_expired_commit(header, *is_present, loss);
    }
    if (contains(outcomes, Outcome::Expired)) {
      return defer_expired_commit(std::move(command), responder, std::move(outcomes));
    }
    send_reply(responder, /*is_retry=*/false, outcomes);
  });
}

void Coordinator::finish_begin(std::string_view command, const kv::Responder* responder,
                               const Outcomes& outcomes, const IntentList& intents) {
  const auto header = load_value<BeginHeader>(command.data());
  ReplyPart part;
  if (header.is_partial != 0 && responder != nullptr) [[unlikely]] {
    part = std::move(reply_parts_.front());
    reply_parts_.erase(reply_parts_.begin());
  }
  if (intents.empty()) {
    if (responder == nullptr) return;
    if (outcomes.size() == 1 && outcomes.front() == Outcome::Busy && !part.reply) {
      return queue_write(command, *responder);
    }
    return send_reply(*responder, header.is_retry != 0, outcomes, part);
  }
  PendingReply* reply = nullptr;
  if (responder != nullptr) {
    reply = context_.replies.acquire();
    *reply = {*responder, header.is_retry != 0, intents.size(), outcomes, std::move(part)};
  }
  IntentList prepared;
  IntentList unprepared;
  uint16_t reply_index = 0;
  for (Intent* intent : intents) {
    while (outcomes[reply_index] != Outcome::Pending) ++reply_index;
    intent->reply = reply;
    intent->reply_index = reply_index++;
    (intent->is_prepared ? prepared : unprepared).push_back(intent);
  }
  if (intents.front()->needs_check) [[unlikely]] {
    // Without a responder, another leader has proposed the command, and can have checked it.
    return responder != nullptr ? start_check(*intents.front(), command) : schedule_retry();
  }
  send_step(WriteStep::Commit, prepared);
  send_step(WriteStep::Prepare, unprepared);
}

void Coordinator::start_check(Intent& intent, std::string_view command) {
  if (!checker_) {
    checker_ = std::make_unique<ConditionChecker>(
        context_, [this](IntentId id, Outcome result) { finish_check(id, result); });
  }
  intent.phase = IntentPhase::Checking;
  const kv::CommandFields fields = kv::parse_fields(BeginCommand(command).get_fields());
  checker_->start_check(intent, parse_conditions(fields.conditions));
}

void Coordinator::finish_check(IntentId id, Outcome result) {
  Intent* intent = state_.intents.find_intent(id);
  if (intent == nullptr) return;
  intent->check_result = result;
  if (result != Outcome::Applied) return propose_local_outcome(*intent, WriteStep::Refuse);
  state_.shard.propose_command(
      std::string(view_bytes(CommandKind::PassCheck)).append(view_bytes(id)), nullptr);
  send_step(intent->is_prepared ? WriteStep::Commit : WriteStep::Prepare, std::array{intent});
}

void Coordinator::report_outcome(Intent& intent, Outcome outcome) {
  PendingReply* reply = std::exchange(intent.reply, nullptr);
  if (outcome == Outcome::Aborted) ++context_.common.statistics.aborted_intent_count;
  if (!queued_writes_.empty()) release_writes(intent, outcome);
  if (reply == nullptr) return;
  reply->outcomes[intent.reply_index] = intent.may_commit() ? outcome : intent.check_result;
  if (--reply->pending_count > 0) return;
  reply->responder.trace.append_response(context_.common.reactor.get_time(),
                                         trace::Stage::SecondHop);
  send_reply(reply->responder, reply->is_retry, reply->outcomes, reply->part);
  context_.replies.release(reply);
}

std::string_view Coordinator::encode_step(WriteStep step, IntentSpan intents) {
  ByteBuffer& buffer = context_.request_buffer;
  buffer.clear();
  buffer.append_value(make_step_header(step, *intents.front(), intents.size()));
  for (const Intent* intent : intents) {
    buffer.append_value(EdgeRecord{intent->edge.source, intent->edge.target, intent->time_ms});
  }
  if (const kv::Responder* responder =
          step == WriteStep::Commit ? find_direct_responder(*intents.front()) : nullptr;
      responder != nullptr && intents.size() == 1) {
    buffer.append_value(responder->address.node);
    buffer.append_value(responder->address.lane);
    buffer.append_value(responder->attempt_id);
    const ReactorContext& common = context_.common;
    trace::append_forwarded_trace(buffer, responder->trace,
                                  common.endpoint.get_local_address().node,
                                  common.reactor.get_time(), common.endpoint.get_cluster_time());
  }
  return buffer.view();
}

void Coordinator::send_step(WriteStep step, IntentSpan intents) {
  if (intents.empty()) return;
  Duration timeout = unreachable_timeout;
  if (step == WriteStep::Prepare) {
    // A prepare must not delay the query that follows its expiry.
    const Duration lifetime =
        intents.front()->request.expiry - context_.common.endpoint.get_cluster_time();
    timeout = std::clamp(lifetime, retry_interval, unreachable_timeout);
  } else if (get_step_section(step) != SectionKind::Reverse) {
    timeout = context_.common.options.stalled_commit_timeout;  // Its reply is not needed.
  }
  if (intents.size() == 1) {
    send_step_request(step, intents, timeout);
    return;
  }
  const auto get_key = [&](const Intent* intent) {
    return intent->get_key(get_step_section(step));
  };
  for (const auto& [shard, group] :
       group_by_shard(context_.common.router.get_routes(), intents, get_key)) {
    send_step_request(step, group, timeout);
  }
}

void Coordinator::send_step_request(WriteStep step, IntentSpan intents, Duration timeout) {
  // The holder of a link asks for the outcome itself if a final step is lost.
  kv::ResponseCallback on_reply = [](const absl::StatusOr<std::string_view>&) {};
  StepRequest* request = nullptr;
  if (step == WriteStep::Prepare || get_step_section(step) == SectionKind::Reverse) {
    request = context_.step_requests.acquire();
    request->coordinator = weak_from_this();
    request->step = step;
    const MonotonicTime now = context_.common.reactor.get_time();
    stall_check_time_ =
        std::min(stall_check_time_, now + context_.common.options.stalled_commit_timeout);
    schedule_retry_timer();
    for (Intent* intent : intents) {
      intent->phase = IntentPhase::Requested;
      intent->requested_step = step;
      intent->request_time = now;
      request->intents.push_back(intent->id);
    }
    on_reply = [&context = context_, request](const absl::StatusOr<std::string_view>& reply) {
      if (const std::shared_ptr<Coordinator> coordinator = request->coordinator.lock()) {
        if (reply.ok()) {
          coordinator->handle_step_reply(*request, reply->substr(1));
        } else {
          coordinator->handle_step_failure(*request);
        }
      }
      context.step_requests.release(request);
    };
  }
  context_.common.router.send_request(intents.front()->get_key(get_step_section(step)).view(),
                                      encode_step(step, intents),
                                      {kv::RequestKind::Write,
                                       kv::Priority::Critical,
                                       context_.common.reactor.get_time() + timeout,
                                       {request, intents.front(), intents.front()->reply, this}},
                                      std::move(on_reply));
}

void Coordinator::resend_idle_intents() {
  // Intents that have the same command header share a command again.
  absl::btree_map<std::string, IntentList> commands;
  IntentList overdue;
  const ClusterTime now = context_.common.endpoint.get_cluster_time();
  for (Intent* intent : state_.intents.list_intents()) {
    if (intent->phase == IntentPhase::New) {
      intent->phase = IntentPhase::Idle;
      schedule_retry();
      continue;
    }
    if (intent->phase == IntentPhase::Overdue) {
      overdue.push_back(intent);
    } else if (intent->phase != IntentPhase::Idle) {
      continue;
    }
    const WriteStep step = choose_retry_step(*intent, now);
    commands[std::string(view_bytes(make_step_header(step, *intent, 0)))].push_back(intent);
  }
  for (const auto& [header, intents] : commands) {
    send_step(load_value<WriteStep>(header.data()), intents);
  }
  for (Intent* intent : overdue) intent->request_time = MonotonicTime::max();
}

// The request stays in flight, because its receiver may only be slow.
void Coordinator::detect_stalls() {
  stall_check_time_ = MonotonicTime::max();
  for (Intent* intent : state_.intents.list_intents()) {
    if (intent->phase != IntentPhase::Requested || intent->request_time == MonotonicTime::max()) {
      continue;
    }
    const MonotonicTime stall_time =
        intent->request_time + context_.common.options.stalled_commit_timeout;
    if (stall_time > context_.common.reactor.get_time()) {
      stall_check_time_ = std::min(stall_check_time_, stall_time);
      continue;
    }
    intent->phase = IntentPhase::Overdue;
    has_intents_to_retry_ = true;
    context_.stalls.report_stall(intent->get_key(get_step_section(intent->requested_step)));
  }
}

void Coordinator::handle_step_reply(const StepRequest& request, std::string_view outcomes) {
  IntentList admitted;
  IntentList misrouted;
  IntentList vetoed;
  for (size_t index = 0; index < request.intents.size(); ++index) {
    Intent* intent = state_.intents.find_intent(request.intents[index]);
    if (!is_awaiting_reply(intent, request.step)) continue;
    switch (static_cast<Outcome>(outcomes[index])) {
      case Outcome::Applied:
        admitted.push_back(intent);
        break;
      case Outcome::UnchangedAfterLoss:
        // A stale link does not show that the conditions were true.
        if (intent->needs_check && !precedes_own_loss(state_, *intent)) {
          finalize_lost_write(*intent);
          break;
        }
        [[fallthrough]];
      case Outcome::Unchanged:
        finalize_unchanged_write(*intent, request.step);
        break;
      case Outcome::Refused:
        if (request.step == WriteStep::Prepare) {
          vetoed.push_back(intent);
        } else {
          propose_outcome(*intent,
                          intent->is_restore ? WriteStep::CancelRestore : WriteStep::Refuse);
        }
        break;
      case Outcome::Aborted:
        propose_outcome(*intent, WriteStep::Abort);
        break;
      case Outcome::Lost:
        finalize_lost_write(*intent);
        break;
      case Outcome::WrongShard:
        misrouted.push_back(intent);
        break;
      default:
        intent->phase = IntentPhase::Idle;
        schedule_retry();
    }
  }
  // Each resend reaches the shard of its first edge and corrects that route, so this terminates.
  send_step(request.step, misrouted);
  if (request.step == WriteStep::Prepare) {
    send_step(WriteStep::Commit, admitted);
    send_step(WriteStep::Veto, vetoed);
  } else {
    confirm_intents(admitted);
  }
}

void Coordinator::handle_step_failure(const StepRequest& request) {
  for (const IntentId id : request.intents) {
    Intent* intent = state_.intents.find_intent(id);
    if (!is_awaiting_reply(intent, request.step)) continue;
    context_.stalls.report_stall(intent->get_key(get_step_section(request.step)));
    intent->phase = IntentPhase::Idle;
    schedule_retry();
  }
}

// An admitted commit is final, so clients and readers need not wait until it is logged here.
void Coordinator::confirm_intents(IntentSpan intents) {
  if (intents.empty()) return;
  IntentList remote_links;
  for (Intent* intent : intents) {
    record_commit(*intent);
    // The reply to a checked add also waits until its PassCheck has applied.
    if (!intent->needs_check || intent->reply == nullptr) report_outcome(*intent, Outcome::Applied);
    if (!intent->records.link) remote_links.push_back(intent);
  }
  send_step(WriteStep::Confirm, remote_links);
  propose_released_writes();
  state_.undecided_links.clear();
  state_.shard.wake_reads();
}

// An add begins only while its edge is absent. Its Confirm can overtake that of the preceding
// removal, and a read that still reverted the removal would then see both links.
void Coordinator::confirm_earlier_removals(const PrepareCommand& prepare) {
  const PrepareHeader& header = prepare.get_header();
  if (header.flags.is_add == 0 || header.flags.is_repair != 0) return;
  for (size_t index = 0; index < header.edge_count; ++index) {
    const EdgeId edge = prepare.get_edge(index).get_record().get_edge(header.type);
    const auto is_earlier_removal = [&](const Intent& intent) {
      return !intent.is_add && !intent.records.index_entry && intent.version < header.version &&
             is_undecided(intent);
    };
    while (Intent* removal = state_.intents.find_intent(edge, is_earlier_removal)) {
      record_commit(*removal);
    }
  }
}

void Coordinator::record_commit(Intent& intent) {
  if (confirmations_.empty()) {
    confirmations_.append_value(CommandKind::ConfirmIntents);
    confirmation_deadline_ = context_.common.reactor.get_time() + retry_interval / 2;
    schedule_retry_timer();
  }
  intent.phase = IntentPhase::Committed;
  confirmations_.append_value(intent.id);
}

// The presence of the reverse link shows the outcome only if no later write of the link has begun,
// and only applying the command to the intent proves that.
void Coordinator::propose_outcome(Intent& intent, WriteStep step) {
  if (!intent.records.link) send_step(step, std::array{&intent});
  propose_local_outcome(intent, step);
}

// The write has expired, and its reverse link is in the requested state. That proves a commit, and
// so a prepare, unless the link was in that state before: as for a repair, or after a loss.
void Coordinator::finalize_unchanged_write(Intent& intent, WriteStep answered_step) {
  if (answered_step != WriteStep::Query) return propose_outcome(intent, WriteStep::Confirm);
  if (intent.is_repair || intent.is_restore) {
    return propose_outcome(intent, WriteStep::ExpireRepair);
  }
  confirm_if_prepared(intent, /*requires_proof=*/false);
}

// The write can have been acknowledged, so an intact range keeps it, and the repair completes it.
// After a loss of this range, a forward link in another shard decides for itself. An add that needs
// a check was not acknowledged, and its conditions can have been false.
void Coordinator::finalize_lost_write(Intent& intent) {
  if (precedes_own_loss(state_, intent)) return propose_local_outcome(intent, WriteStep::Abort);
  if (intent.needs_check && intent.is_prepared) return propose_outcome(intent, WriteStep::Abort);
  confirm_if_prepared(intent, /*requires_proof=*/intent.needs_check);
}

void Coordinator::confirm_if_prepared(Intent& intent, bool requires_proof) {
  if (intent.is_prepared) return propose_outcome(intent, WriteStep::Confirm);
  intent.phase = IntentPhase::Requested;
  intent.request_time = MonotonicTime::max();
  auto on_checked = [weak = weak_from_this(), id = intent.id](absl::StatusOr<bool> can_commit) {
    const std::shared_ptr<Coordinator> self = weak.lock();
    Intent* checked = self ? self->state_.intents.find_intent(id) : nullptr;
    if (checked == nullptr || checked->phase != IntentPhase::Requested) return;
    if (can_commit.ok()) {
      return self->propose_outcome(*checked, *can_commit ? WriteStep::Confirm : WriteStep::Abort);
    }
    checked->phase = IntentPhase::Idle;
    self->schedule_retry();
  };
  check_forward_link(context_.common.router, intent, requires_proof,
                     context_.common.reactor.get_time() + unreachable_timeout,
                     std::move(on_checked));
}

void Coordinator::propose_local_outcome(Intent& intent, WriteStep step) {
  intent.phase = IntentPhase::Finalizing;
  const std::array intents{&intent};
  ByteBuffer command;
  append_command(WriteCommand(encode_step(step, intents)), /*is_retry=*/false, command);
  propose_step({command.data(), command.size()}, nullptr);
}

void Coordinator::propose_confirmations() {
  if (confirmations_.empty()) return;
  state_.shard.propose_command(confirmations_.view(), nullptr);
  confirmations_.clear();
}

void Coordinator::schedule_retry() {
  has_intents_to_retry_ = true;
  schedule_retry_timer();
}

// Asking a timer whether it is scheduled would take a cache miss for each write.
void Coordinator::schedule_retry_timer() {
  if (!std::exchange(is_retry_scheduled_, true)) retry_timer_->schedule_after(retry_interval);
}

void Coordinator::retry_intents() {
  is_retry_scheduled_ = false;
  const MonotonicTime now = context_.common.reactor.get_time();
  // Recent confirmations will probably share the entry of another write.
  if (now >= confirmation_deadline_) propose_confirmations();
  if (now >= stall_check_time_) detect_stalls();
  for (const WriteQueue::Write& write : queued_writes_.take_overdue_writes(now - retry_interval)) {
    send_reply(write.responder, BeginCommand(write.command).get_header().is_retry != 0,
               {Outcome::Busy});
  }
  deferred_begins_.refuse_overdue_senders(now, [this](const kv::Responder& responder) {
    state_.shard.send_error(responder,
                            absl::ResourceExhaustedError("a leader's disk is congested"));
  });
  if (!confirmations_.empty() || !queued_writes_.empty() || !deferred_begins_.empty() ||
      stall_check_time_ != MonotonicTime::max()) {
    schedule_retry_timer();
  }
  if (std::exchange(has_intents_to_retry_, false)) resend_idle_intents();
  if (stall_check_time_ < now + retry_interval) retry_timer_->schedule_at(stall_check_time_);
}

void Coordinator::schedule_expiry() {
  if (!is_expiry_scheduled_ && state_.outcomes.get_next_expiry()) {
    is_expiry_scheduled_ = true;
    expiry_timer_->schedule_after(expiry_interval);
  }
}

// Shard time advances only with the log, so an idle shard needs an entry to drop its outcomes.
void Coordinator::expire_outcomes() {
  is_expiry_scheduled_ = false;
  const std::optional<ClusterTime> expiry = state_.outcomes.get_next_expiry();
  if (expiry && *expiry <= context_.common.endpoint.get_cluster_time()) {
    state_.shard.propose_command(view_bytes(CommandKind::ConfirmIntents), nullptr);
  }
  schedule_expiry();
}

}  // namespace hivegraph::graph
