#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "kv/routing/node_grid.h"
#include "kv/routing/route_table.h"
#include "kv/routing/vote_epochs.h"
#include "rpc/endpoint.h"
#include "runtime/reactor.h"

namespace hivegraph::kv {

// Verifies that the vote epochs of other nodes have not changed. One probe for each node and
// reactor iteration covers all shards. See ReadConfirmer for what that proves. Not thread-safe.
class EpochProber {
 public:
  // The prediction that a probe which has yet to be sent will return `vote_epoch`.
  struct Ticket {
    uint64_t vote_epoch = 0;
    uint64_t sequence = 0;
    NodeIndex node_index = no_node_index;
    uint16_t reactor_index = 0;
  };
  // Receives a held message, and its ticket's epoch if that was verified, or else zero.
  using ReleaseHandler = Callback<std::string_view, uint64_t>;

  EpochProber(Reactor& reactor, rpc::Endpoint& endpoint, const RouteTable& routes);

  // Until this call, the prober neither sends nor answers probes. `local_epochs` must outlive it.
  void start_probing(const VoteEpochs& local_epochs);

  // Returns the current epoch of the local follower of `target`, or zero if there is none.
  uint64_t find_local_epoch(const RouteTarget& target) const;

  // Returns a ticket for the fastest follower of `target` that `grid`, if any, reaches directly,
  // unless no such follower's epoch is known.
  std::optional<Ticket> request_ticket(const RouteTarget& target, const NodeGrid* grid = nullptr);
  bool is_verified(const Ticket& ticket) const;

  // Returns a buffer that the caller fills at once. `on_released` receives it in a later call, when
  // the ticket's probe is answered or overdue. Returns null if that has happened already.
  char* hold_message(const Ticket& ticket, size_t size_bytes, ReleaseHandler& on_released);
  size_t get_held_size_bytes() const { return held_size_bytes_; }

 private:
  struct Probe {
    MonotonicTime send_time;
    MonotonicTime release_time = MonotonicTime::max();
    ByteBuffer held_messages;
  };

  struct Link {
    std::vector<uint64_t> vote_epochs;  // As last reported. Empty while they are unknown.
    uint64_t epoch_sum = 0;
    uint64_t answered_sequence = 0;  // Of the probe that returned `vote_epochs`.
    uint64_t last_sequence = 0;      // Of `probes.back()`. Sequences are consecutive.
    bool is_probe_due = false;       // `probes.back()` has not been sent.
    Duration mean_delay{};
    MonotonicTime oldest_send_time = MonotonicTime::max();
    MonotonicTime next_sample_time;
    std::deque<Probe> probes;

    Duration get_timeout() const;
    Duration estimate_delay(MonotonicTime now) const {
      return std::max(mean_delay, now - std::min(now, oldest_send_time));
    }
    // Returns null if the probe has ended.
    Probe* find_probe(uint64_t sequence);
  };

  Link& get_link(NodeIndex node_index);
  void request_probe(NodeIndex node_index);
  void send_probes();
  void answer_probe(rpc::Address source, std::string_view message);
  void receive_report(rpc::Address source, std::string_view message);
  // Ends the probes up to `sequence`.
  void finish_probes(Link& link, uint64_t sequence);
  void release_messages(ByteBuffer messages);
  void fail_link(Link& link);
  void schedule_timer(MonotonicTime deadline);
  void check_probes();

  Reactor& reactor_;
  rpc::Endpoint& endpoint_;
  const RouteTable& routes_;
  const VoteEpochs* local_epochs_ = nullptr;
  const rpc::Address local_address_;
  std::vector<std::unique_ptr<Link>> links_;  // By NodeIndex. Null until used.
  std::vector<NodeIndex> due_node_indexes_;
  size_t held_size_bytes_ = 0;
  std::vector<ByteBuffer> spare_buffers_;
  std::unique_ptr<Timer> timer_;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
};

}  // namespace hivegraph::kv
