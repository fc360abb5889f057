#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "graph/graph_service.h"
#include "server/commands/edge_arguments.h"

namespace hivegraph::server {

// The options that make an EDGE.ADD or an EDGE.REMOVE conditional.
class ConditionOptions {
 public:
  // These consume the next option if it is a condition of that command.
  bool consume_add_option(ArgumentReader& arguments, const EdgeName& edge);
  bool consume_remove_option(ArgumentReader& arguments);

  bool empty() const { return conditions_.empty(); }
  uint64_t get_expected_time_ms() const { return expected_time_ms_; }

  // Like claim_edge_for_write(). It also orders the write with the commands of its connection that
  // can change a condition, and resolves the types of the guards.
  std::optional<graph::EdgeId> claim_edges(Request& request, const ArgumentReader& arguments,
                                           const EdgeName& edge);
  // Valid after claim_edges().
  const graph::WriteConditions& get_conditions() const { return conditions_; }

  // Returns the callback that completes `request`.
  graph::ResultCallback<bool> make_completion(Request& request) const;

 private:
  void read_guard(ArgumentReader& arguments, const EdgeName& edge, bool must_exist);
  void set_edge_condition(ArgumentReader& arguments, graph::EdgeCondition condition);
  std::string describe_rejection(size_t condition_index) const;

  graph::WriteConditions conditions_;
  uint64_t expected_time_ms_ = 0;
  absl::InlinedVector<std::string, graph::max_guard_count> guard_types_;
};

}  // namespace hivegraph::server
