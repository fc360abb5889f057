#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "kv/persistence/shard_logs.h"
#include "kv/replica/records.h"

namespace hivegraph::kv {

// Extracts the entries from the records of a shared log, which can have gaps.
class LoggedEntryReader {
 public:
  // Call it for the records in the order of the log.
  absl::Status visit_entries(std::string_view record,
                             absl::FunctionRef<void(const LoggedEntry&)> visit);

 private:
  // Since the last gap in a replica's records.
  struct LogEnd {
    uint64_t log_sequence = 0;
    raft::Index last_index = 0;
    std::vector<raft::Position> term_starts;
  };

  std::map<std::pair<ShardId, ReplicaId>, LogEnd> log_ends_;
};

}  // namespace hivegraph::kv
