#include "kv/replica/compact_entries.h"

#include "base/varint.h"

namespace hivegraph::kv {
namespace {

void append_entries(ByteBuffer& output, raft::Position base, const auto& entries) {
  append_varints(output, entries.size());
  for (const raft::Entry& entry : entries) {
    append_varints(output, entry.position.term ^ base.term, entry.position.index - base.index,
                   entry.kind, entry.payload ? entry.payload->size() + 1 : 0);
    if (entry.payload) output.append(*entry.payload);
    base = entry.position;
  }
}

}  // namespace

void append_compact_entries(ByteBuffer& output, raft::Position base,
                            const std::vector<raft::Entry>& entries) {
  append_entries(output, base, entries);
}

void append_compact_entries(ByteBuffer& output, raft::Position base, raft::EntryRange entries) {
  append_entries(output, base, entries);
}

void read_compact_entries(ByteReader& input, raft::Position base,
                          std::vector<raft::Entry>& entries) {
  entries.clear();
  for (uint64_t count = read_varint(input); count > 0 && input.ok(); --count) {
    raft::Position difference;
    raft::EntryKind kind{};
    uint64_t biased_size = 0;
    read_varints(input, difference.term, difference.index, kind, biased_size);
    base = {base.term ^ difference.term, base.index + difference.index};
    raft::Entry& entry = entries.emplace_back(base, kind);
    if (biased_size > 0) entry.payload.emplace(input.read_bytes(biased_size - 1));
  }
}

}  // namespace hivegraph::kv
