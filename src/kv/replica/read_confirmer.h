#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "kv/replica/request_queue.h"
#include "raft/timing.h"
#include "runtime/reactor.h"
#include "storage/cache.h"

namespace hivegraph::kv {

class Leader;
class Replica;
class StateMachine;

// Confirms the leadership of all groups that two reactors share with one probe. See
// journal/read-protocol.md.
//
// A reactor's vote epoch starts at random, and rises before any of its replicas leaves its term or
// its group. A follower that confirms a leader's term in a read round also reports that epoch, and
// becomes a witness if the two are a quorum. If a probe that was sent after a read arrived returns
// the same epoch, the witness was still in that term, so no later leader had committed anything.
class ReadConfirmer {
 public:
  // `on_unconfirmed` receives the accepted reads that need a read round or a redirect after all.
  ReadConfirmer(Reactor& reactor, rpc::Endpoint& endpoint, storage::Cache& cache,
                size_t max_size_bytes, Callback<const ReceivedRequest&> on_unconfirmed);

  uint64_t get_vote_epoch() const { return vote_epoch_; }
  void advance_vote_epoch() { ++vote_epoch_; }

  // The follower on reactor `source` was in the term of `replica.get_leader()` at `vote_epoch`.
  void add_witness(Replica& replica, rpc::Address source, uint64_t vote_epoch);
  // Call it before the shard's Leader is destroyed, and before a new configuration is sent.
  void remove_witnesses(ShardId shard) { groups_.erase(shard); }

  // Returns false if the read needs a read round of its group.
  bool add_read(const ReceivedRequest& received);

 private:
  struct Probe {
    uint64_t sequence = 0;
    MonotonicTime send_time;
    MonotonicTime deadline;  // For moving its reads to other witnesses.
    RequestQueue reads;
  };

  struct Link {
    rpc::Address address;
    uint64_t vote_epoch = 0;  // The last one reported, or zero while the node is down.
    Duration mean_delay{};
    MonotonicTime oldest_send_time = MonotonicTime::max();
    MonotonicTime next_sample_time;
    bool is_probe_due = false;
    RequestQueue new_reads;
    std::deque<Probe> probes;

    Duration get_timeout() const { return raft::read_fallback_delay + 2 * mean_delay; }
    // An unused link has few samples, so one stall must not dominate its mean.
    void record_delay(Duration delay) {
      mean_delay += (std::min(delay, get_timeout()) - mean_delay) / 8;
    }
    Duration estimate_delay(MonotonicTime now) const {
      return std::max(mean_delay, now - std::min(now, oldest_send_time));
    }
  };

  struct Witness {
    Link* link = nullptr;
    uint64_t vote_epoch = 0;

    bool is_current() const { return link != nullptr && link->vote_epoch == vote_epoch; }
    bool operator==(const Witness&) const = default;
  };

  struct Group {
    Replica* replica = nullptr;
    Leader* leader = nullptr;
    const StateMachine* machine = nullptr;
    std::array<Witness, 2> witnesses;
    MonotonicTime next_renewal_time;  // Of a read round that replaces a missing witness.
  };

  // Returns the link of the current witness with the shorter delay, or null.
  Link* select_link(const Group& group, MonotonicTime now);
  void queue_read(Link& link, const ReceivedRequest& received);
  void request_probe(Link& link);
  void send_probes();
  void answer_probe(rpc::Address source, std::string_view message);
  void receive_report(rpc::Address source, std::string_view message);
  void execute_reads(const RequestQueue& reads, const Witness& witness);
  void schedule_timer(MonotonicTime deadline);
  void check_probes();
  void move_overdue_reads(Link& link, Probe& probe);
  void fail_links(NodeId node);

  Reactor& reactor_;
  rpc::Endpoint& endpoint_;
  storage::Cache& cache_;
  const size_t max_size_bytes_;
  Callback<const ReceivedRequest&> on_unconfirmed_;
  uint64_t vote_epoch_;
  uint64_t probe_sequence_;
  size_t size_bytes_ = 0;  // Of all queued reads.
  absl::flat_hash_map<ShardId, Group> groups_;
  std::map<rpc::Address, Link> links_;
  std::vector<Link*> due_links_;
  RequestQueue spare_queue_;  // Keeps an executed probe's buffer for reuse.
  std::unique_ptr<Timer> timer_;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
};

}  // namespace hivegraph::kv
