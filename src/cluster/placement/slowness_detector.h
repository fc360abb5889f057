// Decides, without I/O, whether the local node is too slow to lead. See journal/slow-nodes.md.
#pragma once

#include <array>
#include <deque>
#include <span>

#include "base/types.h"
#include "cluster/slowness.h"

namespace hivegraph::cluster {

struct ResourceDelays {
  Duration scheduling{};  // How late a reactor's timer expires.
  Duration log{};         // Until the appended records are durable.
  Duration network{};     // The rise of the round trip to every probed peer.

  void raise_to(const ResourceDelays& other);
  // Whether they would be slow beside peers without any delay.
  bool are_significant() const;
};

class SlownessDetector {
 public:
  // `delays` are the maxima of a period of about one second.
  void add_period(const ResourceDelays& delays);
  // The medians of the recent periods, so that a single stall has no effect.
  ResourceDelays get_persistent_delays() const { return select_delays(periods_.size() / 2); }
  // The second greatest, for peers. It rises before their medians do if all nodes become slow.
  ResourceDelays get_reference_delays() const { return select_delays(periods_.size() - 2); }

  // The node is slow if it is much slower than all of `peer_delays`, and for a hold time after
  // that. The hold time doubles with each relapse, because losing its leaders can be what makes a
  // node fast again.
  Slowness update_slowness(std::span<const ResourceDelays> peer_delays, MonotonicTime now);

 private:
  ResourceDelays select_delays(size_t rank) const;

  std::deque<ResourceDelays> periods_{7};
  Slowness slowness_ = Slowness::None;
  Duration hold_duration_{};
  MonotonicTime hold_end_time_;
};

}  // namespace hivegraph::cluster
