#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <optional>
#include <string>

#include "kv/rebalancing/operation_runner.h"
#include "kv/rebalancing/split_controller.h"
#include "kv/replica/replica_protocol.h"

namespace hivegraph::kv {

// Answers the AdminRequests that reach a leader.
class AdminHandler {
 public:
  AdminHandler(OperationRunner& runner, SplitController& split_controller)
      : runner_(runner), split_controller_(split_controller) {}

  void receive_request(const Request& request);
  void receive_checksum(NodeId node, const ChecksumReport& report);
  // Sends the unanswered requests on to the next leader.
  void redirect_requests();

  ShardStatus get_status();
  // Completes once a majority has confirmed the term, and the committed entries are applied.
  Task<absl::Status> confirm_leadership();

 private:
  struct PendingRequest {
    Responder responder;
    std::string key;
    bool is_retry = false;
  };

  // A comparison whose replicas were still making progress when its request was answered.
  struct PendingComparison {
    raft::Index index = 0;
    uint64_t epoch = 0;
    MonotonicTime expiry;
  };

  Task<void> answer_request(PendingRequest pending, AdminRequest request);
  Task<absl::Status> execute_request(AdminRequest request);
  Task<absl::Status> compare_replicas();
  Task<absl::Status> wait_for_catch_up();
  // Waits up to `checksum_timeout` until `list_awaited_nodes` returns none. Otherwise returns
  // Aborted if all of them have made progress toward `index`, or else FailedPrecondition.
  Task<absl::Status> wait_for_replicas(raft::Index index,
                                       std::function<std::vector<NodeId>()> list_awaited_nodes);
  absl::Status make_missing_checksum_error();

  OperationRunner& runner_;
  SplitController& split_controller_;
  std::list<PendingRequest> pending_requests_;
  absl::btree_map<NodeId, ChecksumReport> checksum_reports_;   // The latest of each node.
  absl::btree_map<NodeId, ReplicaProgress> progress_reports_;  // Likewise.
  PendingComparison pending_comparison_;
};

}  // namespace hivegraph::kv
