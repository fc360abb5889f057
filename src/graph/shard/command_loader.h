#pragma once

#include <absl/container/inlined_vector.h>

#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

// Starts the loads of the headers and blocks that commands will change, and brings the memory that
// they will touch into the processor's cache. It has no effect on the replicated state.
class CommandLoader {
 public:
  // The number of edges whose memory accesses overlap.
  static constexpr size_t batch_size = 16;
  // The number of edges whose loads overlap. The cache can refuse further loads.
  static constexpr size_t lookahead_edge_count = 256;

  explicit CommandLoader(const ShardState& state)
      : outcomes_(state.outcomes), storage_(state.get_storage()) {}

  // Adds up to `max_edge_count` edges from `first_index` on, and returns their number.
  size_t add_edges(const WriteCommand& command, size_t first_index, size_t max_edge_count);
  // Call it after the last add_edges().
  void load_batch();

 private:
  struct Access {
    Section section;
    Link link;
    WriteStep step;
    bool is_add;
  };

  void load_reverse_keys(const Access& access) const;
  void load_forward_keys(const Access& access) const;

  const OutcomeTable& outcomes_;
  ListStorage storage_;
  absl::InlinedVector<Access, batch_size> batch_;
};

}  // namespace hivegraph::graph
