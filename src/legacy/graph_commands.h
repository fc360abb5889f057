// The graph commands of store versions 1 to 6, and their translation.
//
// Those versions read rows during apply, so their commands hold no observations. The translation
// applies a command edge by edge, reads the rows that the old code read, and returns current
// commands with those observations. It depends only on the replicated state, so it is equal on all
// replicas. Applying it gives the rows of a replica that applied the command before the upgrade.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "graph/write_messages.h"
#include "storage/rows.h"

namespace hivegraph::graph {
struct ShardState;
}  // namespace hivegraph::graph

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

// Rows that a translation reads and changes. It neither counts nor samples them.
class MutableRows : public storage::RowReader {
 public:
  virtual void apply_batch(const storage::MutationBatch& batch) = 0;

  std::optional<uint64_t> count_rows(const storage::PackedRange& /*range*/) final {
    fail_unused_read();
  }
  std::optional<uint64_t> estimate_row_count(const storage::PackedRange& /*range*/) final {
    fail_unused_read();
  }
  std::optional<std::vector<storage::RowSample>> sample_rows(const storage::PackedRange& /*range*/,
                                                             size_t /*max_count*/) final {
    fail_unused_read();
  }

 protected:
  [[noreturn]] static void fail_unused_read() {
    fail_check(__FILE__, __LINE__, "the translation of old commands has no use for this read");
  }
};

// Applies `command` to `state` and `rows`, and appends its translation to `output`. It skips the
// edges that ShardState::legacy_progress counts, and the translation then lacks those. Returns
// false, with the command partly applied, if `rows` cannot read a row.
[[nodiscard]] bool translate_graph_command(std::string_view command, ShardState& state,
                                           MutableRows& rows, std::vector<std::string>& output);

// Applies `command` like that, but guesses that each write of a list that `rows` cannot read has
// taken effect, and then sets `has_guesses`.
//
// A wrong guess shifts the IDs and versions of all later intents, so the log no longer shows which
// of them are open. With `has_guesses`, a write therefore confirms the open intent of its edge and
// takes effect. That loses no acknowledged write, but can apply one that had found its edge busy.
void apply_graph_command(std::string_view command, ShardState& state, MutableRows& rows,
                         bool& has_guesses);

}  // namespace hivegraph::graph::legacy
