#include "kv/replica/transfer_throttle.h"

#include <algorithm>

namespace hivegraph::kv {
namespace {

// Exceeds the receiver's wait for a checkpoint. A node that stays silent then delays no write.
constexpr Duration acknowledgment_timeout = 3s;
// Covers the snapshots between two transfers of retained logs.
constexpr Duration idle_timeout = 30s;

}  // namespace

void TransferThrottle::record_disk_pressure(MonotonicTime now) {
  disable_time_ = now + idle_timeout;
}

void TransferThrottle::record_acknowledgment(NodeId node, size_t size_bytes, MonotonicTime now) {
  if (now >= disable_time_) return;
  disable_time_ = now + idle_timeout;
  const auto chunk_bytes = static_cast<int64_t>(size_bytes);
  Credit& credit = credits_[node];
  credit.size_bytes =
      std::clamp(credit.size_bytes + (chunk_bytes / 2), -4 * chunk_bytes, 4 * chunk_bytes);
  credit.expiry_time = now + acknowledgment_timeout;
}

bool TransferThrottle::is_credit_exhausted(const raft::Configuration& configuration,
                                           MonotonicTime now) {
  std::erase_if(credits_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  return std::ranges::any_of(credits_, [&](const auto& entry) {
    return entry.second.size_bytes < 0 && configuration.find_member(entry.first);
  });
}

void TransferThrottle::consume_credit(const raft::Configuration& configuration, size_t size_bytes) {
  for (auto& [node, credit] : credits_) {
    if (configuration.find_member(node)) credit.size_bytes -= static_cast<int64_t>(size_bytes);
  }
}

}  // namespace hivegraph::kv
