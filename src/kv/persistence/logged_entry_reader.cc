#include "kv/persistence/logged_entry_reader.h"

#include "kv/replica/log_record_format.h"

namespace hivegraph::kv {

absl::Status LoggedEntryReader::visit_entries(std::string_view record,
                                              absl::FunctionRef<void(const LoggedEntry&)> visit) {
  return visit_log_records(record, [&](LogRecord write) {
    auto& [log_sequence, last_index, term_starts] =
        log_ends_[{write.name.shard, write.name.replica}];
    if (std::exchange(log_sequence, write.log_sequence) + 1 != write.log_sequence) {
      term_starts.clear();
    }
    for (raft::Entry& entry : write.entries) {
      const raft::Position position = entry.position;
      if (std::exchange(last_index, position.index) + 1 < position.index) term_starts.clear();
      while (!term_starts.empty() && term_starts.back().index >= position.index) {
        term_starts.pop_back();
      }
      const raft::Term previous_term = term_starts.empty() ? 0 : term_starts.back().term;
      if (previous_term != position.term) term_starts.push_back(position);
      // A snapshot can have replaced the preceding entry without a record. Only an empty entry
      // starts a term.
      const bool is_term_start = entry.kind == raft::EntryKind::Empty;
      visit({write.name.shard, std::move(entry), is_term_start ? previous_term : 0});
    }
    return absl::OkStatus();
  });
}

}  // namespace hivegraph::kv
