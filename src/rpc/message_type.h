#pragma once

#include <cstdint>

namespace hivegraph::rpc {

// Selects the handler of a message or call. Each layer defines its constants in its own interval:
// rpc 0-15, kv 16-47, cluster 48-95, graph 96-127, server 128-159.
enum class MessageType : uint8_t {};

}  // namespace hivegraph::rpc
