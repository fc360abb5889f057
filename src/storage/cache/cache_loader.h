#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "runtime/runtime.h"
#include "storage/engine.h"

namespace hivegraph::storage {

struct LoadBatch {
  uint64_t id = 0;
  ByteBuffer keys;  // Length-prefixed.
  size_t key_count = 0;
  size_t read_key_count = 0;
  ByteBuffer rows;  // The length-prefixed keys and values that were read since the last part.
  std::optional<std::string_view> damaged_key;  // The key after `rows`, if it returned DataLoss.
};

// Reads keys from an engine in batches: on the reactor where the engine can, or else on an
// executor.
class CacheLoader {
 public:
  // A batch can reach `on_rows` in several parts, with its keys in any order. Reads wait while
  // their buffers, or the rows that await the reactor, take about `max_buffered_bytes`.
  CacheLoader(Runtime& runtime, Reactor& reactor, Engine& engine, Executor& executor,
              size_t max_buffered_bytes, Callback<const LoadBatch&> on_rows);

  // Returns the ID of the key's batch, which starts when it is full or on submit_open_batch().
  uint64_t add_key(std::string_view key);
  void submit_open_batch();

 private:
  void start_waiting_batches();
  void finish_lookup(uint64_t batch_id, std::string_view key,
                     std::optional<std::string_view> value);
  void deliver_lookups();

  void submit_batch(std::unique_ptr<LoadBatch> batch);
  absl::Status read_rows(LoadBatch& batch);
  void deliver_rows(std::unique_ptr<LoadBatch> batch);

  Runtime& runtime_;
  Reactor& reactor_;
  Engine& engine_;
  Executor& executor_;
  size_t max_buffered_bytes_;
  Callback<const LoadBatch&> on_rows_;
  std::atomic<size_t> buffered_bytes_ = 0;
  uint64_t last_batch_id_ = 0;
  std::unique_ptr<LoadBatch> open_batch_;
  std::deque<std::shared_ptr<const LoadBatch>> waiting_batches_;
  size_t lookup_count_ = 0;  // Started, and not yet delivered.
  size_t finished_lookup_count_ = 0;
  // The `rows` of each are finished lookups, and its `keys` need the executor.
  std::vector<std::unique_ptr<LoadBatch>> finished_parts_;
};

}  // namespace hivegraph::storage
