#pragma once

#include <cstddef>
#include <map>

#include "kv/routing/split_multiple.h"
#include "kv/state_machine.h"
#include "slices/store_options.h"

namespace hivegraph::slices {
class SliceDirectory;
class SliceStore;
}  // namespace hivegraph::slices

namespace hivegraph::kv {

struct UntranslatedRun;

// Memory sizes and rates are those of the whole node; its reactors get equal shares.
struct StoreOptions {
  std::map<char, StateMachineFactory> key_spaces;  // By the first byte of their keys.

  // The initial memory of the slice stores.
  size_t memory_bytes = 512 * mebibyte;
  // Optional. The receiver may change the store's memory limit, on its reactor, until the node
  // stops. One store's limit can reach `max_memory_bytes`, or eight times its initial one.
  std::function<void(Reactor& reactor, slices::SliceStore& store)> on_store_created;
  size_t max_memory_bytes = 0;
  // For each reactor. The node replaces its memory, scrub interval and prefault executor.
  slices::SliceStoreOptions slice_store;
  // Rewrites and snapshots wait while they would leave less free space than this.
  uint64_t rewrite_reserve_bytes = 64 * mebibyte;
  size_t max_open_base_count = SIZE_MAX;  // See SliceDirectoryOptions.

  // A start replays a longer log offline, which requires the next function.
  size_t max_recovered_log_bytes = SIZE_MAX;
  // Passes a new runtime with one reactor to `start`, and keeps the result until that runtime has
  // stopped. Returns the reason for the stop.
  std::function<absl::Status(const std::function<std::shared_ptr<void>(Runtime&)>& start)>
      run_temporary_runtime;
  // Memory for Raft entries.
  size_t raft_log_size_bytes = 64 * mebibyte;
  // How long the entries that a member lacks are kept on disk. It then needs a snapshot.
  Duration log_retention = 30min;

  // A checkpoint starts after at most this much log, which bounds the work of a restart, or once a
  // change has waited `checkpoint_interval`.
  size_t checkpoint_log_size_bytes = 128 * mebibyte;
  Duration checkpoint_interval = 30s;
  Duration scrub_interval = 24h;

  size_t split_size_bytes = 64 * mebibyte;
  size_t max_split_multiple = default_max_split_multiple;  // See compute_split_multiple().
  // A shard splits if it exceeds this rate for `split_load_duration` and a key divides the load.
  double split_requests_per_second = 250'000;
  Duration split_load_duration = 10s;

  size_t snapshot_bytes_per_second = 256 * mebibyte;
  size_t snapshot_chunk_size_bytes = 256 * kibibyte;

  // Required for the recovery of a store that was converted from versions 1 to 6. Blocks; runs on
  // any thread.
  std::function<absl::Status(UntranslatedRun& run)> apply_untranslated_run;

  // Durably stores one file of the superseded replica `replica_name`. Blocks; runs on any thread.
  std::function<absl::Status(std::string_view replica_name, std::string_view file_name,
                             std::string_view payload)>
      write_superseded_file =
          [](auto...) { return absl::FailedPreconditionError("write_superseded_file is not set"); };
};

}  // namespace hivegraph::kv
