#pragma once

#include <span>
#include <string_view>

#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

// Runs ahead of apply: brings the memory that the next edges touch into the processor's cache, and
// starts the loads of their headers and blocks. It has no effect on the replicated state.
//
// The window is short because a whole entry can touch more than the processor's cache holds, and
// because a blocked entry resumes after every batch of loads.
class CommandLoader {
 public:
  explicit CommandLoader(const ShardState& state) : state_(state) {}

  // Starts the loads of the first edges of `commands`, long before they are applied.
  void load_commands(std::span<const std::string_view> commands);

  // See kv::StateMachine.
  void begin_memory_prefetch(std::span<const std::string_view> commands, ByteBuffer& keys) const;
  void finish_memory_prefetch(std::span<const std::string_view> commands) const;

  // `commands` are about to be applied, in order, until one blocks.
  void begin_commands(std::span<const std::string_view> commands) { commands_ = commands; }
  void finish_command() { commands_ = commands_.subspan(commands_.empty() ? 0 : 1); }

  // Call it before applying each edge of the current command.
  void prepare_edge(const WriteCommand& command, size_t edge_index) {
    if (prepared_edge_count_ == 0) {
      // The last edge of an entry has no other edge whose accesses could overlap its own.
      const bool is_last =
          commands_.size() == 1 && edge_index + 1 == command.get_header().edge_count;
      prepared_edge_count_ = is_last ? 1 : load_edges(command, edge_index, batch_size);
    }
    --prepared_edge_count_;
    ++attempt_count_;
  }

  void handle_blocked_edge(const WriteCommand& command, size_t edge_index);

  // The number of edges whose memory accesses overlap.
  static constexpr size_t batch_size = 16;

 private:
  // Continues into the following commands. Returns the number of edges visited.
  size_t load_edges(const WriteCommand& command, size_t edge_index, size_t max_edge_count) const;

  const ShardState& state_;
  std::span<const std::string_view> commands_;  // From the current one on, or empty if unknown.
  size_t prepared_edge_count_ = 0;
  size_t attempt_count_ = 1;  // Exceeds one unless only the edge that last blocked was attempted.
};

}  // namespace hivegraph::graph
