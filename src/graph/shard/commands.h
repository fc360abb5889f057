// The logged commands of the graph key space. This is a stored format; see docs/log-format.md.
//
// Each starts with the header of its kind. A command holds everything that its leader has read, so
// applying it reads no row. The requests that lead to these commands are in write_messages.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "graph/write_messages.h"
#include "kv/command_fields.h"

namespace hivegraph::graph {

enum class CommandKind : uint8_t {
  Begin,           // BeginHeader, a BeginEdge for each edge, and optional fields.
  Prepare,         // PrepareHeader, and a StepEdge for each edge.
  Commit,          // CommitHeader, and a StepEdge for each edge.
  Finalize,        // FinalizeHeader, and a StepEdge for each edge.
  ConfirmIntents,  // This byte, and the 64-bit ID of each intent.
  BuildIndex,      // BuildIndexHeader, and the suffix of each stored link.
  Seal,            // This byte, and the key of the seal's holder.
  Unseal,          // This byte.
  ClaimType,       // ClaimTypeHeader.
  UpdateLoss,      // This byte, and an encoded LossUpdate.
  PassCheck,       // This byte, and the 64-bit ID of an intent whose conditions were true.
};

inline CommandKind get_command_kind(std::string_view command) {
  const auto kind = load_value<CommandKind>(command.data());
  // A replica that skipped or guessed a command of a later release would diverge.
  HIVEGRAPH_CHECK(kind <= CommandKind::PassCheck, "unknown command kind {}",
                  static_cast<int>(kind));
  return kind;
}

// What a write does to an edge. The last four are the values of RepairAction.
enum class EdgeOperation : uint8_t { Add, Remove, Restore, FollowIndex, RepairAdd, RepairRemove };

// At the index entry: decides each write and, if it changes the edge, logs an intent.
struct BeginHeader {
  CommandKind kind = CommandKind::Begin;
  EdgeOperation operation : 4 {};
  uint8_t is_retry : 1 = 0;    // See kv::Request.
  uint8_t is_partial : 1 = 0;  // The request has several commands, which share its reply.
  uint8_t is_traced : 1 = 0;   // Reserved.
  // Set for the commands of store versions 1 to 6, which had no seals of ascending pages.
  uint8_t ignores_seals : 1 = 0;
  EdgeType type{};
  uint32_t edge_count = 0;
  // `sender` and `first_sequence` + EdgeRecord::ordinal are the request ID of an edge.
  uint64_t sender = 0;
  uint64_t first_sequence = 0;
  ClusterTime expiry;
};
static_assert(sizeof(BeginHeader) == 32);

// What the leader has read about an edge. It stays true until the command applies, unless the edge
// has an intent by then, and then the command ignores it.
struct EdgeObservation {
  uint64_t stored_time_ms : 48 = 0;
  uint64_t is_present : 1 = 0;
  uint64_t is_indexed : 1 = 0;  // The change must also be made to the index rows.
  uint64_t is_skipped : 1 =
      0;  // The edge had an intent or is in another shard, so it was not read.
  uint64_t reserved : 13 = 0;
};

struct BeginEdge {
  EdgeRecord record;
  EdgeObservation observation;
};
static_assert(sizeof(BeginEdge) == 32);

// The purpose of a write that has an intent.
struct WriteFlags {
  uint8_t is_add : 1 = 0;
  // See IntentRecord for these three.
  uint8_t is_repair : 1 = 0;
  uint8_t is_restore : 1 = 0;
  uint8_t overrides_loss : 1 = 0;
  uint8_t is_traced : 1 = 0;  // Reserved.
  uint8_t is_veto : 1 = 0;    // Only for a Prepare. See WriteHeader.
  uint8_t reserved : 2 = 0;

