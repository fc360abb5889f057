// Infers the outcomes that writes had on their leader from the later commands of the log.
//
// The writes of a lost list shift the IDs and versions of all later intents, so a replay without
// that list cannot tell which intents a command finalizes. See
// journal/reordered-recovered-writes.md.
#pragma once

#include <vector>

#include "graph/shard/intent_table.h"
#include "kv/state_machine.h"

namespace hivegraph::graph {

inline bool is_undo_step(WriteStep step) {
  return step == WriteStep::Abort || step == WriteStep::CancelRestore;
}

// See kv::StateMachine::list_command_tags().
std::vector<uint64_t> list_write_tags(std::string_view command, const KeyRange& range);

// Whether this edge of the applying Begin was sent again, because its outcome was Busy.
bool is_resent_later(const kv::Shard& shard, const WriteHeader& header, const EdgeRecord& record);

// Whether the sender of the applying Begin sends this edge again with the same arguments, under any
// request ID. After a Busy reply, the EdgeWriter assigns a new one.
bool has_equal_later_write(const kv::Shard& shard, const WriteCommand& command,
                           const EdgeRecord& record);

// If true, the leader may not have logged `intent`.
bool has_lost_key(const kv::Shard& shard, const IntentRecord& intent);

bool is_undone_later(const kv::Shard& shard, const IntentRecord& intent);

// Whether an undo step is for `intent` on its index entry, whatever version the replay has given
// it.
bool is_undone_by(const IntentRecord& intent, const WriteHeader& header, const EdgeRecord& record);

}  // namespace hivegraph::graph
