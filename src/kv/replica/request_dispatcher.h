#pragma once

#include "kv/replica/replica_set.h"
#include "kv/replica/row_key_buffer.h"
#include "kv/replica/suspension_detector.h"

namespace hivegraph::kv {

// Passes the requests that a reactor receives to its leaders, and redirects the others.
class RequestDispatcher {
 public:
  // `on_writes_dispatched` runs after each group of queued writes.
  RequestDispatcher(StoreContext& context, const ReplicaSet& replicas,
                    Callback<> on_writes_dispatched);

  ReadConfirmer& get_read_confirmer() { return read_confirmer_; }
  bool check_cluster_time() { return suspension_detector_.check_cluster_time(); }

 private:
  void receive_request(rpc::Address source, std::string_view message);
  void accept_request(const ReceivedRequest& received);
  void dispatch_queued_writes();
  void dispatch_request(const ReceivedRequest& received);
  void receive_leader_query(rpc::Address source, std::string_view message);
  // Returns the local leader of `shard` if it owns `key`. Otherwise prompts an election if one is
  // needed, and gives the router the local replica's route.
  Leader* find_leader(ShardId shard, std::string_view key);

  StoreContext& context_;
  const ReplicaSet& replicas_;
  Callback<> on_writes_dispatched_;
  ReadConfirmer read_confirmer_;
  // Small writes of this iteration, so that the cache misses of their leaders overlap.
  RequestQueue queued_writes_;
  RowKeyBuffer row_keys_;
  SuspensionDetector suspension_detector_;
  RequestQueue deferred_requests_;  // Until `suspension_detector_` has decided.
};

}  // namespace hivegraph::kv
