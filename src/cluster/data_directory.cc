#include "cluster/data_directory.h"

#include <algorithm>

#include "base/containers.h"
#include "base/logging.h"
#include "cluster/metadata.h"
#include "cluster/record_file.h"
#include "kv/persistence/superseded_replica.h"

namespace hivegraph::cluster {
namespace {

// Release 0.1 reads the first before it changes any file.
constexpr std::string_view identity_file_names[] = {"identity", "identity-2"};
constexpr std::string_view invalidation_file_name = "invalid";
constexpr std::string_view outdated_file_name = "outdated";
constexpr std::string_view duplicate_file_name = "duplicate";
constexpr std::string_view fork_file_name = "forked";
// Holds the FileIdentity of the retired directory, which a copy of that directory does not have.
constexpr std::string_view retirement_file_name = "retirement";
// A retired store gets a name with this prefix before its first file is deleted. Otherwise
// `shard recover` could read what a crash leaves of it, such as manifests without their files.
constexpr std::string_view removed_store_prefix = "removed-store-";
constexpr std::string_view retired_store_prefix = "retired-";

std::string join_path(std::string_view directory, std::string_view name) {
  return fmt::format("{}/{}", directory, name);
}

// The disk that caused a retirement can also fail the deletion, which must not stop the node.
absl::Status delete_removed_stores(FileSystem& file_system, const std::string& directory) {
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    if (!name.starts_with(removed_store_prefix)) continue;
    const absl::Status status = file_system.remove_path(join_path(directory, name));
    if (!status.ok()) log_warning("{}", std::string(status.message()));
  }
  return absl::OkStatus();
}

}  // namespace

bool is_retired_store_name(std::string_view name) {
  return name.starts_with(retired_store_prefix) && name != retired_store_prefix &&
         name.find_first_not_of("0123456789", retired_store_prefix.size()) == std::string::npos;
}

bool is_data_directory_entry(std::string_view name) {
  return name == "store" || name == "superseded" || is_retired_store_name(name);
}

DataDirectory::DataDirectory(FileSystem& file_system, std::string path)
    : file_system_(file_system), path_(std::move(path)), store_path_(path_ + "/store") {}

std::string DataDirectory::get_path(std::string_view name) const {
  return join_path(store_path_, name);
}

absl::Status DataDirectory::open_store(NodeId new_id) {
  RETURN_IF_ERROR(file_system_.create_directories(store_path_));
  ASSIGN_OR_RETURN(const auto retired_stores, list_retired_stores());
  has_retired_stores_ = !retired_stores.empty();
  ASSIGN_OR_RETURN(const auto file_names, file_system_.list_directory(store_path_));
  RETURN_IF_ERROR(delete_removed_stores(file_system_, path_));
  ASSIGN_OR_RETURN(const bool is_empty, is_store_empty(file_names));
  RETURN_IF_ERROR(is_empty ? create_store(new_id) : load_store(file_names));
  return write_identity();
}

// Also true for what an interrupted creation leaves.
absl::StatusOr<bool> DataDirectory::is_store_empty(
    const std::vector<std::string>& file_names) const {
  for (const std::string& name : file_names) {
    if (name.ends_with(".tmp")) continue;
    const std::string path = get_path(name);
    if (path != get_slice_path() && path != get_log_path()) return false;
    ASSIGN_OR_RETURN(const auto entries, file_system_.list_directory(path));
    if (!entries.empty()) return false;
  }
  return true;
}

absl::Status DataDirectory::create_store(NodeId id) {
  identity_ = {.node = id, .predecessor = identity_.node};
  RETURN_IF_ERROR(file_system_.create_directories(get_slice_path()));
  return file_system_.create_directories(get_log_path());
}

absl::Status DataDirectory::load_store(const std::vector<std::string>& file_names) {
  if (contains(file_names, duplicate_file_name) && !contains(file_names, outdated_file_name)) {
    ASSIGN_OR_RETURN(const auto message, file_system_.read_file(get_path(duplicate_file_name)));
    return absl::FailedPreconditionError(message);
  }
  ASSIGN_OR_RETURN(identity_, read_identity(store_path_));
  if (contains(file_names, fork_file_name)) {
    return absl::DataLossError("it has run with copies of the other nodes' stores");
  }
  for (const std::string& path : {get_slice_path(), get_log_path()}) {
    if (!contains(file_names, path.substr(store_path_.size() + 1))) {
      return absl::DataLossError(fmt::format("{} is missing", path));
    }
  }
  if (!contains(file_names, invalidation_file_name)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto reason, file_system_.read_file(get_path(invalidation_file_name)));
  return absl::DataLossError(reason);
}

