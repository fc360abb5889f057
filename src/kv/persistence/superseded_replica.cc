#include "kv/persistence/superseded_replica.h"

#include "base/codec.h"
#include "base/logging.h"
#include "kv/persistence/intact_rows.h"

namespace hivegraph::kv {

absl::Status save_superseded_replica(const StoredReplica& replica, storage::Engine& engine,
                                     const StoreOptions& options) {
  const ReplicaRecord& record = replica.record;
  const std::string name = fmt::format("shard-{}-{}-{}", record.name.shard, record.raft.base.term,
                                       record.raft.base.index);
  log_error("shard {}: keeping a replica whose writes the shard may lack as superseded/{}",
            record.name.shard, name);
  uint64_t file_count = 0;
  RETURN_IF_ERROR(visit_intact_rows(
      engine, record.state.value_or(ShardState{}).descriptor.range, [&](std::string_view rows) {
        return options.write_superseded_file(name, fmt::format("rows-{}", file_count++), rows);
      }));
  return options.write_superseded_file(name, "replica", encode(replica) + encode(file_count));
}

Task<> save_unconfirmed_entries(const StoreContext& context, ReplicaRecord record) {
  const raft::Position last_position = record.raft.entries.back().position;
  const std::string name = fmt::format("{}{}-{}-{}", unconfirmed_entries_prefix, record.name.shard,
                                       last_position.term, last_position.index);
  log_warning(
      "shard {}: keeping entries that an election without this node has replaced as superseded/{}",
      record.name.shard, name);
  const std::string payload = encode(StoredReplica{std::move(record)});
  co_await context.run_storage_job(context.scan_executor, [&] {
    return context.options.write_superseded_file(name, "replica", payload);
  });
}

}  // namespace hivegraph::kv
