#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "cluster/cluster_view.h"
#include "runtime/file_system.h"

namespace hivegraph::cluster {

inline constexpr std::string_view retired_store_prefix = "retired-";
inline constexpr std::string_view metadata_file_name = "metadata";

// The identity and the files of a node's store. The subdirectory `store` holds the current store,
// and each `retired-N` a damaged or outdated one. Calls that return a status block; the const ones
// are thread-safe. See journal/old-disks.md.
class DataDirectory {
 public:
  DataDirectory(FileSystem& file_system, std::string path);

  // Reads the store's identity, or prepares an empty store with the identity `new_id`. Returns
  // DataLoss if the store must be retired.
  absl::Status open_store(NodeId new_id);
  // Makes the identity durable and binds it to the present files, which then are not a copy.
  absl::Status replace_marker();
  // If `status` is DataLoss, makes the next open_store() return it and returns Aborted, which asks
  // for a restart, or else the error of that write. Otherwise returns `status`.
  absl::Status invalidate_on_data_loss(absl::Status status) const;
  absl::Status retire_store();
  // Keeps a store that is not known to be of `cluster`, because it can be the last copy of its
  // data.
  absl::Status remove_retired_stores(const ClusterView& cluster) const;

  NodeId get_node_id() const { return identity_.node; }
  NodeId get_predecessor() const { return identity_.predecessor; }
  // Whether the files were copied since the last start, and so may be outdated.
  bool is_copy() const { return is_copy_; }
  bool has_retired_stores() const { return has_retired_stores_; }  // As of open_store().

  std::string get_path(std::string_view name) const;
  std::string get_engine_path() const { return get_path("engine"); }
  std::string get_log_path() const { return get_path("log"); }

 private:
  struct Identity {
    NodeId node{};
    NodeId predecessor{};
    uint64_t start_count = 0;
    FileIdentity marker;
  };

  absl::Status create_store(NodeId id);
  absl::Status load_store(const std::vector<std::string>& file_names);
  absl::StatusOr<std::vector<std::string>> list_retired_stores() const;
  bool is_store_of_cluster(const std::string& store_path, const ClusterView& cluster) const;
  std::string get_marker_path() const;

  FileSystem& file_system_;
  std::string path_;
  std::string store_path_;
  Identity identity_;
  bool is_copy_ = false;
  bool has_retired_stores_ = false;
};

}  // namespace hivegraph::cluster