absl::StatusOr<DataDirectory::Identity> DataDirectory::read_identity(
    const std::string& store_path) const {
  absl::Status read_error;
  for (const std::string_view name : identity_file_names) {
    auto identity = read_record_file<Identity>(file_system_, join_path(store_path, name));
    if (absl::IsInternal(identity.status())) {
      read_error = identity.status();
      continue;
    }
    const bool is_lost =
        identity.ok() ? identity->node == NodeId{} : absl::IsDataLoss(identity.status());
    if (!is_lost) return identity;
  }
  RETURN_IF_ERROR(read_error);
  return absl::DataLossError(
      fmt::format("both identity files in {} are missing or damaged", store_path));
}

absl::StatusOr<NodeId> DataDirectory::read_node_id() const {
  ASSIGN_OR_RETURN(const Identity identity, read_identity(store_path_));
  return identity.node;
}

absl::Status DataDirectory::write_identity() const {
  for (const std::string_view name : identity_file_names) {
    RETURN_IF_ERROR(write_record_file(file_system_, get_path(name), encode(identity_)));
  }
  return absl::OkStatus();
}

absl::Status DataDirectory::mark_outdated(uint64_t generation) const {
  return write_record_file(file_system_, get_path(outdated_file_name),
                           encode(std::optional(generation)));
}

absl::StatusOr<std::optional<uint64_t>> DataDirectory::read_outdated_mark() const {
  auto generation =
      read_record_file<std::optional<uint64_t>>(file_system_, get_path(outdated_file_name));
  // The peer repeats its generation if the next one is too small.
  if (absl::IsDataLoss(generation.status())) return std::optional<uint64_t>(0);
  return generation;
}

absl::Status DataDirectory::remove_outdated_mark() const {
  RETURN_IF_ERROR(file_system_.remove_path(get_path(duplicate_file_name)));
  return file_system_.remove_path(get_path(outdated_file_name));
}

// A supervisor would otherwise restart the process until the node's own one is down.
absl::Status DataDirectory::mark_duplicate(std::string_view reason) const {
  return refuse_later_starts(fmt::format(
      "{} {}. Run the node on its other data directory; only if that is lost, create the empty "
      "file store/{} in this one",
      path_, reason, outdated_file_name));
}

// A supervisor would otherwise restart the process until the peers can no longer refute it.
absl::Status DataDirectory::mark_recovery_refused() const {
  return refuse_later_starts(fmt::format(
      "a majority of the earlier peers runs without this store's `shard recover`. If that was a "
      "restore test, empty this data directory. Otherwise stop those nodes, delete {}, start this "
      "node, and then start them one at a time",
      get_path(duplicate_file_name)));
}

absl::Status DataDirectory::refuse_later_starts(const std::string& message) const {
  RETURN_IF_ERROR(file_system_.write_file(get_path(duplicate_file_name), message));
  return absl::FailedPreconditionError(message);
}

absl::Status DataDirectory::mark_forked() const {
  return file_system_.write_file(get_path(fork_file_name), "");
}

absl::Status DataDirectory::invalidate_on_data_loss(absl::Status status) const {
  if (!absl::IsDataLoss(status)) return status;
  const std::string reason(status.message());
  const absl::Status write_status =
      file_system_.write_file(get_path(invalidation_file_name), reason);
  if (write_status.ok()) return absl::AbortedError(reason);
  return {write_status.code(), fmt::format("{}, and the store cannot be replaced: {}", reason,
                                           std::string(write_status.message()))};
}

absl::StatusOr<std::vector<std::string>> DataDirectory::list_retired_stores() const {
  ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(path_));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    if (is_retired_store_name(name)) paths.push_back(join_path(path_, name));
  }
  return paths;
}

std::string DataDirectory::describe_missing_cluster() const {
  if (!has_retired_stores_) return "a new cluster needs `hivegraph init`";
  return fmt::format(
      "{}/{}* holds the data of an earlier one. Start a member of that cluster or, if no node has "
      "a "
      "usable store, run `hivegraph shard recover`. To start without the data, move those "
      "directories away and restart the node",
      path_, retired_store_prefix);
}

