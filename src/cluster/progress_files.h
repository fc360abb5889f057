#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/data_directory.h"
#include "rpc/transport.h"
#include "storage/log.h"

namespace hivegraph::cluster {

// How far a node and its peers had advanced at one moment.
struct ProgressRecord {
  storage::LogPosition log_position = 0;
  std::vector<rpc::PeerRecord> peers;
  ClusterTime cluster_time;
  WallTime wall_time;
  MonotonicTime monotonic_time;
  std::string boot_id;

  // ProgressFiles sets these fields.
  uint64_t sequence = 0;
  FileIdentity previous_file;
  std::map<std::string, FileIdentity> log_segments;  // By file name.
  uint64_t generation = 0;                           // See rpc::TransportOptions.
  std::vector<rpc::PeerRecord> starts;  // Of the recent runs on this store, newest first.
  std::optional<FileIdentity> sentinel_file;

  // Set by the caller. Nothing had changed since the previous record, so the node can have run for
  // any time without saving another.
  bool is_idle = false;
};

// Stores the ProgressRecord in two files in turn. Each record holds the identities of the other
// file and of the log segments, so restoring any of them is detected: a replaced file has a new
// identity, and an old record that was written in place names a file that no longer exists.
// A copy that is as recent as the records truncates the sentinel file when it is written in place.
// Every call blocks. Not thread-safe. See journal/old-disks.md.
class ProgressFiles {
 public:
  // Reads the newest intact record, or uses a default one.
  static absl::StatusOr<ProgressFiles> open_files(FileSystem& file_system,
                                                  const DataDirectory& directory);

  const ProgressRecord& get_loaded_record() const { return loaded_record_; }
  // Whether the loaded record proves that the store's files are those that this node last wrote.
  bool are_files_original() const { return are_files_original_; }

  uint64_t get_generation() const { return generation_; }
  // Applies to every later record.
  void set_generation(uint64_t generation) { generation_ = generation; }
  // Likewise.
  void add_start(const rpc::PeerRecord& start);

  absl::Status save_record(ProgressRecord record);

 private:
  std::string get_path(uint64_t sequence) const;
  absl::Status load_newest_record();
  absl::StatusOr<bool> compare_identities() const;
  absl::StatusOr<bool> is_sentinel_original() const;
  absl::Status create_sentinel();
  absl::StatusOr<std::map<std::string, FileIdentity>> identify_log_segments() const;

  FileSystem* file_system_ = nullptr;
  const DataDirectory* directory_ = nullptr;
  ProgressRecord loaded_record_;
  uint64_t sequence_ = 0;  // Of the newest stored record.
  uint64_t generation_ = 0;
  std::vector<rpc::PeerRecord> starts_;
  std::optional<FileIdentity> sentinel_file_;
  bool are_files_original_ = false;
};

}  // namespace hivegraph::cluster
