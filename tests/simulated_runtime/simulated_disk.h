#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/file_system.h"
#include "simulated_runtime/scheduler.h"

namespace hivegraph::simulation {

// A simulated file or directory.
struct Inode {
  bool is_directory = false;
  FileIdentity identity;
  std::string content;
  size_t synced_size_bytes = 0;
  std::map<size_t, std::string> overwritten_sectors;  // Content at the last sync, by offset.
};

// A copy of all files of a disk, by path.
using DiskImage = std::map<std::string, Inode>;

enum class RestoreLevel : uint8_t {
  File,   // Like cp: every FileIdentity changes.
  Block,  // Like a volume snapshot: undetectable.
};

// An in-memory file system that outlives the processes of its machine.
class SimulatedDisk final : public FileSystem {
 public:
  explicit SimulatedDisk(Scheduler& scheduler);

  absl::StatusOr<std::unique_ptr<File>> open_file(const std::string& path) override;
  absl::StatusOr<std::string> read_file(const std::string& path) override;
  absl::Status write_file(const std::string& path, std::string_view content) override;
  absl::StatusOr<FileIdentity> get_identity(const std::string& path) override;
  absl::StatusOr<DiskSpace> get_space(const std::string& /*path*/) override {
    return DiskSpace{capacity_bytes, is_full_ ? 0 : free_bytes_};
  }
  absl::Status create_directories(const std::string& path) override;
  absl::StatusOr<std::vector<std::string>> list_directory(const std::string& path) override;
  absl::Status rename_path(const std::string& source, const std::string& target) override;
  absl::Status remove_path(const std::string& path) override;

  // The duration of each executor job on this machine.
  void set_latency(const DelayRange& latency) { latency_ = latency; }
  const DelayRange& get_latency() const { return latency_; }
  // No executor job starts while the disk is stalled.
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  bool is_stalled() const { return is_stalled_; }
  // Operations that need space fail with ResourceExhausted while the disk is full.
  void set_full(bool is_full) {
    is_full_ = is_full;
    has_lacked_space_ |= is_full;
  }
  // Changes only the result of get_space(), which does not depend on the files.
  void set_free_bytes(uint64_t free_bytes) {
    free_bytes_ = free_bytes;
    has_lacked_space_ |= free_bytes < capacity_bytes;
  }
  // Whether either of those has ever reduced the free space.
  bool has_lacked_space() const { return has_lacked_space_; }
  static constexpr uint64_t capacity_bytes = uint64_t{1} << 40;

  // From now on, creating, replacing, renaming or removing a path takes the several mutations that
  // it takes on a real file system. A crash before the last one, the sync of the directory, leaves
  // the change visible, and a power loss can then undo it.
  void enable_directory_syncs() { has_directory_syncs_ = true; }

  // Flips one bit of a random non-empty file at or under `path`. Returns false if there is none.
  bool corrupt_file(const std::string& path);

  DiskImage copy_image() const;
  // These two calls require that no process runs on the machine.
  void restore_image(const DiskImage& image, RestoreLevel level);
  void wipe_files();

  // The remaining calls are for the simulated runtime.

  // Lets `mutation_count` mutations succeed, then calls `on_interrupted` and fails all others.
  void interrupt_after(size_t mutation_count, Callback<> on_interrupted);
  void clear_interruption();
  // Reverts a random subset of the sectors that were written since their file was last synced, and
  // of the unsynced directory entries.
  void lose_unsynced_writes();
  absl::Status admit_mutation(bool needs_space);
  // Creates an empty file if `path` is missing.
  absl::StatusOr<std::shared_ptr<Inode>> open_inode(const std::string& path);
  void update_change_time(Inode& inode);

 private:
  using InodeMap = std::map<std::string, std::shared_ptr<Inode>>;

  // A power loss undoes a rename as a whole or not at all.
  struct UnsyncedRename {
    std::string source;
    std::string target;
    std::shared_ptr<Inode> inode;
    std::shared_ptr<Inode> replaced_inode;  // Null if `target` was new.
  };

  absl::StatusOr<std::shared_ptr<Inode>> find_inode(const std::string& path) const;
  absl::StatusOr<std::shared_ptr<Inode>> create_inode(const std::string& path);
  // Returns `path` and its descendants.
  InodeMap find_tree(const std::string& path) const;
  void move_tree(const std::string& source, const std::string& target);
  void lose_unsynced_renames();
  FileIdentity generate_identity();
  // Call it before the entry `path` changes.
  void record_unsynced_entry(const std::string& path);
  absl::Status sync_parent_directory(const std::string& path);
  absl::Status replace_file_in_steps(const std::string& path, std::string_view content);

  Scheduler& scheduler_;
  InodeMap inodes_;  // By normalized path.
  bool has_directory_syncs_ = false;
  // The earlier inodes of each path since its directory was last synced. Null stands for absence.
  std::map<std::string, std::vector<std::shared_ptr<Inode>>> unsynced_entries_;
  std::vector<UnsyncedRename> unsynced_renames_;  // Oldest first.
  DelayRange latency_{100us, 1ms};
  bool is_stalled_ = false;
  bool is_full_ = false;
  bool has_lacked_space_ = false;
  uint64_t free_bytes_ = capacity_bytes;
  bool is_interrupted_ = false;
  size_t remaining_mutation_count_ = 0;
  Callback<> on_interrupted_;
};

}  // namespace hivegraph::simulation
