// The graph commands of store versions 1 to 6, and their translation.
//
// Those versions read rows during apply, so their commands hold no observations. The replicas of a
// killed cluster have applied different prefixes of such a log, and none can know whether its tail
// has committed. So each replica translates a command when it applies it: it reads the rows that
// the old code read, and applies the current command with those observations. The rows and the
// state then equal those of a replica that applied the command before the upgrade.
#pragma once

#include "graph/write_messages.h"
#include "kv/stored_format.h"

namespace hivegraph::graph::legacy {

enum class Step : uint8_t {
  Begin,
  Prepare,
  Commit,
  Query,
  Confirm,
  Abort,
  ConfirmById,  // This byte is followed by 64-bit intent IDs only.
  Seal,         // The header has no edges, and is followed by the holder's key.
  Unseal,
  CancelRestore,
  ExpireRepair,
  UpdateLoss,  // The header has no edges, and is followed by an encoded update.
  EndRepair,   // Never logged.
  ClaimType,   // `version` is the hash of the name, and `is_add` records the claim.
};

// An EdgeRecord for each edge follows, and then the properties. In place of those, the Begin of a
// repair has the version of the add record of its reverse link, unless that is zero.
struct CommandHeader {
  Step step{};
  uint8_t is_add : 1 = 0;
  uint8_t is_repair : 1 = 0;  // For Begin, `is_add` then says whether the reverse link was seen.
  uint8_t has_properties : 1 = 0;
  uint8_t is_retry : 1 = 0;
  uint8_t is_restore : 1 = 0;
  // These two are for the Begin of a repair.
  uint8_t is_reverse_unrepaired : 1 = 0;
  uint8_t skips_restore : 1 = 0;
  // For Begin, tombstones have versions. A Commit writes or deletes the add records of its links.
  uint8_t uses_add_records : 1 = 0;
  EdgeType type{};
  uint32_t edge_count = 0;
  uint64_t sender = 0;
  uint64_t version = 0;  // For Begin, the first sequence number of `sender`.
  ClusterTime expiry;
};
static_assert(sizeof(CommandHeader) == 32 && sizeof(EdgeRecord) == 24);

// A kv::LegacyCommandApplier for a GraphStateMachine. Each edge is one step.
kv::LegacyProgress apply_graph_command(kv::StateMachine& machine, std::string_view command,
                                       storage::RowReader& rows, storage::MutationBatch& batch);

}  // namespace hivegraph::graph::legacy
