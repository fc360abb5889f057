#include "kv/replica/effect_stream.h"

#include "base/varint.h"

namespace hivegraph::kv {
namespace {

// The first is longer, so that a follower stops waiting before its leader stops sending.
constexpr Duration subscription_duration = 2s;
constexpr Duration active_duration = 1s;
constexpr Duration max_wait_duration = 200ms;

constexpr size_t max_spare_capacity_bytes = 64 * kibibyte;
constexpr size_t max_idle_queue_capacity_bytes = 2 * kibibyte;

// Shared by the replicas of a reactor, so that recording needs no allocation.
thread_local std::unique_ptr<EntryEffects> spare_effects;

}  // namespace

EffectsMessage parse_effects_message(std::string_view bytes) {
  ByteReader input(bytes);
  EffectsMessage message{.shard = input.read_value<ShardId>()};
  read_varints(input, message.position.term, message.position.index);
  message.effects = {input.read_bytes(read_varint(input)), input.get_remaining()};
  HIVEGRAPH_CHECK(input.ok(), "malformed effects message of {} bytes", bytes.size());
  return message;
}

void EffectSender::add_subscriber(NodeId node, MonotonicTime now) {
  auto* subscription = std::ranges::find(subscriptions_, node, &Subscription::node);
  if (subscription == subscriptions_.end()) subscription = &subscriptions_.emplace_back(node);
  subscription->end_time = now + subscription_duration;
}

void EffectSender::begin_entry(MonotonicTime now) {
  const auto lapsed = std::ranges::remove_if(subscriptions_, [&](const Subscription& subscription) {
    return subscription.end_time <= now;
  });
  subscriptions_.resize(subscriptions_.size() - lapsed.size());
  if (!subscriptions_.empty()) force_recording();
}

void EffectSender::force_recording() {
  if (!effects_)
    effects_ = spare_effects ? std::move(spare_effects) : std::make_unique<EntryEffects>();
  effects_->clear();
}

void EffectSender::finish_entry(rpc::Endpoint& endpoint, const ReplicaName& name,
                                raft::Position position) {
  if (!effects_) [[likely]]
    return;
  std::unique_ptr<EntryEffects> effects = std::move(effects_);
  std::array<char, sizeof(ShardId) + (3 * max_varint_size_bytes)> buffer;
  char* end = store_value(buffer.data(), name.shard);
  for (const uint64_t value : {position.term, position.index, /*observations*/ uint64_t{0}}) {
    end = store_varint(end, value);
  }
  const std::string_view header(buffer.data(), end);
  const size_t size_bytes = header.size() + effects->size();
  if (size_bytes > rpc::max_message_size_bytes / 4) return;
  for (const Subscription& subscription : subscriptions_) {
    char* output = endpoint.allocate_message({subscription.node, name.lane}, message_types::effects,
                                             size_bytes);
    store_bytes(store_bytes(output, header), effects->view());
  }
  if (effects->capacity() <= max_spare_capacity_bytes) {
    spare_effects = std::move(effects);
  }
}

void EffectReceiver::add_effects(raft::Position position, EffectsView effects, MonotonicTime now,
                                 size_t max_size_bytes) {
  if (position.index <= last_received_index_) return;
  last_received_index_ = position.index;
  active_until_ = now + active_duration;
  discard_taken_effects();
  const size_t size_bytes = sizeof(position) + (2 * sizeof(uint32_t)) +
                            effects.observations.size() + effects.changes.size();
  if (queue_.size() - taken_size_bytes_ + size_bytes > max_size_bytes) return;
  queue_.reserve(queue_.size() + size_bytes);
  queue_.append_value(position);
  queue_.append_string(effects.observations);
  queue_.append_string(effects.changes);
}

// Moving the rest only once it is the smaller half takes constant amortized time for each byte.
void EffectReceiver::discard_taken_effects() {
  const std::string_view rest = queue_.view().substr(taken_size_bytes_);
  if (rest.size() >= taken_size_bytes_) return;
  taken_size_bytes_ = 0;
  const ByteBuffer oversized_queue =
      queue_.capacity() > max_idle_queue_capacity_bytes ? std::exchange(queue_, {}) : ByteBuffer();
  queue_.clear();
  queue_.append(rest);
}

std::optional<EffectsView> EffectReceiver::take_effects(raft::Position position) {
  for (ByteReader input(queue_.view().substr(taken_size_bytes_)); !input.empty();) {
    const auto queued_position = input.read_value<raft::Position>();
    if (queued_position.index > position.index) break;
    const EffectsView effects{input.read_string(), input.read_string()};
    taken_size_bytes_ = queue_.size() - input.get_remaining().size();
    if (queued_position == position) return effects;
  }
  return std::nullopt;
}

void EffectReceiver::prefetch_queue() const {
  const std::string_view next = queue_.view().substr(taken_size_bytes_, 4 * cache_line_size_bytes);
  if (!next.empty()) prefetch_range(next.begin(), next.end());
}

std::string_view EffectReceiver::get_next_changes() const {
  ByteReader input(queue_.view().substr(taken_size_bytes_));
  input.read_value<raft::Position>();
  input.read_string();
  return input.read_string();
}

std::optional<MonotonicTime> EffectReceiver::get_wait_deadline(raft::Index index,
                                                               MonotonicTime now) {
  if (!is_active(now) || index <= last_received_index_) return std::nullopt;
  if (std::exchange(awaited_index_, index) != index) wait_deadline_ = now + max_wait_duration;
  if (now < wait_deadline_) return wait_deadline_;
  active_until_ = now;
  return std::nullopt;
}

}  // namespace hivegraph::kv
