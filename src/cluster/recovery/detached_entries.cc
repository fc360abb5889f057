#include "cluster/recovery/detached_entries.h"

#include "cluster/message_types.h"
#include "kv/replica/entry_format.h"

namespace hivegraph::cluster {
namespace {

using Entries = std::vector<kv::LoggedEntry>;

struct EntryRequest {
  kv::EntryKey previous_key;
  bool is_for_one_shard = false;
};

// Needs no cluster version: it is sent only to a node that has answered the survey of survivors.
constexpr PeerMethod<EntryRequest, Entries> read_method{message_types::read_detached_entries, 30s};
constexpr Duration retention_duration = 2h;
constexpr size_t max_response_size_bytes = mebibyte;

ResultTask<Entries> read_entries(std::shared_ptr<const kv::ShardLogs> logs, EntryRequest request) {
  if (!logs) co_return absl::UnavailableError("a node has restarted during the recovery");
  Entries entries;
  size_t size_bytes = 0;
  for (auto next = logs->get_entries().upper_bound(request.previous_key);
       next != logs->get_entries().end() && size_bytes < max_response_size_bytes; ++next) {
    if (request.is_for_one_shard && next->first.shard != request.previous_key.shard) break;
    raft::Entry& entry = entries.emplace_back(next->second).entry;
    if (!request.is_for_one_shard && entry.kind == raft::EntryKind::Command &&
        !kv::is_control_entry(entry)) {
      entry.payload = kv::format_entry_payload({ClusterTime(), kv::PayloadKind::Commands, ""});
    }
    size_bytes += sizeof(kv::LoggedEntry) + (entry.payload ? entry.payload->size() : 0);
  }
  co_return entries;
}

}  // namespace

DetachedEntries::DetachedEntries(PeerClient& peer_client, Executor& executor)
    : reactor_(peer_client.reactor),
      executor_(executor),
      expiry_timer_(reactor_.create_timer([this] { logs_.reset(); })) {
  peer_client.set_handler(
      read_method, [this](NodeId, EntryRequest request) { return read_entries(logs_, request); });
}

Task<> DetachedEntries::add_logs(std::vector<kv::ShardLogs> logs) {
  logs_ = co_await run_job(executor_, reactor_, [&logs, previous_logs = logs_] {
    auto all_logs = std::make_shared<kv::ShardLogs>();
    if (previous_logs) all_logs->add_logs(*previous_logs);
    for (; !logs.empty(); logs.pop_back()) all_logs->add_logs(logs.back());
    return all_logs;
  });
  expiry_timer_->schedule_after(retention_duration);
}

StatusTask fetch_entries(PeerClient& peer_client, NodeId node, std::optional<ShardId> shard,
                         Entries& entries) {
  for (EntryRequest request{{shard.value_or(ShardId{})}, shard.has_value()};;) {
    CO_ASSIGN_OR_RETURN(Entries page, co_await peer_client.call_peer(node, read_method, request));
    if (page.empty()) co_return absl::OkStatus();
    request.previous_key = page.back().get_key();
    std::ranges::move(page, std::back_inserter(entries));
  }
}

}  // namespace hivegraph::cluster
