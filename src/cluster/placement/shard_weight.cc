#include "cluster/placement/shard_weight.h"

#include <algorithm>
#include <numeric>

namespace hivegraph::cluster {
namespace {

constexpr size_t position_size_bytes = 7;
constexpr uint64_t position_count = uint64_t{1} << 8 * position_size_bytes;
constexpr double max_load_factor = 8;

// Returns the key's prefix and following bytes as a big-endian number.
uint64_t get_key_position(std::string_view key) {
  uint64_t position = 0;
  for (size_t index = 0; index <= position_size_bytes; ++index) {
    position = position << 8 | (index < key.size() ? static_cast<uint8_t>(key[index]) : 0);
  }
  return position;
}

}  // namespace

ShardWeight compute_shard_weight(const kv::ShardDescriptor& shard,
                                 const std::map<char, KeySpacePolicy>& policies) {
  const KeyRange& range = shard.range;
  ShardWeight weight{.group = range.start.substr(0, 1), .lane = shard.lane};
  const auto policy = policies.find(range.start.front());
  if (policy == policies.end()) return weight;
  // The shards at both ends of a spread group extend over other hashes, and weigh by those.
  const uint64_t width = get_key_position(range.end) - get_key_position(range.start);
  const bool is_hashed_space = policy->second.get_initial_split_keys != nullptr;
  const auto& get_spread_group = policy->second.get_spread_group;
  const std::string spread_group = get_spread_group ? get_spread_group(range) : "";
  if (!is_hashed_space || width == 0) {
    weight.group += spread_group;
  } else if (!spread_group.empty()) {
    weight.adjacent_group = weight.group + spread_group;
  }
  weight.is_hashed = is_hashed_space && weight.group.size() == 1;
  if (weight.is_hashed) weight.replica_weight = static_cast<double>(width) / position_count;
  return weight;
}

std::string compute_middle_key(const KeyRange& range) {
  const uint64_t middle = std::midpoint(get_key_position(range.start), get_key_position(range.end));
  const std::string_view little_endian = view_bytes(middle);
  // The last byte completes a 64-bit hash.
  return std::string(little_endian.rbegin(), little_endian.rend()) + '\0';
}

void LoadFactorFilter::add_sample(double ratio, MonotonicTime now, Duration period) {
  const auto sample = static_cast<int>(std::clamp(ratio, 1.0, max_load_factor));
  if ((sample - factor_) * (candidate_ - factor_) <= 0) {
    candidate_ = sample;
    deviation_start_time_ = now;
    return;
  }
  candidate_ = sample > factor_ ? std::min(candidate_, sample) : std::max(candidate_, sample);
  if (now - deviation_start_time_ >= period) factor_ = candidate_;
}

}  // namespace hivegraph::cluster
