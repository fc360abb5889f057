#pragma once

#include <map>

#include "raft/types.h"

namespace hivegraph::kv {

// Limits the bytes that a reactor's leaders apply for a lagging node to half of the retained log
// that the node acknowledges, so that its lag shrinks. See journal/catch-up-beside-full-disks.md.
class TransferThrottle {
 public:
  // No entry is delayed beyond this age, so that writes and reads meet their deadlines.
  static constexpr Duration max_entry_delay = 500ms;

  // Enables throttling until the transfers have ended. If it ended with the disk pressure, the lag
  // would settle at the size that causes the pressure.
  void record_disk_pressure(MonotonicTime now);
  void record_acknowledgment(NodeId node, size_t size_bytes, MonotonicTime now);
  // Stops throttling for `node` until its next acknowledgment.
  void release_node(NodeId node) { credits_.erase(node); }

  bool is_active() const { return !credits_.empty(); }
  // Whether a member of `configuration` has no credit left.
  bool is_credit_exhausted(const raft::Configuration& configuration, MonotonicTime now);
  void consume_credit(const raft::Configuration& configuration, size_t size_bytes);

 private:
  struct Credit {
    int64_t size_bytes = 0;
    MonotonicTime expiry_time;
  };

  MonotonicTime disable_time_ = MonotonicTime::min();
  std::map<NodeId, Credit> credits_;
};

}  // namespace hivegraph::kv
