// The KV commands of store versions 1 to 6, and their translation. See graph_commands.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"
#include "storage/rows.h"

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

// Returns the current command, or nullopt if its condition needs a row that `rows` cannot read.
std::optional<std::string> translate_key_value_command(std::string_view command,
                                                       storage::RowReader& rows);

}  // namespace hivegraph::kv::legacy
