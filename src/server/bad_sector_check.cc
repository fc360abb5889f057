#include "server/bad_sector_check.h"

#include <filesystem>

#include "base/containers.h"
#include "base/logging.h"
#include "cluster/data_directory.h"
#include "cluster/metadata.h"
#include "cluster/record_file.h"
#include "cluster/redundancy_query.h"
#include "kv/disk_reserve.h"
#include "runtime/file_window.h"
#include "runtime/pinned_directory.h"
#include "runtime/read_failure.h"
#include "server/host.h"

namespace hivegraph::server {
namespace {

using cluster::DataDirectory;
using cluster::StatusTask;

constexpr std::string_view record_file_name = "unreadable";
constexpr Duration retry_interval = 1s;
constexpr size_t max_peer_address_count = 16;

struct FailureRecord {
  FailedRead read;              // Its path is relative to the store.
  Duration time_since_epoch{};  // Of the first failure in that file.
};

Duration read_wall_clock() { return std::chrono::system_clock::now().time_since_epoch(); }

// Writes at once, because the process can abort before it has stopped.
void record_later_failures(const DataDirectory& directory, FailureRecord record) {
  set_read_failure_handler([directory, record = std::move(record)](const FailedRead& read) mutable {
    std::string path = std::filesystem::path(resolve_pinned_path(read.path))
                           .lexically_relative(resolve_pinned_path(directory.get_path("")));
    if (path.empty() || path.starts_with("..")) return;
    if (path != record.read.path) record.time_since_epoch = read_wall_clock();
    record.read = {std::move(path), read.offset, read.size_bytes};
    // If this fails too, so does the whole disk, on which no new store would work.
    cluster::write_record_file(get_system_file_system(), directory.get_path(record_file_name),
                               encode(record))
        .IgnoreError();
  });
}

bool is_still_unreadable(const DataDirectory& directory, const FailedRead& read) {
  FileSystem& file_system = get_system_file_system();
  const std::string path = directory.get_path(read.path);
  // Opening a missing file would create it.
  if (read.size_bytes == 0 || !file_system.get_identity(path).ok()) return false;
  const auto file = file_system.open_file(path);
  FileWindow window;
  for (uint64_t start = 0; file.ok() && start < read.size_bytes; start += mebibyte) {
    const size_t size_bytes = std::min<uint64_t>(read.size_bytes - start, mebibyte);
    const std::span<char> buffer = window.prepare_read(read.offset + start, size_bytes);
    if (!(*file)->read_at(window.get_offset(), buffer).ok()) return true;
  }
  return false;
}

// Runs on a reactor that serves nothing else, so its file operations may block.
class SectorCheck {
 public:
  SectorCheck(const cluster::NodeOptions& options, const DataDirectory& directory,
              cluster::PeerClient peer_client)
      : options_(options), directory_(directory), peer_client_(peer_client) {}

  // Returns OK if the store is to be retired, or else the reason to keep it.
  StatusTask confirm_retirement(NodeId node, FailureRecord record) {
    Reactor& reactor = peer_client_.reactor;
    const Duration elapsed = std::max<Duration>(read_wall_clock() - record.time_since_epoch, 0s);
    const MonotonicTime deadline = reactor.get_time() + options_.dead_node_timeout - elapsed;
    const std::vector<std::string> peer_addresses = list_peer_addresses();
    while (is_still_unreadable(directory_, record.read)) {
      CO_ASSIGN_OR_RETURN(const cluster::StoreRedundancy redundancy,
                          co_await cluster::query_redundancy(peer_client_, peer_addresses, node));
      if (redundancy.dependent_shard_count > 0) {
        co_return absl::FailedPreconditionError(fmt::format(
            "{} shards have no up-to-date majority without it", redundancy.dependent_shard_count));
      }
      if (reactor.get_time() >= deadline) {
        co_return redundancy.replica_count > 0 ? validate_free_space() : absl::OkStatus();
      }
      co_await sleep_for(reactor, retry_interval);
    }
    co_return absl::CancelledError("the read has succeeded");
  }

