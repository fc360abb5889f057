#include "graph/bulk/bulk_leader.h"

#include <absl/container/flat_hash_set.h>

#include "graph/bulk/row_batch.h"
#include "graph/bulk/run_driver.h"
#include "graph/bulk/shard_pass.h"
#include "graph/read_messages.h"
#include "graph/shard/commands.h"
#include "runtime/core_scheduler.h"

namespace hivegraph::graph {
namespace {

// Beside interactive requests, rows are logged in commands of about this size, one at a time.
constexpr size_t paced_command_size_bytes = 8 * kibibyte;
constexpr Duration fence_check_interval = 10s;
// Placement starts to move a sub-partition within this time of its split or its last move.
constexpr Duration settlement_duration = 3500ms;

void write_group(ShardState& state, const RowsCommand& command, const RowGroup& group,
                 storage::MutationBatch& batch) {
  const KeyRange& range = state.shard.get_descriptor().range;
  const Section section = group.get_section(command.type);
  const bool is_inside = section.is_vertex_inside(range);
  const bool has_values = has_row_value(group.kind);
  if (has_values) state.property_types.types.insert(command.type);
  if (is_inside && !has_values && group.kind != RowKind::Index) {
    // The suffixes are already those of the keys.
    std::array<char, position_key_size_bytes> key;
    char* const suffix = store_bytes(key.data(), section.get_start_key());
    for (size_t offset = RowBatchBuilder::group_header_size_bytes; offset < group.bytes.size();
         offset += link_size_bytes) {
      std::memcpy(suffix, &group.bytes[offset], link_size_bytes);
      batch.add_mutation({storage::RowFamily::Packed, command.is_deletion, view_bytes(key)});
    }
    return;
  }
  group.visit_rows([&](Link link, std::string_view value) {
    if (!is_inside && !range.contains(get_row_key(section, link).view())) return;
    if (!has_values) return write_link_row(batch, section, link, !command.is_deletion);
    batch.add_mutation({storage::RowFamily::General, command.is_deletion,
                        get_properties_key(section, link).view(), value});
  });
}

absl::StatusOr<std::string> apply_rows(ShardState& state, const RowsCommand& command,
                                       storage::MutationBatch& batch) {
  RETURN_IF_ERROR(state.bulk.check_fence(command.type, command.fence));
  batch.mark_bulk_load();
  visit_groups(command.batch,
               [&](const RowGroup& group) { write_group(state, command, group, batch); });
  return encode(state.shard.get_descriptor().range);
}

absl::StatusOr<std::string> apply_update(ShardState& state, const RunUpdate& update,
                                         BulkLeader* leader) {
  BulkRun& run = state.bulk.get_runs()[update.type];
  if (update.action == RunAction::Begin && !run.is_active() &&
      state.changes.get_retention().is_enabled()) {
    return absl::FailedPreconditionError(
        "a bulk load writes no change records, so it is refused while a change retention is set");
  }
  const auto now = static_cast<uint64_t>(state.shard.get_shard_time().time_since_epoch() / 1us);
  RETURN_IF_ERROR(apply_run_update(run, update, now));
  if (leader != nullptr) leader->update_driver(update.type);
  return encode(run);
}

}  // namespace

void apply_bulk_command(ShardState& state, std::string_view command, const kv::Responder* responder,
                        storage::MutationBatch& batch, BulkLeader* leader) {
  absl::StatusOr<std::string> reply;
  switch (const BulkMessageKind kind = get_bulk_message_kind(command)) {
    case BulkMessageKind::UpdateRun:
      reply = apply_update(state, parse_bulk_message<RunUpdate>(command), leader);
      break;
    case BulkMessageKind::SetFence: {
      const auto [type, fence] = parse_bulk_message<FenceCommand>(command);
      state.bulk.raise_fence(type, fence);
      if (leader != nullptr) leader->watch_fences();
      if (responder == nullptr) break;
      StepReply shard = describe_shard(state, type);
      shard.has_ended_run =
          state.bulk.get_fence(type) >= BulkFence{.token = fence.token, .phase = FencePhase::Open};
      shard.has_passed_check = state.bulk.has_passed_check(type, fence.token);
      shard.is_unsettled = leader != nullptr && leader->may_split_list(type);
      reply = encode(shard);
      break;
    }
    case BulkMessageKind::WriteRows:
      reply = apply_rows(state, parse_bulk_message<RowsCommand>(command), batch);
      break;
    default:
      // A replica that skipped a command of a later release would diverge.
      fail_check(__FILE__, __LINE__, "unknown bulk command {}", static_cast<int>(kind));
  }
  if (responder == nullptr) return;
  if (!reply.ok()) return state.shard.send_error(*responder, reply.status());
  state.shard.send_reply(*responder, *reply);
}

bool has_loaded_rows(std::string_view command) {
  return get_bulk_message_kind(command) == BulkMessageKind::WriteRows &&
         parse_bulk_message<RowsCommand>(command).fence.phase == FencePhase::Loading;
}

absl::Status admit_read(const BulkState& state, const kv::Request& request) {
  const auto kind = load_value<ReadKind>(request.payload.data());
  // The two scans check the fences themselves, because those can change between their steps.
  if (kind == ReadKind::Probe || kind == ReadKind::RevokeSeal || kind == ReadKind::Losses ||
      kind == ReadKind::Digest || kind == ReadKind::Vertices) {
    return absl::OkStatus();
  }
  return state.check_open(Section::from_key(request.key).get_type());
}

// The later steps of a write pass. It began before its type closed, or after the run's last row.
absl::Status admit_write(const BulkState& state, const kv::Request& request) {
  if (load_value<WriteStep>(request.payload.data()) != WriteStep::Begin) return absl::OkStatus();
  const WriteCommand write(request.payload);
  // The refused read of a guard would mark its shard as stalled, and so delay other types' writes.
  if (write.get_header().has_conditions != 0) {
    for (const Guard& guard : parse_conditions(write.get_conditions()).guards) {
      if (state.is_closed(guard.edge.type)) {
        return absl::UnavailableError("a bulk load of the edge type of a guard is in progress");
      }
    }
  }
  return state.check_open(write.get_header().type);
}

// The pass indexes every list that it finds divided or long. But it can have passed a short one.
std::optional<std::string> prepare_loaded_list_split(const ShardState& state,
                                                     storage::RowReader& rows, const ListId& list,
                                                     FencePhase phase) {
  const Section section(list);
  if (phase != FencePhase::Finishing ||
      !is_list_undivided(state.shard.get_descriptor().range, section)) {
    return "";
  }
  std::vector<Link> links;
  const size_t max_count = get_max_short_list_size(state.options);
  if (!SectionRows(rows, section).read_links({}, ScanOrder::Ascending, max_count + 1, links)) {
    return std::nullopt;
  }
  if (links.size() > max_count) return "";
  absl::flat_hash_set<VertexId> targets;
  ByteBuffer suffixes;
  for (const Link link : links) {
    if (targets.insert(link.neighbor).second) store_suffix(suffixes.extend(link_size_bytes), link);
  }
  return format_index_command(list, suffixes.view());
}

// The requests of an earlier leader's driver can still arrive, so each run takes a new step.
BulkLeader::BulkLeader(ShardState& state, ReactorContext& context, SplitPolicy& split_policy,
                       RowPacer& row_pacer)
    : state_(state), context_(context), split_policy_(split_policy), row_pacer_(row_pacer) {
  watch_fences();
  for (const auto& [type, run] : state.bulk.get_runs()) {
    if (!needs_driver(run.state)) continue;
    drivers_[type].step = run.step;
    propose_update({.action = RunAction::Advance,
                    .type = type,
                    .token = run.token,
                    .step = run.step,
                    .next_state = run.state});
  }
}

void BulkLeader::watch_fences() {
  if (!state_.bulk.has_closed_types()) return watch_timer_.reset();
  if (!watch_timer_) watch_timer_ = context_.reactor.create_timer([this] { check_fences(); });
  watch_timer_->schedule_after(fence_check_interval);
}

void BulkLeader::check_fences() {
  for (const auto& [type, fence] : state_.bulk.get_saved().fences) {
    if (fence.phase != FencePhase::Open)
      spawn_task(reconcile_fence(context_, state_.shard.get_descriptor().range.start, type, fence));
  }
  watch_timer_->schedule_after(fence_check_interval);
}

void BulkLeader::propose_update(const RunUpdate& update) {
  state_.shard.propose_command(format_bulk_message(BulkMessageKind::UpdateRun, update), nullptr);
}

void BulkLeader::update_driver(EdgeType type) {
  const BulkRun& run = state_.bulk.get_runs()[type];
  Driver& driver = drivers_[type];
  if (driver.step == run.step) return;
  driver = {run.step, std::make_shared<bool>()};
  if (!needs_driver(run.state)) return;
  context_.reactor.post(
      lifetime_.guard_callback([this, type, run, is_current = std::weak_ptr(driver.is_current)] {
        spawn_task(drive_run_step(context_, type, run, is_current),
                   [this, is_current](const RunUpdate& update) {
                     if (!is_current.expired()) propose_update(update);
                   });
      }));
}

void BulkLeader::receive_write(const kv::Request& request) {
  if (get_bulk_message_kind(request.payload) == BulkMessageKind::WriteRows) {
    return receive_rows(request);
  }
  state_.shard.propose_command(request.payload, &request.responder);
}

// Only apply checks the fence, because a deposed leader can lack the current one.
void BulkLeader::receive_rows(const kv::Request& request) {
  CoreScheduler& scheduler = context_.reactor.get_scheduler();
  if (!scheduler.has_interactive_load()) {
    state_.shard.propose_command(request.payload, &request.responder);
    return;
  }
  const MonotonicTime now = context_.reactor.get_time();
  const double backlog = std::max(scheduler.get_backlog(WorkClass::Rewrite),
                                  scheduler.get_backlog(WorkClass::Checkpoint));
  const auto interval = row_pacer_.reserve_interval(
      request.payload.size(), scheduler.get_cpu_share(WorkClass::Bulk, now), backlog, now);
  if (interval) {
    spawn_task(propose_paced_rows(std::string(request.payload), request.responder, *interval));
    return;
  }
  // The router resends the whole batch soon after a refusal.
  run_after(context_.reactor, RowPacer::max_delay / 2,
            lifetime_.guard_callback([this, responder = request.responder] {
              state_.shard.send_error(
                  responder, absl::ResourceExhaustedError("bulk rows yield to other requests"));
            }));
}

// A fence never falls, so the reply to the last command holds for all.
Task<> BulkLeader::propose_paced_rows(std::string bytes, kv::Responder responder,
                                      RowPacer::Interval interval) {
  auto command = parse_bulk_message<RowsCommand>(bytes);
  const auto total_bytes = std::max<int64_t>(std::ssize(command.batch), 1);
  for (ByteReader input(command.batch);;) {
    const std::string_view rest = input.get_remaining();
    const MonotonicTime due_time =
        interval.start_time + (interval.duration * (total_bytes - std::ssize(rest)) / total_bytes);
    co_await await_callback([&](auto on_due) {
      const MonotonicTime now = context_.reactor.get_time();
      run_after(context_.reactor, std::max(due_time, now) - now,
                lifetime_.guard_callback(std::move(on_due)));
    });
    size_t size_bytes = 0;
    while (!input.empty() && size_bytes < paced_command_size_bytes) {
      size_bytes += RowGroup::read_group(input).bytes.size();
    }
    command.batch = rest.substr(0, size_bytes);
    const kv::ProposalNumber proposal =
        state_.shard.propose_command(format_bulk_message(BulkMessageKind::WriteRows, command),
                                     input.empty() ? &responder : nullptr);
    if (input.empty()) co_return;
    while (!state_.shard.has_applied(proposal)) {
      co_await await_callback(
          [&](auto on_applied) { state_.shard.defer_write(bytes.size(), std::move(on_applied)); });
    }
  }
}

bool BulkLeader::is_unsettled() {
  const kv::ShardDescriptor& shard = state_.shard.get_descriptor();
  if (shard.range.start.size() != position_key_size_bytes) return false;
  const MonotonicTime now = context_.reactor.get_time();
  if (std::exchange(configuration_, shard.configuration) != shard.configuration) change_time_ = now;
  return now < change_time_ + settlement_duration &&
         context_.router.get_routes().list_nodes().size() > shard.configuration.members.size();
}

BulkRun BulkLeader::find_run(std::optional<EdgeType> type) const {
  for (const auto& [run_type, run] : state_.bulk.get_runs()) {
    if (type ? run_type == *type : run.is_active()) return run;
  }
  return {};
}

void BulkLeader::execute_read(const kv::Request& request) {
  kv::Shard& shard = state_.shard;
  const KeyRange& range = shard.get_descriptor().range;
  switch (get_bulk_message_kind(request.payload)) {
    case BulkMessageKind::ReadRun:
      return shard.send_reply(
          request.responder,
          encode(find_run(parse_bulk_message<std::optional<EdgeType>>(request.payload))));
    case BulkMessageKind::Describe:
      return shard.send_reply(request.responder, encode(StepReply{.next_key = range.end,
                                                                  .is_unsettled = is_unsettled()}));
    case BulkMessageKind::Split:
      if (request.key != range.start) shard.request_split(request.key);
      return shard.send_reply(request.responder, encode(range));
    default:
      return start_shard_pass(state_, context_, split_policy_, lifetime_, request);
  }
}

}  // namespace hivegraph::graph
