#include "cluster/data_directory.h"

#include <algorithm>

#include "base/containers.h"
#include "base/logging.h"
#include "cluster/metadata.h"
#include "cluster/record_file.h"

namespace hivegraph::cluster {
namespace {

constexpr std::string_view identity_file_name = "identity";
constexpr std::string_view invalidation_file_name = "invalid";

}  // namespace

DataDirectory::DataDirectory(FileSystem& file_system, std::string path)
    : file_system_(file_system), path_(std::move(path)), store_path_(path_ + "/store") {}

std::string DataDirectory::get_path(std::string_view name) const {
  return fmt::format("{}/{}", store_path_, name);
}

// Two names alternate, so that a crash in replace_marker() leaves the recorded marker intact.
std::string DataDirectory::get_marker_path() const {
  return get_path(fmt::format("marker-{}", identity_.start_count % 2));
}

absl::Status DataDirectory::open_store(NodeId new_id) {
  RETURN_IF_ERROR(file_system_.create_directories(store_path_));
  ASSIGN_OR_RETURN(const auto retired_stores, list_retired_stores());
  has_retired_stores_ = !retired_stores.empty();
  ASSIGN_OR_RETURN(const auto file_names, file_system_.list_directory(store_path_));
  return file_names.empty() ? create_store(new_id) : load_store(file_names);
}

absl::Status DataDirectory::create_store(NodeId id) {
  identity_ = {.node = id, .predecessor = identity_.node};
  is_copy_ = false;
  RETURN_IF_ERROR(file_system_.create_directories(get_engine_path()));
  RETURN_IF_ERROR(file_system_.create_directories(get_log_path()));
  return replace_marker();
}

absl::Status DataDirectory::load_store(const std::vector<std::string>& file_names) {
  ASSIGN_OR_RETURN(identity_,
                   read_record_file<Identity>(file_system_, get_path(identity_file_name)));
  for (const std::string& path :
       {get_path(identity_file_name), get_engine_path(), get_log_path()}) {
    if (!contains(file_names, path.substr(store_path_.size() + 1))) {
      return absl::DataLossError(fmt::format("{} is missing", path));
    }
  }
  if (contains(file_names, invalidation_file_name)) {
    ASSIGN_OR_RETURN(const auto reason, file_system_.read_file(get_path(invalidation_file_name)));
    return absl::DataLossError(reason);
  }
  const absl::StatusOr<FileIdentity> marker = file_system_.get_identity(get_marker_path());
  if (!absl::IsNotFound(marker.status())) RETURN_IF_ERROR(marker.status());
  is_copy_ = !marker.ok() || *marker != identity_.marker;
  return absl::OkStatus();
}

absl::Status DataDirectory::replace_marker() {
  const std::string previous_marker_path = get_marker_path();
  ++identity_.start_count;
  RETURN_IF_ERROR(
      file_system_.write_file(get_marker_path(), std::to_string(identity_.start_count)));
  ASSIGN_OR_RETURN(identity_.marker, file_system_.get_identity(get_marker_path()));
  RETURN_IF_ERROR(write_record_file(file_system_, get_path(identity_file_name), encode(identity_)));
  return file_system_.remove_path(previous_marker_path);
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
    if (name.starts_with(retired_store_prefix)) paths.push_back(fmt::format("{}/{}", path_, name));
  }
  return paths;
}

absl::Status DataDirectory::retire_store() {
  ASSIGN_OR_RETURN(const auto retired_stores, list_retired_stores());
  for (size_t number = 1;; ++number) {
    const std::string target = fmt::format("{}/{}{}", path_, retired_store_prefix, number);
    if (contains(retired_stores, target)) continue;
    log_warning("moving the store to {} until its replicas have been rebuilt", target);
    return file_system_.rename_path(store_path_, target);
  }
}

// Either file suffices, because damage to the other can be why the store was retired.
bool DataDirectory::is_store_of_cluster(const std::string& store_path,
                                        const ClusterView& cluster) const {
  const auto identity = read_record_file<Identity>(
      file_system_, fmt::format("{}/{}", store_path, identity_file_name));
  if (identity.ok() && cluster.find_node(identity->node)) return true;
  const auto metadata = read_record_file<ChangePage>(
      file_system_, fmt::format("{}/{}", store_path, metadata_file_name));
  return metadata.ok() && std::ranges::any_of(metadata->changes, [&](const auto& change) {
           return change->settings && change->settings->cluster_id == cluster.cluster_id;
         });
}

absl::Status DataDirectory::remove_retired_stores(const ClusterView& cluster) const {
  ASSIGN_OR_RETURN(const auto retired_stores, list_retired_stores());
  for (const std::string& path : retired_stores) {
    if (!is_store_of_cluster(path, cluster)) {
      log_warning("keeping {}, which may hold the data of another cluster", path);
      continue;
    }
    log_info("removing {}, whose replicas have been rebuilt", path);
    RETURN_IF_ERROR(file_system_.remove_path(path));
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::cluster
