#pragma once

#include "graph/shard/condition_messages.h"
#include "graph/shard/forward_list.h"
#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

// Answers the reads of a ConditionChecker at the shard of an index entry. It exists while its
// replica serves.
class ConditionReader {
 public:
  explicit ConditionReader(ShardState& state) : state_(state) {}

  kv::Progress check_guard(const kv::Request& request);
  kv::Progress count_index(const kv::Request& request);

 private:
  ForwardList open_list(const EdgeId& edge) const;
  // Returns false until every later intent of the shard will have a greater version.
  bool close_versions(uint64_t version);
  // Returns nullopt while rows load.
  std::optional<uint64_t> count_stored_entries(const EdgeId& first_edge) const;

  ShardState& state_;
  kv::ProposalNumber clock_proposal_{};  // The last one that only advances the shard's time.
};

}  // namespace hivegraph::graph
