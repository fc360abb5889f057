#include "cluster/recovery/detached_entries.h"

#include "base/logging.h"
#include "cluster/message_types.h"

namespace hivegraph::cluster {
namespace {

using Entries = std::vector<kv::LoggedEntry>;
using EntryRequest = DetachedEntries::EntryRequest;

constexpr PeerMethod<EntryRequest, Entries> read_method{message_types::read_detached_entries,
                                                        10min};
constexpr Duration retention_duration = 2h;
constexpr size_t max_response_size_bytes = mebibyte;

Entries read_outline(const kv::ShardLogs& outline, const kv::EntryKey& previous_key) {
  Entries entries;
  size_t size_bytes = 0;
  for (auto next = outline.get_entries().upper_bound(previous_key);
       next != outline.get_entries().end() && size_bytes < max_response_size_bytes; ++next) {
    size_bytes += entries.emplace_back(next->second).get_size_bytes();
  }
  return entries;
}

}  // namespace

DetachedEntries::DetachedEntries(PeerClient& peer_client, NodeFiles& node_files,
                                 const kv::StoreOptions& options, Executor& executor)
    : reactor_(peer_client.reactor),
      file_system_(node_files.file_system),
      directory_(node_files.directory.get_path("pooled-entries")),
      options_(options),
      executor_(executor),
      expiry_timer_(
          reactor_.create_timer([this] { executor_.submit([this] { remove_pool(); }); })) {
  peer_client.set_handler(read_method, [this](NodeId, EntryRequest request) {
    return run_job(executor_, reactor_, [this, request] { return read_entries(request); });
  });
  expiry_timer_->schedule_after(retention_duration);  // For the files of an earlier process.
}

Task<> DetachedEntries::add_entries(std::function<void(EntryPool&)> fill_pool) {
  expiry_timer_->schedule_after(retention_duration);
  co_await run_job(executor_, reactor_, [&] {
    fill_pool(open_pool());
    pool_->flush_entries();
    return std::monostate();
  });
}

EntryPool& DetachedEntries::open_pool() {
  if (!pool_) pool_ = std::make_unique<EntryPool>(file_system_, directory_, options_);
  return *pool_;
}

absl::StatusOr<Entries> DetachedEntries::read_entries(const EntryRequest& request) {
  if (!pool_)
    return absl::UnavailableError("a node has restarted or failed a read during the recovery");
  if (!request.is_for_one_shard) return read_outline(pool_->get_outline(), request.previous_key);
  absl::StatusOr<Entries> entries =
      pool_->read_entries(request.previous_key, max_response_size_bytes);
  if (entries.ok()) return entries;
  pool_.reset();  // The next survey omits the damaged block, and copies its entries again.
  return absl::UnavailableError(
      fmt::format("{}; repeat the command", std::string(entries.status().message())));
}

void DetachedEntries::remove_pool() {
  pool_.reset();
  const absl::Status status = file_system_.remove_path(directory_);
  if (!status.ok()) log_warning("cannot remove the pooled log entries: {}", status.ToString());
}

StatusTask fetch_outline(PeerClient& peer_client, NodeId node,
                         std::function<void(kv::LoggedEntry)> visit) {
  for (EntryRequest request;;) {
    CO_ASSIGN_OR_RETURN(Entries page, co_await peer_client.call_peer(node, read_method, request));
    if (page.empty()) co_return absl::OkStatus();
    request.previous_key = page.back().get_key();
    for (kv::LoggedEntry& logged : page) visit(std::move(logged));
  }
}

ResultTask<std::vector<raft::Entry>> fetch_consecutive_entries(PeerClient& peer_client,
                                                               std::vector<NodeId> nodes,
                                                               ShardId shard,
                                                               raft::Position first) {
  const EntryRequest request{{shard, first.index, first.term - 1}, /*is_for_one_shard=*/true};
  absl::Status error;
  for (const NodeId node : nodes) {
    absl::StatusOr<Entries> page = co_await peer_client.call_peer(node, read_method, request);
    error.Update(page.status());
    std::vector<raft::Entry> entries;
    for (kv::LoggedEntry& logged : std::move(page).value_or(Entries())) {
      if (logged.entry.position == raft::Position{first.term, first.index + entries.size()}) {
        entries.push_back(std::move(logged.entry));
      }
    }
    if (!entries.empty()) co_return entries;
  }
  CO_RETURN_IF_ERROR(error);
  co_return absl::UnavailableError(
      fmt::format("no node offers entry {} of shard {} any more", first.index, shard));
}

}  // namespace hivegraph::cluster