  // A range with an unrepaired loss refuses no write of a repair.
  bool is_client_write() const { return is_repair == 0 && is_restore == 0 && overrides_loss == 0; }
};

// At a forward link that is not in the shard of the index entry: logs an intent.
struct PrepareHeader {
  CommandKind kind = CommandKind::Prepare;
  WriteFlags flags;
  EdgeType type{};
  uint32_t edge_count = 0;
  uint64_t version = 0;
  ClusterTime expiry;
};
static_assert(sizeof(PrepareHeader) == 24);

// See WriteStep.
enum class CommitMode : uint8_t { Commit, Query, Veto };

// At the reverse link: the commit point.
struct CommitHeader {
  CommandKind kind = CommandKind::Commit;
  WriteFlags flags;
  EdgeType type{};
  uint32_t edge_count : 24 = 0;
  CommitMode mode : 8 {};
  uint64_t version = 0;
  ClusterTime expiry;
};
static_assert(sizeof(CommitHeader) == 24);

// See WriteStep.
enum class Decision : uint8_t { Confirm, ExpireRepair, Abort, CancelRestore, Refuse };

inline bool can_undo_change(Decision decision) { return decision >= Decision::Abort; }

// At an intent: records the outcome of `version`.
struct FinalizeHeader {
  CommandKind kind = CommandKind::Finalize;
  Decision decision{};
  EdgeType type{};
  uint32_t edge_count = 0;
  uint64_t version = 0;
  ClusterTime expiry;
};
static_assert(sizeof(FinalizeHeader) == 24);

struct StepEdge {
  VertexId source{};
  VertexId target{};
  uint64_t time_ms : 48 = 0;
  uint64_t is_present : 1 = 0;  // Observed for the Commit of a restore: the reverse link exists.
  uint64_t is_indexed : 1 = 0;  // Observed for a decision that can undo. See EdgeObservation.
  uint64_t reserved : 14 = 0;

  EdgeRecord get_record() const { return {source, target, time_ms}; }
};
static_assert(sizeof(StepEdge) == 24);

// Gives a forward list its index rows.
struct BuildIndexHeader {
  CommandKind kind = CommandKind::BuildIndex;
  uint8_t reserved = 0;
  EdgeType type{};
  uint32_t link_count = 0;
  VertexId source{};
};
static_assert(sizeof(BuildIndexHeader) == 16);

// See WriteStep::ClaimType.
struct ClaimTypeHeader {
  CommandKind kind = CommandKind::ClaimType;
  uint8_t records_claim = 0;
  EdgeType type{};
  uint32_t reserved = 0;
  uint64_t name_hash = 0;
};
static_assert(sizeof(ClaimTypeHeader) == 16);

// A view of a command with edges.
template <typename Header, typename Edge>
class EdgeCommand {
 public:
  explicit EdgeCommand(std::string_view bytes)
      : header_(load_value<Header>(bytes.data())), body_(bytes.substr(sizeof(Header))) {}

  static size_t get_edge_offset(size_t index) { return sizeof(Header) + (index * sizeof(Edge)); }

  const Header& get_header() const { return header_; }
  size_t get_edge_count() const { return header_.edge_count; }
  Edge get_edge(size_t index) const { return load_value<Edge>(&body_[index * sizeof(Edge)]); }
  std::string_view get_fields() const { return body_.substr(get_edge_count() * sizeof(Edge)); }

 private:
  Header header_;
  std::string_view body_;
};

using BeginCommand = EdgeCommand<BeginHeader, BeginEdge>;
using PrepareCommand = EdgeCommand<PrepareHeader, StepEdge>;
using CommitCommand = EdgeCommand<CommitHeader, StepEdge>;
using FinalizeCommand = EdgeCommand<FinalizeHeader, StepEdge>;

// Appends the command of a request with edges, or of a ClaimType request, without observations.
void append_command(const WriteCommand& command, bool is_retry, ByteBuffer& output);

// `link_suffixes` are the rows of `list`.
std::string format_index_command(const ListId& list, std::string_view link_suffixes);

}  // namespace hivegraph::graph
