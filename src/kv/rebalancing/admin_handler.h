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

  Task<void> answer_request(PendingRequest pending, AdminRequest request);
  Task<absl::Status> execute_request(AdminRequest request);
  Task<absl::Status> compare_replicas();

  OperationRunner& runner_;
  SplitController& split_controller_;
  std::list<PendingRequest> pending_requests_;
  absl::btree_map<NodeId, ChecksumReport> checksum_reports_;  // The latest of each node.
};

}  // namespace hivegraph::kv
