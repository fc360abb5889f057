#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "graph/changes/change_partition.h"
#include "graph/changes/outbox.h"
#include "graph/shard/intent_table.h"
#include "kv/change_recorder.h"
#include "kv/command_fields.h"

namespace hivegraph::graph {

class ChangeShipper;
class PartitionKeeper;
struct LeaderContext;

// The totals of the replicas of one reactor.
struct ChangeTotals {
  size_t outbox_bytes = 0;
  size_t recording_replica_count = 0;
};

// One replica's part in the change stream. Every shard of edges or keys is a source: it has a clock
// and an outbox. A shard of edges also stores the partitions whose keys it contains.
// See journal/change-stream.md.
class ShardChanges final : public kv::ChangeRecorder {
 public:
  // `context` must have been set by the time that the
  // replica serves.
  ShardChanges(kv::Shard& shard, const std::unique_ptr<LeaderContext>& context,
               std::shared_ptr<ChangeTotals> totals);
  ~ShardChanges() override;

  // A shard of edges calls it first.
  void set_intents(IntentTable& intents) { intents_ = &intents; }

  // These three record the edge writes whose Begin has a commit time.

  // For the new `intent` of an index entry.
  void begin_change(IntentRecord& intent, const kv::CommandFields& fields);
  // For such an intent whose change is final.
  void record_change(const IntentRecord& intent);
  // For an add that replaces the properties of a present edge.
  void record_update(const EdgeId& edge, uint64_t time_ms, const kv::CommandFields& fields);

  // Until this is false, a leader's rows can lack an update that no recent properties will hold.
  bool is_configuring() const { return configuration_count_ > 0; }

  bool needs_commit_time() const override { return is_enabled_ || is_configuring(); }
  uint64_t get_wall_time_ms() const override;
  absl::Status admit_write(bool is_removal) const override;
  void record_write(const kv::KeyValueCommand& command) override;
  void record_loss(uint64_t loss_id) override;

  void apply_command(std::string_view command, const kv::Responder* responder,
                     storage::MutationBatch& batch) override;
  std::string save_state() const override;
  void load_state(std::string_view bytes) override;
  // Call these two before the intents move.
  void split(std::string_view key, kv::ChangeRecorder& right) override;
  void merge(kv::ChangeRecorder& right) override;

  // Call it after the command that records a loss has been proposed.
  void start_serving() override;
  void stop_serving() override;
  kv::Progress execute_read(const kv::Request& request) override;
  void receive_write(const kv::Request& request) override;

  // The remaining calls are for ChangeShipper and PartitionKeeper.

  kv::Shard& get_shard() const { return shard_; }
  const ChangeRetention& get_retention() const { return source_.retention; }
  const Outbox& get_outbox() const { return source_.outbox; }
  // Whether a quarter of the memory at which it refuses writes is in use.
  bool is_outbox_filling() const { return exceeds_outbox_share(16); }
  // Until then, the partitions can lack rows.
  bool is_loss_unapplied() const { return is_loss_unapplied_; }
  const std::vector<ChangePartition>& get_partitions() const { return partitions_; }
  // Every change that is not in the outbox yet will have a greater commit time. Returns nullopt
  // while a write that began before the recording is undecided. No cursor can start until then, so
  // a scan that follows a cursor sees every change that the cursor omits.
  std::optional<uint64_t> compute_resolved_time_ms() const;
  // Proposes `retention` if it supersedes that of the shard.
  void offer_retention(const ChangeRetention& retention);

 private:
  using RecentProperties = absl::btree_map<EdgeId, std::string>;

  struct SourceState {
    ChangeRetention retention;
    uint64_t loss_id = 0;       // Depends on every loss that a key of the shard has had.
    uint64_t last_version = 0;  // The hybrid clock.
    Outbox outbox;
    // The properties that were updated since the last Advance command, and in the interval before.
    //
    // The leader logs the previous properties of a write from its rows, which lack the updates that
    // are unapplied. It proposes an Advance only after the previous one has applied, so each such
    // update is still here when the write applies.
    RecentProperties recent_properties;
    RecentProperties older_properties;
  };

  struct SavedState {
    SourceState source;
    std::vector<ChangePartition::State> partitions;
  };

  void advance_clock(uint64_t wall_time_ms);
  uint64_t assign_version(const kv::CommandFields& fields);
  std::string_view find_previous_properties(const EdgeId& edge,
                                            const kv::CommandFields& fields) const;
  // Also forgets them, because the calling write replaces them.
  std::string take_previous_properties(const EdgeId& edge, const kv::CommandFields& fields);
  void add_record(const ChangeRecord& record);
  void update_outbox_size();
  // Whether this outbox is large, and all take that part of the memory for the state of writes.
  bool exceeds_outbox_share(size_t divisor) const;
  void set_enabled(bool is_enabled);

  void adopt_retention(const ChangeRetention& retention);
  // Empties the outbox, and starts the partitions of the shard that do not record yet.
  void start_recording();
  void apply_advance(const AdvanceCommand& command, storage::MutationBatch& batch);
  void apply_shipment(const Shipment& shipment, storage::MutationBatch& batch);
  void apply_expiry(const ExpireCommand& command, storage::MutationBatch& batch);
  void remove_unused_partitions();
  ChangePartition* find_partition(PartitionIndex index);

  void propose_retention(const ChangeRetention& retention, const kv::Responder* responder);
  void send_retention(const kv::Responder& responder);
  void update_leader_roles();

  // Whether the replicated retention is enabled. Each write reads it, so it is kept in this line.
  bool is_enabled_ = false;
  // The unapplied Configure commands of a leader. Any write that it proposes after one of them can
  // apply while the shard records.
  uint32_t configuration_count_ = 0;
  bool is_serving_ = false;
  bool is_loss_unapplied_ = false;
  kv::Shard& shard_;
  IntentTable* intents_ = nullptr;
  const std::unique_ptr<LeaderContext>& context_;
  std::shared_ptr<ChangeTotals> totals_;
  size_t outbox_bytes_ = 0;
  std::shared_ptr<const std::string> origin_details_;  // The last that held only an origin.

  SourceState source_;
  std::vector<ChangePartition> partitions_;

  // Set while the replica serves and has work for them.
  std::unique_ptr<ChangeShipper> shipper_;
  std::unique_ptr<PartitionKeeper> keeper_;
};

}  // namespace hivegraph::graph
