#pragma once

#include <memory>
#include <optional>

#include "graph/bulk/bulk_leader.h"
#include "graph/shard/condition_reader.h"
#include "graph/shard/coordinator.h"
#include "graph/shard/gap_tracker.h"
#include "graph/shard/loss_recorder.h"
#include "graph/shard/sealer.h"
#include "graph/shard/split_policy.h"
#include "graph/shard/vertex_scanner.h"
#include "kv/state_machine.h"

namespace hivegraph::graph {

// One replica of a shard of the graph key space.
class GraphStateMachine final : public kv::StateMachine {
 public:
  // `options` must outlive this object. `context` must have been set by the time that the replica
  // serves.
  GraphStateMachine(kv::Shard& shard, const GraphOptions& options,
                    const std::unique_ptr<LeaderContext>& context,
                    const std::shared_ptr<ReactorMemory>& memory);

  // For the commands of store versions 1 to 6.
  ShardState& get_state() { return state_; }

  void prefetch_commands(std::span<const std::string_view> commands, ByteBuffer* row_keys) override;
  void apply_command(std::string_view command, const kv::Responder* responder,
                     storage::MutationBatch& batch) override;

  absl::Cord save_state() override;
  void load_state(std::string_view state) override;
  std::optional<std::string> prepare_split(std::string_view key, storage::RowReader& rows) override;
  void split(std::string_view key, kv::StateMachine& right) override;
  void merge(kv::StateMachine& right) override;

  void start_serving() override;
  void stop_serving() override;
  kv::Progress execute_read(const kv::Request& request) override;
  void prefetch_read(const kv::Request& request) const override;
  void prefetch_write(const kv::Request& request, ByteBuffer& prefixes) override;
  void receive_write(const kv::Request& request) override;
  ClusterTime get_expiry(std::string_view command) const override;

  bool needs_repair() const override;
  KeyRange get_dependent_range(const KeyRange& range) const override;
  std::string choose_split_key(std::string_view key) override;
  bool should_defer_split() const override { return state_.outcomes.has_reached_copy_limit(); }
  size_t get_merge_limit_bytes(size_t default_limit_bytes) override;

 private:
  // Answers `request` and returns true if `status` is an error.
  bool refuse_request(const kv::Request& request, const absl::Status& status);
  // Measures the fetch rate of a hot list and returns the number of relays that it needs.
  uint8_t update_relay_count(const ReadRequest& request);

  ShardState state_;
  SplitPolicy split_policy_;
  const std::unique_ptr<LeaderContext>& context_;
  // Set while the replica serves.
  NodeId local_node_{};
  std::shared_ptr<Coordinator> coordinator_;
  std::unique_ptr<LossRecorder> loss_recorder_;
  std::unique_ptr<Sealer> sealer_;
  std::unique_ptr<GapTracker> gap_tracker_;
  std::unique_ptr<VertexScanner> vertex_scanner_;
  std::unique_ptr<ConditionReader> condition_reader_;
  std::unique_ptr<BulkLeader> bulk_leader_;
};

}  // namespace hivegraph::graph
