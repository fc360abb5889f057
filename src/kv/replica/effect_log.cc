#include "kv/replica/effect_log.h"

#include "base/varint.h"

namespace hivegraph::kv {
namespace {

constexpr std::string_view record_prefix("\1\0\0\0", 4);
constexpr size_t max_retained_buffer_bytes = 256 * kibibyte;

EffectLog::Item read_item(ByteReader& input) {
  EffectLog::Item item{.shard = input.read_value<ShardId>()};
  size_t observation_bytes = 0;
  size_t change_bytes = 0;
  read_varints(input, item.replica, item.position.term, item.position.index, observation_bytes,
               change_bytes);
  item.effects = {input.read_bytes(observation_bytes), input.read_bytes(change_bytes)};
  return item;
}

}  // namespace

bool EffectLog::is_effect_record(std::string_view record) {
  return record.starts_with(record_prefix);
}

absl::Status EffectLog::visit_items(std::string_view record,
                                    absl::FunctionRef<void(const Item&, std::string_view)> visit) {
  for (ByteReader input(record.substr(record_prefix.size())); !input.empty();) {
    const std::string_view bytes = input.get_remaining();
    const Item item = read_item(input);
    if (!input.ok()) return absl::InternalError("the log holds malformed effects");
    visit(item, bytes.substr(0, bytes.size() - input.get_remaining().size()));
  }
  return absl::OkStatus();
}

void EffectLog::add_item(const Item& item) {
  const auto& [observations, changes] = item.effects;
  if (record_.empty()) record_.append(record_prefix);
  record_.append_value(item.shard);
  append_varints(record_, item.replica, item.position.term, item.position.index,
                 observations.size(), changes.size());
  record_.append(observations);
  record_.append(changes);
}

void EffectLog::clear_record() {
  record_.clear();
  if (record_.capacity() > max_retained_buffer_bytes) record_ = {};
}

void EffectLog::add_recovered_items(ShardId shard, std::string items) {
  RecoveredItems& recovered = recovered_[shard];
  recovered.bytes = std::make_unique<const std::string>(std::move(items));
  recovered.remaining = *recovered.bytes;
}

bool EffectLog::has_recovered_items(ShardId shard, raft::Index index) const {
  const auto recovered = recovered_.find(shard);
  if (recovered == recovered_.end()) return false;
  ByteReader input(recovered->second.remaining);
  return !input.empty() && read_item(input).position.index <= index + 1;
}

std::optional<EffectsView> EffectLog::take_recovered_effects(ShardId shard,
                                                             raft::Position position) {
  if (recovered_.empty()) [[likely]]
    return std::nullopt;
  const auto recovered = recovered_.find(shard);
  if (recovered == recovered_.end()) return std::nullopt;
  std::string_view& remaining = recovered->second.remaining;
  for (ByteReader input(remaining); !input.empty();) {
    const Item item = read_item(input);
    if (item.position.index > position.index) break;
    remaining = input.get_remaining();
    if (item.position == position) return item.effects;
  }
  return std::nullopt;
}

}  // namespace hivegraph::kv
