#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "graph/layout/keys.h"
#include "graph/reactor_context.h"

namespace hivegraph::graph {

// The shards that have left a prepare or a commit of this reactor unanswered. An intent that
// depends on such a shard would block the readers of its list, so none is logged until a probe
// succeeds.
class StallTracker {
 public:
  explicit StallTracker(ReactorContext& context) : context_(context) {}

  // Marks the shard that owns `key`.
  void report_stall(const Key& key);

  bool has_stalls() const { return !stalls_.empty(); }
  // Returns nullopt unless the shard that owns `key` is stalled.
  std::optional<Duration> find_stall_duration(const Key& key) const;

 private:
  struct Stall {
    MonotonicTime start_time;
    Key probe_key;
    std::unique_ptr<Timer> probe_timer;
  };

  void send_probe(ShardId shard);

  ReactorContext& context_;
  absl::btree_map<ShardId, Stall> stalls_;
};

}  // namespace hivegraph::graph
