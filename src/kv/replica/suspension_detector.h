#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "kv/routing/route_table.h"
#include "rpc/endpoint.h"
#include "runtime/reactor.h"

namespace hivegraph::kv {

// Advances cluster time after a suspension that stopped the monotonic clocks of all nodes, so that
// the writes from before it expire. One for each reactor; not thread-safe.
//
// Only the wall clocks show such a suspension, and one that was merely set forward must fail no
// write. So a jump counts unless a peer that was known before it has seen none, and no request may
// be served or write be sent until that is decided. See journal/suspended-clusters.md.
class SuspensionDetector {
 public:
  // `on_decided` runs when cluster time is reliable again. Until `is_started`, it can lack a part
  // of the downtime, so this node refutes no jump.
  SuspensionDetector(Reactor& reactor, rpc::Endpoint& endpoint, const RouteTable& routes,
                     std::function<bool()> is_started, Callback<> on_decided);

  // Returns false while cluster time may lack a suspension.
  bool check_cluster_time();

 private:
  struct ClockOffsets {  // From the monotonic clock.
    MonotonicTime read_time;
    Duration wall_offset;
    Duration cluster_offset;
  };

  struct Jump {
    MonotonicTime previous_check_time;
    MonotonicTime detection_time;
    Duration duration;
    Duration cluster_offset;  // The right one, if the jump was a suspension.
    bool is_decided = false;
    bool is_refuted = false;  // A peer has sent the right cluster time.
    bool is_counted = false;  // Cluster time includes it.
  };

  ClockOffsets read_offsets() const;
  Duration get_jump_age() const;
  void handle_tick();
  std::vector<NodeId> choose_peers();
  void query_peers();
  void finish_decision(bool was_suspended);

  Reactor& reactor_;
  rpc::Endpoint& endpoint_;
  const RouteTable& routes_;
  Callback<> on_decided_;
  ClockOffsets offsets_ = read_offsets();  // At the last check.
  std::optional<Jump> last_jump_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace hivegraph::kv
