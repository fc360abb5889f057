#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "graph/object_pool.h"
#include "graph/service/fetcher.h"

namespace hivegraph::graph {

// Reads degrees. The degree of a split list is the sum over its sub-partitions, which is reused so
// that requests do not fan out one by one.
class DegreeReader {
 public:
  DegreeReader(ReactorContext& context, Fetcher& fetcher) : context_(context), fetcher_(fetcher) {}

  void read_degree(const ListId& list, MonotonicTime deadline, ResultCallback<uint64_t> on_done);
  // Never reuses a sum. `range` must not be empty.
  void count_links(const ListId& list, const LinkRange& range, MonotonicTime deadline,
                   ResultCallback<uint64_t> on_done);

 private:
  struct Operation {
    ListId list;
    MonotonicTime start_time;
    MonotonicTime deadline;
    ResultCallback<uint64_t> on_done;
  };

  struct Sum {
    MonotonicTime expiry;  // Reads that start from then on must not use it.
    MonotonicTime deadline;
    uint64_t link_count = 0;
    bool is_complete = false;
    std::vector<Operation*> waiters;
  };

  // Returns false if there is no sum that `operation` may use.
  bool reuse_sum(Operation& operation);
  void handle_first_reply(Operation& operation, const ReadReply& reply);
  void finish_sum(const ListId& list, Sum& sum, const absl::Status& status);
  void finish_operation(Operation& operation, const absl::StatusOr<uint64_t>& result);

  ReactorContext& context_;
  Fetcher& fetcher_;
  ObjectPool<Operation> operations_;
  absl::btree_map<ListId, std::shared_ptr<Sum>> sums_;
  MonotonicTime next_cleanup_time_;
};

}  // namespace hivegraph::graph
