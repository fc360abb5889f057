// The shard side of KeyValueService, and the messages between the two.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <string_view>

#include "kv/change_recorder.h"
#include "kv/key_value_commands.h"
#include "kv/reply_credit.h"
#include "kv/state_machine.h"

namespace hivegraph::kv {

enum class KeyValueOperation : uint8_t {
  Put,
  PutIfAbsent,
  CompareAndSwap,  // Condition: the key holds `expected_value`.
  Delete,          // Condition: the key exists.
  Announce,        // See KeyValueAction.
};

struct KeyValueWrite {
  KeyValueOperation operation = KeyValueOperation::Put;
  std::string_view key;
  std::string_view value;
  std::string_view expected_value;
};

// The payload of a write.
struct KeyValueRequest {
  // Together these identify the request, whose outcome is kept until its expiry.
  ClusterTime expiry;
  uint64_t nonce = 0;
  KeyValueWrite write;
  std::string_view origin;  // See WriteOptions.
};

// The payload of a read.
struct KeyValueRead {
  uint64_t credit_bytes = unlimited_credit;  // Counts values, and for a scan keys too.
  uint64_t limit = 0;  // The rows to scan from the request's key. Zero gets that one key.
  std::string_view end;
  bool lists_losses = false;  // Reads no key. The reply is an encoded KeyValueLossPage.
};

// Identify the latest recovery or restore of each key that has had one.
using LossIds = absl::btree_set<uint64_t>;

struct KeyValueLossPage {
  LossIds loss_ids;
  std::string next_key;  // The end of the shard.
};

// Returns the command for `request`, or nullopt if its condition needs a row that is not cached.
std::optional<std::string> observe_write(const KeyValueRequest& request, storage::RowReader& rows);

// The first is for a cluster without a change stream.
std::unique_ptr<StateMachine> create_key_value_state_machine(Shard& shard);
std::unique_ptr<StateMachine> create_recording_state_machine(
    Shard& shard, std::unique_ptr<ChangeRecorder> changes);

}  // namespace hivegraph::kv
