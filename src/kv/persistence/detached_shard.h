#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kv/persistence/replay_plan.h"
#include "kv/replica/row_adapter.h"

namespace hivegraph::kv {

// A shard that applies commands to rows in memory, and never serves. After a blocked call, pass the
// keys of take_missing_keys() to add_row() and repeat it.
class DetachedShard final : public Shard {
 public:
  DetachedShard(Reactor& reactor, const StoreOptions& options, ShardState state,
                std::string_view machine_state = "");

  const ShardState& get_state() const { return state_; }
  StateMachine& get_machine() { return *machine_; }

  // For a shard at the command and step of another replica, which has yet to store `mutations`.
  // Returns a key of each unit that this one has changed further.
  std::vector<std::string> omit_pending_mutations(std::string_view mutations) {
    return remove_last_mutations(state_.pending_mutations, mutations);
  }
  // Completes the rows of the commands that the checkpoint has applied.
  Progress store_pending_mutations() { return adapter_.store_pending_mutations(); }
  // Continues after the commands that an earlier call or the checkpoint has applied, and ends at
  // the command and step of `limit`.
  Progress apply_entry(const raft::Entry& entry, std::optional<AppliedPosition> limit);
  // Sets `right` to the shard of the keys from `key` on.
  Progress split_at(const std::string& key, std::unique_ptr<DetachedShard>& right);
  Progress merge_shard(DetachedShard& right);

  // In the order of their accesses.
  std::vector<std::string> take_missing_keys() { return std::exchange(missing_keys_, {}); }
  void add_row(const std::string& key, std::string value) { rows_.emplace(key, std::move(value)); }

  size_t get_row_count() const { return rows_.size(); }
  // Removes and returns all rows that have been read or written.
  DetachedRows take_rows();

  Reactor& get_reactor() override { return reactor_; }
  const ShardDescriptor& get_descriptor() const override { return state_.descriptor; }
  storage::RowReader& get_rows() override;
  ClusterTime get_shard_time() const override { return state_.shard_time; }
  raft::Index get_applying_index() const override { return applying_index_; }
  ProposalNumber propose_command(std::string_view command, const Responder* responder) override;
  bool has_applied(ProposalNumber proposal) const override;
  void defer_write(size_t size_bytes, Callback<> retry) override;
  char* allocate_reply(const Responder& responder, size_t size_bytes) override;
  void send_error(const Responder& responder, const absl::Status& error) override;
  void wake_reads() override;
  void scan_keys(ScanOptions options, Callback<ScanResult> on_scanned) override;
  void request_split(std::string_view /*key*/) override {}

 private:
  void handle_miss(std::string_view key);
  // After a skipped merge, the log also has commands for keys outside the range.
  void remove_foreign_rows();

  Reactor& reactor_;
  const StoreOptions& options_;
  ShardState state_;
  KeyRange accessible_range_;  // Includes the right shard during a merge.
  raft::Index applying_index_ = 0;
  DetachedRows rows_;
  std::vector<std::string> missing_keys_;
  RowAdapter adapter_;
  std::unique_ptr<StateMachine> machine_;
};

}  // namespace hivegraph::kv
