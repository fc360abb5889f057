#include "kv/replica/effect_stream.h"

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

// The first is longer, so that a follower stops waiting before its leader stops sending.
constexpr Duration subscription_duration = 2s;
constexpr Duration active_duration = 1s;
constexpr Duration max_wait_duration = 200ms;

size_t get_size_bytes(const EffectsMessage& message) {
  return sizeof(message) + message.observations.size() + message.changes.size();
}

}  // namespace

void EffectSender::add_subscriber(NodeId node, MonotonicTime now) {
  subscription_ends_[node] = now + subscription_duration;
}

void EffectSender::begin_entry(MonotonicTime now) {
  if (subscription_ends_.empty()) [[likely]]
    return;
  absl::erase_if(subscription_ends_, [&](const auto& entry) { return entry.second <= now; });
  if (!subscription_ends_.empty()) effects_.emplace();
}

void EffectSender::finish_entry(rpc::Endpoint& endpoint, const ReplicaName& name,
                                raft::Position position) {
  if (!effects_) [[likely]]
    return;
  const std::string message =
      encode(EffectsMessage{name.shard, position, std::string(effects_->observations.view()),
                            std::string(effects_->changes.view())});
  effects_.reset();
  if (message.size() > rpc::max_message_size_bytes / 4) return;
  for (const auto& [node, end_time] : subscription_ends_) {
    endpoint.send_message({node, name.lane}, message_types::effects, message);
  }
}

void EffectReceiver::add_effects(EffectsMessage message, MonotonicTime now, size_t max_size_bytes) {
  if (message.position.index <= last_received_index_) return;
  last_received_index_ = message.position.index;
  active_until_ = now + active_duration;
  if (size_bytes_ + get_size_bytes(message) > max_size_bytes) return;
  size_bytes_ += get_size_bytes(queue_.emplace_back(std::move(message)));
}

std::optional<EffectsMessage> EffectReceiver::take_effects(raft::Position position) {
  std::optional<EffectsMessage> message;
  for (; !queue_.empty() && queue_.front().position.index <= position.index; queue_.pop_front()) {
    size_bytes_ -= get_size_bytes(queue_.front());
    if (queue_.front().position == position) message = std::move(queue_.front());
  }
  return message;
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
