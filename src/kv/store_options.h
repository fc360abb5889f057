#pragma once

#include <cstddef>
#include <map>

#include "kv/routing/split_multiple.h"
#include "kv/state_machine.h"
#include "kv/stored_format.h"

namespace hivegraph::kv {

// Memory sizes and rates are those of the whole node; its reactors get equal shares.
struct StoreOptions {
  std::map<char, StateMachineFactory> key_spaces;  // By the first byte of their keys.
  // Likewise, for those that have packed rows, and those whose commands changed in store version 7.
  std::map<char, std::shared_ptr<const PackedRowFormat>> packed_row_formats;
  std::map<char, LegacyCommandApplier> legacy_command_appliers;

  // Optional hints for a cache that the data exceeds. Given a key that is not worth warming, the
  // second returns a greater one up to which none is. It runs on any thread.
  storage::KeyGroup (*get_key_group)(std::string_view key) = nullptr;
  std::optional<std::string> (*skip_rarely_read_keys)(std::string_view key) = nullptr;

  // The initial capacity, from which the limits of dirty values derive.
  size_t cache_size_bytes = 512 * mebibyte;
  // Optional. The receiver may change the cache's capacity, on its reactor, until the node stops.
  std::function<void(Reactor& reactor, storage::Cache& cache)> on_cache_created;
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

  // A partial checkpoint starts after at most this much log, which bounds the work of a restart. A
  // full one starts if a change has waited `checkpoint_interval` for either.
  size_t checkpoint_log_size_bytes = 128 * mebibyte;
  Duration checkpoint_interval = 30s;
  Duration scrub_interval = 24h;

  size_t split_size_bytes = 64 * mebibyte;
  size_t max_split_multiple = default_max_split_multiple;  // See compute_split_multiple().
  // A shard splits if it exceeds this rate for `split_load_duration` and a key divides the load.
  double split_requests_per_second = 250'000;
  Duration split_load_duration = 10s;

  size_t snapshot_bytes_per_second = 96 * mebibyte;
  size_t snapshot_chunk_size_bytes = 256 * kibibyte;

  // Durably stores one file of the superseded replica `replica_name`. Blocks; runs on any thread.
  std::function<absl::Status(std::string_view replica_name, std::string_view file_name,
                             std::string_view payload)>
      write_superseded_file =
          [](auto...) { return absl::FailedPreconditionError("write_superseded_file is not set"); };
  // Sets Shard::has_presumed_loss() for every stored replica, if the store has ever been a copy.
  bool presumes_losses_of_copy = false;
};

}  // namespace hivegraph::kv
