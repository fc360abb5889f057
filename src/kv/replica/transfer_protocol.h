// The calls with which a leader updates a follower that lacks entries which the leader no longer
// has in memory: an offer, a snapshot if the follower needs one, and then the retained log. The
// leader awaits each response before the next call. Unavailable means that a call can be repeated.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "kv/replica/records.h"
#include "rpc/message_type.h"

namespace hivegraph::kv {

namespace message_types {
inline constexpr rpc::MessageType snapshot_chunk{34};   // A call with a SnapshotChunk
inline constexpr rpc::MessageType transfer_offer{45};   // A call: TransferOffer, TransferStart
inline constexpr rpc::MessageType log_chunk{46};        // A call with a LogChunk
inline constexpr rpc::MessageType catch_up_notice{47};  // CatchUpNotice
inline constexpr rpc::MessageType warming_request{44};  // A call: WarmingRequest, bool
}  // namespace message_types

struct SnapshotHeader {
  ReplicaId receiver{};
  raft::Position position;
  ShardState state;
  uint64_t size_bytes = 0;                  // An estimate of the stored rows.
  std::vector<raft::Position> term_starts;  // See raft::TermHistory.
};

struct TransferOffer {
  ReplicaId receiver{};
  raft::Position log_base;  // The leader can send the entries after it.
  ShardState state;         // That of a snapshot which the leader would take now.
  uint64_t size_bytes = 0;  // Likewise.
  bool is_repair = false;   // The shard lacks a current voter until the transfer has ended.
};

struct TransferStart {
  // The follower needs the entries after it. Absent if it needs a snapshot, and can install one.
  std::optional<raft::Index> log_index;
};

struct SnapshotChunk {
  uint64_t transfer_id = 0;
  uint64_t sequence = 0;                 // Counts from zero. A repeated chunk has no effect.
  std::optional<SnapshotHeader> header;  // In the first chunk.
  // The next results of slices::SnapshotEncoder, whose image has the state of the state machine.
  std::vector<std::string_view> pieces;
  bool is_last_piece_partial = false;  // The first piece of the next chunk continues it.
};

// How long both sides wait to resume a snapshot that was interrupted after `elapsed`. Waiting
// delays other transfers, so it lasts no longer than starting again would.
constexpr Duration get_resumption_timeout(Duration elapsed) {
  return std::clamp<Duration>(elapsed, 1s, 60s);
}

// Committed entries, which the follower treats as an Append of `term`.
struct LogChunk {
  ShardId shard{};
  raft::Peer leader;
  ReplicaId receiver{};
  raft::Term term = 0;
  std::vector<std::string_view> blocks;  // See RetainedBlockReader.
  // This much makes up for entries that the leader has logged since the transfer began. A current
  // follower would have received those at once, so neither side paces them.
  uint64_t unpaced_bytes = 0;
};

// From a leader that plans to hand over. The response tells whether the replica has prefetched its
// pages.
struct WarmingRequest {
  ShardId shard{};
};

// From a leader whose followers no longer need the retained log.
struct CatchUpNotice {
  ShardId shard{};
  raft::Index replicated_index = 0;
};

}  // namespace hivegraph::kv
