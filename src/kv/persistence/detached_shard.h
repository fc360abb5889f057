#pragma once

#include <memory>

#include "kv/persistence/untranslated_run.h"
#include "kv/replica/records.h"
#include "kv/store_options.h"
#include "slices/image_editor.h"

namespace hivegraph::kv {

// A shard that applies commands to the image of its rows, and never serves. It reads no row.
class DetachedShard final : public Shard {
 public:
  DetachedShard(Reactor& reactor, const StoreOptions& options, ShardState state,
                std::string_view machine_state, slices::ImageEditor rows);

  StateMachine& get_machine() { return *machine_; }
  slices::ImageEditor& get_image_editor() { return rows_; }

  // Both return the size of the mutations. The first ignores the content of a control entry.
  size_t apply_entry(const raft::Entry& entry);
  size_t apply_command(std::string_view command);
  // The second takes over the results of a run that the first has created, and returns the same.
  UntranslatedRun create_untranslated_run(slices::SliceDirectory& directory);
  size_t finish_untranslated_run(const UntranslatedRun& run);
  // Returns the shard of the keys from `key` on. The split must have been prepared.
  std::unique_ptr<DetachedShard> split_at(const std::string& key);
  void merge_shard(DetachedShard& right);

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
  void load_machine(std::string_view machine_state);
  size_t apply_batch(const storage::MutationBatch& batch);

  Reactor& reactor_;
  const StoreOptions& options_;
  ShardState state_;
  raft::Index applying_index_ = 0;
  slices::ImageEditor rows_;
  std::unique_ptr<StateMachine> machine_;
};

}  // namespace hivegraph::kv
