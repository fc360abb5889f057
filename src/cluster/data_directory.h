#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "cluster/cluster_view.h"
#include "runtime/file_system.h"

namespace hivegraph::cluster {

inline constexpr std::string_view metadata_file_name = "metadata";
// A retired store that contains this file is never removed.
inline constexpr std::string_view kept_store_file_name = "keep";

// Whether `name` is "retired-" and a number.
bool is_retired_store_name(std::string_view name);
// Whether a node creates `name` in its data directory.
bool is_data_directory_entry(std::string_view name);

// Ignores the change time, which a write, a rename, chown and chmod all advance.
inline bool is_same_inode(const FileIdentity& left, const FileIdentity& right) {
  return left.inode == right.inode && left.birth_time_ns == right.birth_time_ns;
}

// The identity and the files of a node's store. The subdirectory `store` holds the current store,
// and each `retired-N` a damaged or replaced one. Calls that return a status block; the const ones
// are thread-safe. See journal/old-disks.md.
class DataDirectory {
 public:
  DataDirectory(FileSystem& file_system, std::string path);

  // Reads the store's identity and raises its format version, or prepares an empty store with the
  // identity `new_id`. Returns DataLoss if the store must be retired.
  absl::Status open_store(NodeId new_id);
  // Needs no open store, and changes nothing.
  absl::StatusOr<NodeId> read_node_id() const;

  // Records that a peer has seen writes of this store, in `generation`, that the store lacks.
  absl::Status mark_outdated(uint64_t generation) const;
  // Returns that generation until the mark is removed.
  absl::StatusOr<std::optional<uint64_t>> read_outdated_mark() const;
  absl::Status remove_outdated_mark() const;
  // Records that the node has run on another copy of this store. Until an operator creates the
  // outdated mark, open_store() then fails with the result of this call, which is never OK.
  absl::Status mark_duplicate(std::string_view reason) const;
  absl::Status mark_recovery_refused() const;
  // Makes the next open_store() return DataLoss, and retire_store() move the store to `superseded`.
  absl::Status mark_forked() const;

  // If `status` is DataLoss, makes the next open_store() return it and returns Aborted, which asks
  // for a restart, or else the error of that write. Otherwise returns `status`.
  absl::Status invalidate_on_data_loss(absl::Status status) const;
  absl::Status retire_store();
  // Returns the paths.
  absl::StatusOr<std::vector<std::string>> list_retired_stores() const;
  // Whether the metadata file of the store at `store_path` is that of `cluster`.
  absl::StatusOr<bool> has_cluster_id(const std::string& store_path,
                                      const ClusterView& cluster) const;
  // Removes only directories that retire_store() made. Keeps a store that is not known to be of
  // `cluster`, or whose node is still a member, because it can be the last copy of its data.
  absl::Status remove_retired_stores(const ClusterView& cluster) const;

  struct SupersededCounts {
    uint64_t history_count = 0;  // Replicas and stores, which hold committed writes.
    // Ends of logs that were not known to be committed. A crash of all nodes also leaves them, and
    // their node cannot distinguish that from an undetected rollback of another node's disk.
    uint64_t log_tail_count = 0;
  };

  // The subdirectory `superseded` holds histories that have given way to another. Only an operator
  // removes them. See kv::StoreOptions::write_superseded_file.
  absl::Status write_superseded_file(std::string_view replica_name, std::string_view file_name,
                                     std::string_view payload) const;
  absl::StatusOr<SupersededCounts> count_superseded_histories() const;

  NodeId get_node_id() const { return identity_.node; }
  NodeId get_predecessor() const { return identity_.predecessor; }
  bool has_retired_stores() const { return has_retired_stores_; }  // As of open_store().
  // For a node without a cluster: names the subcommand that gives it one without hiding any data.
  std::string describe_missing_cluster() const;

  std::string get_path(std::string_view name) const;
  std::string get_slice_path() const { return get_path("slices"); }
  std::string get_log_path() const { return get_path("log"); }

 private:
  struct Identity {
    NodeId node{};
    NodeId predecessor{};
  };

  // Returns DataLoss if neither identity file of the store is intact.
  absl::StatusOr<Identity> read_identity(const std::string& store_path) const;
  absl::Status write_identity() const;
  absl::StatusOr<bool> is_store_empty(const std::vector<std::string>& file_names) const;
  absl::Status create_store(NodeId id);
  absl::Status refuse_later_starts(const std::string& message) const;
  absl::Status load_store(const std::vector<std::string>& file_names);
  absl::Status validate_removal(const std::string& store_path, const ClusterView& cluster) const;
  std::string get_superseded_path() const { return path_ + "/superseded"; }

  FileSystem& file_system_;
  std::string path_;
  std::string store_path_;
  Identity identity_;
  bool has_retired_stores_ = false;
};

}  // namespace hivegraph::cluster
