#include "graph/shard/sealer.h"

#include "graph/read_messages.h"

namespace hivegraph::graph {
namespace {

// A sub-partition that has just been written is not sealed for this many probe intervals.
constexpr int reseal_interval_count = 10;
// Further writes are proposed at once. They apply as Busy, and their senders retry.
constexpr size_t max_held_write_count = 16;
constexpr Duration revocation_timeout = 5s;

}  // namespace

Sealer::Sealer(ShardState& state, ReactorContext& context, Coordinator& coordinator)
    : state_(state),
      context_(context),
      coordinator_(coordinator),
      release_timer_(context.reactor.create_timer([this] { release_writes(); })) {}

Sealer::Phase Sealer::get_phase() const {
  return phase_ == Phase::Unsealing && state_.seals.holder_keys.empty() ? Phase::Idle : phase_;
}

std::optional<bool> Sealer::is_sealable(const SectionRows& list) const {
  const KeyRange& range = state_.shard.get_descriptor().range;
  // The abort of a removal restores its link in spite of a seal, so no intent may remain.
  if (!state_.intents.empty() || !list.get_section().parse_position_key(range.start) ||
      !list.get_section().parse_position_key(range.end) || get_phase() != Phase::Idle ||
      context_.reactor.get_time() < next_seal_time_) {
    return false;
  }
  const std::optional<bool> has_links = list.has_links();
  return has_links ? std::optional(!*has_links) : std::nullopt;
}

Sealer::SealStatus Sealer::request_seal(const SectionRows& list, std::string_view holder_key) {
  const std::optional<bool> can_seal = is_sealable(list);
  if (can_seal != true) return can_seal ? SealStatus::Refused : SealStatus::Pending;
  phase_ = Phase::Idle;
  if (state_.seals.holder_keys.contains(std::string(holder_key))) return SealStatus::Granted;
  if (proposed_holder_keys_.emplace(holder_key).second)
    propose_command(CommandKind::Seal, holder_key);
  return SealStatus::Pending;
}

bool Sealer::hold_write(const kv::Request& request) {
  if (phase_ == Phase::Unsealing || held_writes_.size() == max_held_write_count ||
      !writes_sealed_list(WriteCommand(request.payload))) {
    return false;
  }
  HeldWrite& held = held_writes_.emplace_back(HeldWrite{std::string(request.payload), request});
  held.request.key = held.request.payload = {};
  // The held writes are answered before their senders consider this shard stalled.
  if (held_writes_.size() == 1) {
    release_timer_->schedule_after(context_.options.stalled_commit_timeout / 2);
  }
  if (phase_ == Phase::Idle) revoke_seals();
  return true;
}

bool Sealer::writes_sealed_list(const WriteCommand& command) const {
  const WriteHeader& header = command.get_header();
  if (header.step != WriteStep::Prepare && header.step != WriteStep::Commit) return false;
  for (size_t index = 0; index < header.edge_count; ++index) {
    const Key key = command.get_record(index).get_key(header.type, get_step_section(header.step));
    if (state_.seals.is_sealed(Section::from_key(key.view()))) return true;
  }
  return false;
}

void Sealer::revoke_seals() {
  phase_ = Phase::Revoking;
  pending_revocation_count_ = state_.seals.holder_keys.size();
  has_failed_revocation_ = false;
  const auto on_reply = [this](const absl::StatusOr<std::string_view>& reply) {
    has_failed_revocation_ |= !reply.ok();
    if (--pending_revocation_count_ == 0) finish_revocation();
  };
  const MonotonicTime deadline = context_.reactor.get_time() + revocation_timeout;
  const KeyRange& range = state_.shard.get_descriptor().range;
  for (const std::string& holder_key : state_.seals.holder_keys) {
    const Section section = Section::from_key(holder_key);
    const std::optional<Link> end = section.parse_position_key(range.end);
    const ReadRequest request{.kind = ReadKind::RevokeSeal,
                              .range = {section.parse_position_key(range.start).value_or(max_link),
                                        end ? get_successor(*end) : min_link}};
    context_.router.send_request(holder_key, view_bytes(request),
                                 {kv::RequestKind::Read, kv::Priority::Critical, deadline},
                                 lifetime_.guard_callback(on_reply));
  }
}

void Sealer::finish_revocation() {
  next_seal_time_ =
      context_.reactor.get_time() + reseal_interval_count * context_.options.gap_probe_interval;
  phase_ = has_failed_revocation_ ? Phase::Idle : Phase::Unsealing;
  if (phase_ == Phase::Unsealing) {
    proposed_holder_keys_.clear();
    propose_command(CommandKind::Unseal, {});
  }
  release_writes();
}

void Sealer::release_writes() {
  for (HeldWrite& held : std::exchange(held_writes_, {})) {
    held.request.payload = held.payload;
    coordinator_.receive_write(held.request);
  }
}

void Sealer::propose_command(CommandKind kind, std::string_view holder_key) {
  std::string command(view_bytes(kind));
  command += holder_key;
  state_.shard.propose_command(command, nullptr);
}

}  // namespace hivegraph::graph