absl::Status DataDirectory::retire_store() {
  ASSIGN_OR_RETURN(const auto file_names, file_system_.list_directory(store_path_));
  if (contains(file_names, fork_file_name)) {
    // Unlike a retired store, it must be neither deleted nor a source of `shard recover`.
    ASSIGN_OR_RETURN(const FileIdentity mark, file_system_.get_identity(get_path(fork_file_name)));
    const std::string target =
        fmt::format("{}/store-{}-{}", get_superseded_path(), identity_.node, mark.inode);
    log_warning("moving the store to {}", target);
    RETURN_IF_ERROR(file_system_.create_directories(get_superseded_path()));
    return file_system_.rename_path(store_path_, target);
  }
  ASSIGN_OR_RETURN(const auto retired_stores, list_retired_stores());
  ASSIGN_OR_RETURN(const FileIdentity directory, file_system_.get_identity(store_path_));
  RETURN_IF_ERROR(
      write_record_file(file_system_, get_path(retirement_file_name), encode(directory)));
  for (size_t number = 1;; ++number) {
    const std::string target = fmt::format("{}/{}{}", path_, retired_store_prefix, number);
    if (contains(retired_stores, target)) continue;
    log_warning("moving the store to {} until its replicas have been rebuilt", target);
    return file_system_.rename_path(store_path_, target);
  }
}

absl::Status DataDirectory::validate_removal(const std::string& store_path,
                                             const ClusterView& cluster) const {
  ASSIGN_OR_RETURN(const auto file_names, file_system_.list_directory(store_path));
  if (contains(file_names, kept_store_file_name)) {
    return absl::FailedPreconditionError(fmt::format("it contains '{}'", kept_store_file_name));
  }
  ASSIGN_OR_RETURN(const FileIdentity directory, file_system_.get_identity(store_path));
  ASSIGN_OR_RETURN(
      const auto retired_directory,
      read_record_file<FileIdentity>(file_system_, join_path(store_path, retirement_file_name)));
  if (!is_same_inode(directory, retired_directory)) {
    return absl::FailedPreconditionError("this node has no record of creating it");
  }
  const absl::StatusOr<Identity> identity = read_identity(store_path);
  if (!absl::IsDataLoss(identity.status())) RETURN_IF_ERROR(identity.status());
  if (const NodeRecord* node = identity.ok() ? cluster.find_node(identity->node) : nullptr) {
    if (node->state == NodeState::Removed) return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format("node {} is still a member", node->id));
  }
  ASSIGN_OR_RETURN(const bool is_of_cluster, has_cluster_id(store_path, cluster));
  if (is_of_cluster) return absl::OkStatus();
  return absl::FailedPreconditionError("it may hold the data of another cluster");
}

absl::StatusOr<bool> DataDirectory::has_cluster_id(const std::string& store_path,
                                                   const ClusterView& cluster) const {
  ASSIGN_OR_RETURN(
      const auto metadata,
      read_record_file<ChangePage>(file_system_, join_path(store_path, metadata_file_name)));
  return std::ranges::any_of(metadata.changes, [&](const auto& change) {
    return change->settings && change->settings->cluster_id == cluster.cluster_id;
  });
}

absl::Status DataDirectory::remove_retired_stores(const ClusterView& cluster) const {
  ASSIGN_OR_RETURN(const auto retired_stores, list_retired_stores());
  for (const std::string& path : retired_stores) {
    if (const absl::Status status = validate_removal(path, cluster); !status.ok()) {
      log_warning("keeping {}: {}", path, std::string(status.message()));
      continue;
    }
    log_info("removing {}, whose replicas have been rebuilt", path);
    ASSIGN_OR_RETURN(const FileIdentity directory, file_system_.get_identity(path));
    RETURN_IF_ERROR(file_system_.rename_path(
        path, fmt::format("{}/{}{}", path_, removed_store_prefix, directory.inode)));
  }
  return delete_removed_stores(file_system_, path_);
}

absl::Status DataDirectory::write_superseded_file(std::string_view replica_name,
                                                  std::string_view file_name,
                                                  std::string_view payload) const {
  const std::string directory = join_path(get_superseded_path(), replica_name);
  RETURN_IF_ERROR(file_system_.create_directories(directory));
  return write_record_file(file_system_, join_path(directory, file_name), payload);
}

absl::StatusOr<DataDirectory::SupersededCounts> DataDirectory::count_superseded_histories() const {
  const auto names = file_system_.list_directory(get_superseded_path());
  if (absl::IsNotFound(names.status())) return SupersededCounts{};
  RETURN_IF_ERROR(names.status());
  SupersededCounts counts;
  for (const std::string& name : *names) {
    const bool is_log_tail = name.starts_with(kv::unconfirmed_entries_prefix);
    ++(is_log_tail ? counts.log_tail_count : counts.history_count);
  }
  return counts;
}

}  // namespace hivegraph::cluster
