#pragma once

#include <functional>
#include <string>
#include <vector>

#include "graph/bulk/bulk_messages.h"
#include "graph/reactor_context.h"
#include "runtime/task.h"

namespace hivegraph::graph {

// Sends the requests of a bulk load from one reactor. A cheap value, which each coroutine copies.
class BulkClient {
 public:
  // A request that fails in a way that can pass is repeated while `should_retry` returns true.
  // Each attempt ends at `deadline`, or after a default timeout.
  explicit BulkClient(ReactorContext& context, MonotonicTime deadline = MonotonicTime::max(),
                      std::function<bool()> should_retry = nullptr)
      : context_(context), deadline_(deadline), should_retry_(std::move(should_retry)) {}

  ReactorContext& get_context() const { return context_; }

  template <typename Reply, typename Message>
  Task<absl::StatusOr<Reply>> call_shard(std::string key, BulkMessageKind kind,
                                         Message message) const {
    CO_ASSIGN_OR_RETURN(const std::string reply,
                        co_await send_message(std::move(key), format_bulk_message(kind, message)));
    co_return decode_trusted<Reply>(reply);
  }

  // Sends each row of the command to its shard.
  Task<absl::Status> write_rows(RowsCommand command) const;

  // Both cover every key of the graph, and return the sum of the replies. A pass ends early once it
  // has found an edge.
  Task<absl::StatusOr<StepReply>> set_fence(FenceCommand command) const;
  Task<absl::StatusOr<StepReply>> run_pass(PassRequest request) const;

  struct Layout {
    std::vector<std::string> boundaries;  // Of the graph's shards, with both ends of the key space.
    size_t unsettled_shard_count = 0;     // See StepReply.
  };
  Task<absl::StatusOr<Layout>> fetch_layout() const;

  // Runs `start_task` for each index below `count`, as many at a time as occupy the cluster.
  // Returns the first error, after which it starts no more.
  Task<absl::Status> run_tasks(size_t count,
                               std::function<Task<absl::Status>(size_t)> start_task) const;

 private:
  // Returns the message for the keys from that of the request to `end_key`.
  using FormatStep = std::function<std::string(const std::string& end_key)>;
  // Returns false to end the walk.
  using ReceiveStep = std::function<bool(const StepReply&)>;

  Task<absl::StatusOr<std::string>> send_message(std::string key, std::string payload) const;
  Task<absl::Status> write_part(RowsCommand command, std::string key) const;
  Task<absl::Status> walk_shards(FormatStep format_step, ReceiveStep receive_step) const;
  Task<absl::Status> walk_range(KeyRange range, const FormatStep& format_step,
                                const ReceiveStep& receive_step) const;
  Task<absl::StatusOr<StepReply>> sum_steps(FormatStep format_step) const;

  ReactorContext& context_;
  MonotonicTime deadline_;
  std::function<bool()> should_retry_;
};

}  // namespace hivegraph::graph
