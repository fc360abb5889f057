#pragma once

#include <cstdint>

namespace hivegraph::rpc {

// Selects the handler of a message or call. Each layer defines its constants in its own interval:
// rpc 0-15, kv 16-47, cluster 48-95, graph 96-127, server 128-159.
enum class MessageType : uint8_t {};

// Raft's messages, which a paced link sends sooner: they are four of a write's seven hops, and in a
// large cluster only a few links carry them.
inline constexpr MessageType urgent_message_type{32};

}  // namespace hivegraph::rpc
