// The links that this process has recently added to a sample of the lists.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>
#include <tuple>
#include <vector>

#include "bench/check/write_planner.h"

namespace hivegraph::bench {

struct AddedLink {
  Link link;
  Clock::time_point add_acknowledgment_time = Clock::time_point::max();
  Clock::time_point removal_acknowledgment_time = Clock::time_point::max();
  bool is_removal_sent = false;

  // In a read that was sent after `send_time` and has just completed.
  Presence get_presence(Clock::time_point send_time) const;
};

enum class WriteEvent : uint8_t { AddSent, AddAcknowledged, RemovalSent, RemovalAcknowledged };

// Thread-safe.
class AddHistory {
 public:
  // Tracks the lists of one vertex in `tracking_interval`.
  explicit AddHistory(uint64_t tracking_interval) : tracking_interval_(tracking_interval) {}

  // Tracks one more vertex. Call it before the first run.
  void track_vertex(uint64_t vertex) { hot_vertices_.push_back(vertex); }
  bool is_tracked(uint64_t vertex) const;

  // Updates the tracked lists of `edge`, which has the time of its add. An event that says Sent
  // must be recorded before the request is sent.
  void record_event(WriteEvent event, const Edge& edge);

  // Returns the newest links added to `list`, oldest first. Every link that this process added and
  // that is newer than the first one is included.
  void copy_links(ListId list, std::vector<AddedLink>& links) const;

 private:
  struct Stripe {
    std::mutex mutex;
    absl::flat_hash_map<std::tuple<Direction, EdgeType, uint64_t>, std::vector<AddedLink>> lists;
  };

  Stripe& get_stripe(ListId list) const {
    return stripes_[hash_integer(list.vertex, 0) % stripes_.size()];
  }
  void update_list(WriteEvent event, ListId list, Link link);

  uint64_t tracking_interval_;
  std::vector<uint64_t> hot_vertices_;
  mutable std::array<Stripe, 1024> stripes_;
};

}  // namespace hivegraph::bench