 private:
  std::vector<std::string> list_peer_addresses() const {
    std::vector<std::string> addresses = options_.join_addresses;
    const auto metadata =
        cluster::read_record_file<cluster::ChangePage>(
            get_system_file_system(), directory_.get_path(cluster::metadata_file_name))
            .value_or(cluster::ChangePage{});
    for (const cluster::SharedChange& change : metadata.changes) {
      if (change->node && change->node->state != cluster::NodeState::Removed &&
          addresses.size() < max_peer_address_count &&
          !contains(addresses, change->node->peer_address)) {
        addresses.push_back(change->node->peer_address);
      }
    }
    return addresses;
  }

  // A rebuild that fills the disk would never finish, and would make every node refuse adds.
  absl::Status validate_free_space() const {
    const std::string path = directory_.get_path("");
    ASSIGN_OR_RETURN(const DiskSpace space, get_system_file_system().get_space(path));
    const uint64_t size_bytes = measure_process_usage(resolve_pinned_path(path)).used_disk_bytes;
    const uint64_t required_bytes =
        size_bytes +
        kv::compute_disk_reserve_bytes(options_.store, size_bytes, space.capacity_bytes);
    if (space.free_bytes >= required_bytes) return absl::OkStatus();
    return absl::ResourceExhaustedError(
        fmt::format("a second store needs {} MiB, but the disk has {} MiB free; replace the disk",
                    required_bytes / mebibyte, space.free_bytes / mebibyte));
  }

  const cluster::NodeOptions& options_;
  const DataDirectory& directory_;
  cluster::PeerClient peer_client_;
};

// Returns the result of SectorCheck::confirm_retirement(), or the error that prevented it.
absl::Status run_sector_check(const cluster::NodeOptions& options,
                              const SystemRuntimeOptions& runtime_options,
                              const DataDirectory& directory, const FailureRecord& record) {
  ASSIGN_OR_RETURN(const NodeId node, directory.read_node_id());
  ASSIGN_OR_RETURN(const auto runtime, create_system_runtime({.tls = runtime_options.tls}));
  Reactor& reactor = runtime->get_reactor(0);
  // With the node's own ID, peers would take this process for one that has lost its log.
  // Members have odd IDs. A constant one keeps a restart loop from adding records on the peers.
  const NodeId temporary_id{static_cast<uint64_t>(node) + 1};
  ASSIGN_OR_RETURN(
      const auto transport,
      rpc::create_transport(*runtime, {.node = temporary_id,
                                       .listen_address = options.peer_listen_address,
                                       .advertised_address = options.peer_address,
                                       .peer_secret = options.peer_secret,
                                       .supported_versions = options.supported_versions}));
  SectorCheck check(options, directory, {reactor, *transport, transport->get_endpoint(0)});
  runtime->set_termination_handler(
      [&] { runtime->request_stop(absl::CancelledError("the node is shutting down")); });
  reactor.post([&] {
    spawn_task(check.confirm_retirement(node, record),
               [&](absl::Status status) { runtime->request_stop(std::move(status)); });
  });
  return runtime->run();
}

}  // namespace

absl::Status check_bad_sector(const cluster::NodeOptions& options,
                              const SystemRuntimeOptions& runtime_options) {
  FileSystem& file_system = get_system_file_system();
  const DataDirectory directory(file_system, options.data_directory);
  const std::string record_path = directory.get_path(record_file_name);
  FailureRecord record =
      cluster::read_record_file<FailureRecord>(file_system, record_path).value_or(FailureRecord{});
  if (is_still_unreadable(directory, record.read)) {
    const std::string description =
        fmt::format("{} bytes at offset {} of {} are unreadable", record.read.size_bytes,
                    record.read.offset, directory.get_path(record.read.path));
    log_warning("{}; retrying for up to {} s", description, options.dead_node_timeout / 1s);
    absl::Status status = run_sector_check(options, runtime_options, directory, record);
    if (status.ok()) {
      status = directory.invalidate_on_data_loss(absl::DataLossError(description));
      if (!absl::IsAborted(status)) return status;
      record = {};
    } else {
      log_warning("keeping the store: {}", std::string(status.message()));
    }
  }
  if (!is_still_unreadable(directory, record.read)) {
    record = {};
    RETURN_IF_ERROR(file_system.remove_path(record_path));
  }
  record_later_failures(directory, std::move(record));
  return absl::OkStatus();
}

}  // namespace hivegraph::server
