// The encoding of Raft entries in peer messages and in log records. It is a stored format.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "raft/log.h"

namespace hivegraph::kv {

// Each position is stored relative to the previous one, and the first relative to `base`. An entry
// of the same term that directly follows it has 4 bytes of overhead.
void append_compact_entries(ByteBuffer& output, raft::Position base,
                            const std::vector<raft::Entry>& entries);
void append_compact_entries(ByteBuffer& output, raft::Position base, raft::EntryRange entries);
void read_compact_entries(ByteReader& input, raft::Position base,
                          std::vector<raft::Entry>& entries);

}  // namespace hivegraph::kv
