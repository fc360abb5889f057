#include "kv/replica/log_record_format.h"

#include "base/codec.h"
#include "base/varint.h"
#include "kv/replica/compact_entries.h"

namespace hivegraph::kv {
namespace {

constexpr std::string_view compact_prefix("\0\0\0\0", 4);

void read_compact_record(ByteReader& input, LogRecord& record) {
  raft::HardState& state = record.hard_state;
  bool has_full_state = false;
  record.name.shard = input.read_value<ShardId>();
  read_varints(input, record.name.replica, record.name.lane, record.log_sequence, state.term,
               state.vote, record.commit_index, has_full_state);
  if (has_full_state) read_encoded(input, state);
  read_compact_entries(input, {state.term, record.commit_index}, record.entries);
}

}  // namespace

void append_log_record(ByteBuffer& output, const LogRecord& record, raft::EntryRange log_entries) {
  const raft::HardState& state = record.hard_state;
  const bool has_full_state = state != raft::HardState{state.term, state.vote};
  if (output.empty()) output.append(compact_prefix);
  output.append_value(record.name.shard);
  append_varints(output, record.name.replica, record.name.lane, record.log_sequence, state.term,
                 state.vote, record.commit_index, has_full_state);
  if (has_full_state) append_encoded(output, state);
  const raft::Position base{state.term, record.commit_index};
  log_entries.empty() ? append_compact_entries(output, base, record.entries)
                      : append_compact_entries(output, base, log_entries);
}

absl::Status visit_log_records(std::string_view bytes,
                               absl::FunctionRef<absl::Status(LogRecord)> visit) {
  if (!bytes.empty() && !bytes.starts_with(compact_prefix)) {
    return absl::InternalError("the log holds a record of an unknown format");
  }
  for (ByteReader input(bytes.substr(bytes.empty() ? 0 : compact_prefix.size())); !input.empty();) {
    LogRecord record;
    read_compact_record(input, record);
    if (!input.ok()) return absl::InternalError("the log holds a malformed record");
    RETURN_IF_ERROR(visit(std::move(record)));
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::kv
