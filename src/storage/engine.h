#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "base/status.h"
#include "runtime/reactor.h"

namespace hivegraph::storage {

// Returns false to end the scan. The views are valid during the call.
using ScanVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

// An immutable view of an engine. Thread-safe.
class EngineSnapshot {
 public:
  virtual ~EngineSnapshot() = default;

  // Visits the keys of `range` in ascending order.
  virtual absl::Status scan(const KeyRange& range, ScanVisitor visit) const = 0;

  // Returns a counter that rises by about one for each deleted key that scan() steps over on the
  // calling thread. A visitor may call it.
  virtual uint64_t get_skipped_key_count() const { return 0; }
};

// Stages one atomic batch of any size in bounded memory. Destroying it before commit() discards
// the batch. One thread at a time may use it.
class BatchWriter {
 public:
  virtual ~BatchWriter() = default;

  // Keys must be strictly ascending. An empty value deletes the key.
  virtual absl::Status put(std::string_view key, std::string_view value) = 0;
  // Like put(), but applies `patch` (storage/patch.h) to the value that the key has before this
  // batch, without reading it. The result must not be empty, and no deleted range may hold the key.
  virtual absl::Status patch(std::string_view key, std::string_view patch) = 0;

  // Deletes the keys that `range` holds before this batch. Allowed at any time before commit(),
  // during which no other batch may commit a key of `range`.
  virtual absl::Status delete_range(const KeyRange& range) = 0;

  // Sets `flag` before any read reflects this batch, and as late as the engine can.
  virtual void set_flag_before_visible(std::atomic<bool>& flag) { flag = true; }

  // Makes the whole batch visible and durable.
  virtual absl::Status commit() = 0;
};

// A node's sorted local store. Values are never empty: an empty value stands for an absent key.
// Thread-safe. Calls block, so reactors must not make them.
//
// DataLoss means proven damage: required bytes are missing, or failed their checksum on two reads.
// A read returns it when it reaches one of get_damaged_ranges(), and the rows that it visited
// before are right. Other reads and all batches keep working. Any other error, such as a failed
// system call, proves nothing about the data: the caller must stop the node and change nothing.
class Engine {
 public:
  virtual ~Engine() = default;

  // Visits `keys` in their order, absent ones included.
  virtual absl::Status get_values(std::span<const std::string_view> keys, ScanVisitor visit) = 0;

  // Call it on `reactor`. Does not block. `on_done` runs there, possibly before this returns, with
  // the value, or with nullopt if only get_values() can read it. `key` must stay valid until then.
  virtual void start_lookup(std::string_view /*key*/, Reactor& /*reactor*/,
                            Callback<std::optional<std::string_view>> on_done) {
    on_done(std::nullopt);
  }

  // Does not block. Returns false only if no batch whose commit() has returned holds `key`, or if
  // such a batch has deleted it since. Returns true for a key in a damaged range.
  virtual bool may_contain(std::string_view key) const = 0;

  // The ranges in which a read or a compaction has found damage. They can
  // overlap. A key stays in them, across restarts too, until a batch that deletes a range with it
  // has committed; put() does not suffice, and older snapshots still fail. Does not block.
  virtual std::vector<KeyRange> get_damaged_ranges() const { return {}; }

  // These two calls do not block. Their results must not outlive the engine.
  virtual std::shared_ptr<const EngineSnapshot> create_snapshot() = 0;
  virtual std::unique_ptr<BatchWriter> create_batch() = 0;
};

}  // namespace hivegraph::storage
