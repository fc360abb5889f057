// The requests of a bulk load. The writes are also its logged commands, so they are a stored
// format.
//
// A message is `bulk_message_marker`, its kind, and the encoding of the struct of that kind.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/key_range.h"
#include "graph/bulk/bulk_run.h"
#include "kv/descriptor.h"

namespace hivegraph::graph {

// No other request or command of the graph key space starts with it.
inline constexpr char bulk_message_marker = '\xfe';

inline bool is_bulk_message(std::string_view bytes) {
  return bytes.starts_with(bulk_message_marker);
}

// The shard of this key, the first of the graph, holds the records of the runs and drives them.
inline std::string get_run_record_key() { return kv::get_key_space_range(key_space_prefix).start; }

// The comments give the request and the reply.
enum class BulkMessageKind : uint8_t {
  // Writes.
  UpdateRun,  // RunUpdate; BulkRun.
  SetFence,   // FenceCommand; StepReply.
  WriteRows,  // RowsCommand; the KeyRange of the shard, which ignores the rows outside it.
  // Reads.
  ReadRun,         // The EdgeType, or nullopt for any active run; BulkRun.
  RunPass,         // PassRequest; StepReply.
  FinishLongList,  // LongListRequest; LongListReply.
  LookUpIndex,     // IndexRequest; a vector of optional times, for its targets in this shard.
  Split,           // Nothing. Asks for a split at the request's key. The shard's KeyRange.
  Describe,        // Nothing; StepReply.
};

struct FenceCommand {
  EdgeType type{};
  BulkFence fence;
};

struct RowsCommand {
  EdgeType type{};
  BulkFence fence;  // The step is ignored in the phase Loading.
  bool is_deletion = false;
  std::string_view batch;
};

// Each but the first writes only while the shard has the fence of the request.
enum class PassKind : uint8_t {
  FindEdge,
  // Removes the duplicates of each forward list and builds its index, or reports it as long.
  FinishLists,
  MoveProperties,
  Purge,
};

// Works for a bounded time on the keys from that of the request to `end_key`.
struct PassRequest {
  PassKind kind{};
  EdgeType type{};
  BulkFence fence;
  std::string end_key;
};

// The result for the keys from that of the request to `next_key`. Results of ranges add up.
struct StepReply {
  std::string next_key;
  bool has_intents = false;  // Of the type.
  bool has_edges = false;
  bool needs_repair = false;
  bool records_changes = false;
  bool has_ended_run = false;     // For SetFence: the shard has opened after the run of the fence.
  bool has_passed_check = false;  // For SetFence: the shard knows that the run found no edge.
  // For Describe, placement can be about to move this sub-partition. For SetFence, a list of the
  // type can be about to split.
  bool is_unsettled = false;
  uint64_t edge_count = 0;
  uint64_t duplicate_count = 0;
  std::vector<uint64_t> long_list_hashes;  // Can repeat.
};

// Finishes one page of a forward list, from `oldest` up. All older links must be finished.
struct LongListRequest {
  EdgeType type{};
  BulkFence fence;
  uint64_t source_hash = 0;
  Link oldest;
};

struct LongListReply {
  std::optional<Link> next;  // Nullopt at the end of the list.
  uint64_t edge_count = 0;
  uint64_t duplicate_count = 0;
};

struct IndexRequest {
  EdgeType type{};
  uint64_t source_hash = 0;
  std::vector<VertexId> targets;  // Descending.
};

template <typename Message>
std::string format_bulk_message(BulkMessageKind kind, const Message& message) {
  ByteBuffer bytes;
  bytes.append_value(bulk_message_marker);
  bytes.append_value(kind);
  append_encoded(bytes, message);
  return std::string(bytes.view());
}

inline BulkMessageKind get_bulk_message_kind(std::string_view bytes) {
  return load_value<BulkMessageKind>(&bytes[sizeof(bulk_message_marker)]);
}

template <typename Message>
Message parse_bulk_message(std::string_view bytes) {
  return decode_trusted<Message>(
      bytes.substr(sizeof(bulk_message_marker) + sizeof(BulkMessageKind)));
}

}  // namespace hivegraph::graph
