#pragma once

#include <optional>
#include <string>
#include <vector>

#include "graph/shard/commands.h"
#include "graph/shard/forward_list.h"
#include "graph/shard/shard_state.h"
#include "kv/unapplied_keys.h"

namespace hivegraph::graph {

// The leader's reads for its writes: fills in the observations of a command, and proposes it in the
// same step. It exists while its replica serves.
//
// The rows show only the applied commands. CommandApplier::begin_write() explains why that suffices
// for an edge. For a list, this class keeps all unapplied commands in agreement on whether it is
// indexed, and proposes BuildIndex when it is long enough.
class WriteObserver {
 public:
  explicit WriteObserver(ShardState& state) : state_(state), lists_(state.shard) {}

  // Observes the edges of the Begin `command` in place, and returns how many of the first ones it
  // has observed. If those are not all, it has started loads. The confirmation of each committed
  // intent must have been proposed.
  size_t observe_begin(std::span<char> command);
  // `command` has the header and the first edges of the one that was just observed.
  void propose_begin(std::string_view command, const kv::Responder& responder);

  // For a command of any other kind. Returns false, having started a load, if it must be repeated.
  [[nodiscard]] bool propose_step(std::span<char> command, const kv::Responder* responder);

  // Returns whether the reverse link of `record` exists, or nullopt while it loads.
  std::optional<bool> has_reverse_link(EdgeType type, const EdgeRecord& record);

  // Call it for each applied command.
  void release_memory() { lists_.release_memory(); }

 private:
  struct UnappliedList {
    bool is_indexed = false;
    size_t add_count = 0;  // Of commands with many edges, while the list is not indexed.
  };

  // A run of edges of one undivided list in the command that was last observed.
  struct ObservedRun {
    ListId list;
    size_t first_edge_index = 0;
    bool is_indexed = false;
    size_t link_count = 0;  // Unless it is indexed.
    size_t add_count = 0;
  };

  ForwardList open_list(const ListId& list);
  bool must_write_index(const ForwardList& list);
  // Returns false while the edge loads. `list` keeps the list of the previous edge.
  bool observe_edge(const BeginHeader& header, size_t index, BeginEdge& edge,
                    std::optional<ForwardList>& list);
  // Reads the properties that the write of the present `edge` replaces, for the change stream.
  bool observe_properties(const EdgeId& edge);
  void propose_index(const ListId& id);
  bool observe_restore(std::span<char> command);
  bool propose_undo(std::span<char> command, const kv::Responder* responder);

  ShardState& state_;
  kv::UnappliedKeys<ListId, UnappliedList> lists_;  // Only undivided ones.
  absl::InlinedVector<ObservedRun, 1> runs_;
  std::string previous_properties_;  // Of the command that was last observed.
};

}  // namespace hivegraph::graph
