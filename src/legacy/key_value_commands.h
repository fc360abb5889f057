// The KV commands of store versions 1 to 6, and their translation. See graph_commands.h.
#pragma once

#include "kv/stored_format.h"

namespace hivegraph::kv::legacy {

// Encoded by base/codec.h.
struct StoredCommand {
  enum class Operation : uint8_t { Put, PutIfAbsent, CompareAndSwap, Delete, RecordLoss };

  struct Write {
    Operation operation{};
    std::string_view key;
    std::string_view value;
    std::string_view expected_value;
  };

  ClusterTime expiry;  // Zero if the command only advances the shard's time, or records a loss.
  uint64_t nonce = 0;
  Write write;
};

// A LegacyCommandApplier for the result of create_key_value_state_machine().
LegacyProgress apply_key_value_command(StateMachine& machine, std::string_view command,
                                       storage::RowReader& rows, storage::MutationBatch& batch);

}  // namespace hivegraph::kv::legacy
