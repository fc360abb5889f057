#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/file_window.h"
#include "runtime/runtime.h"
#include "slices/manifest.h"

namespace hivegraph::slices {

struct SliceDirectoryOptions {
  std::string path;
  // Rewrites wait while they would leave less free space than this.
  uint64_t disk_reserve_bytes = 64 * mebibyte;
  // If the reactor count has changed, returns the reactor state of each new reactor, given all the
  // old manifests. It may be null only if every reactor state is empty.
  std::function<absl::StatusOr<std::string>(std::span<const Manifest> old_manifests,
                                            size_t reactor_index, size_t reactor_count)>
      redistribute_reactor_state;
  FileSystem* file_system = nullptr;  // Null selects that of the runtime.
  std::string commit_record_path;     // Optional. See commit_record.h.
  // Any further bases that are in use are opened for each read.
  size_t max_open_base_count = SIZE_MAX;
};

// An open file, which is not deleted before it is closed. Reads are thread-safe.
struct OpenFile {
  std::shared_ptr<const StoredFile> stored_file;
  std::unique_ptr<File> file;
};

// The files and I/O threads that the SliceStores of one node share. Thread-safe. A call that says
// "Blocks" is for executors and for start-up.
//
// DataLoss means proven damage: required bytes are missing, or failed their checksum on two reads.
// ResourceExhausted means a full disk; the operation changed nothing and can be repeated. Any other
// error proves nothing about the data, so the node stops and deletes nothing.
class SliceDirectory {
 public:
  // Creates or recovers the directory, and gives each shard to the reactor of its lane. It commits
  // new manifests, so what it returns survives a power loss, and then deletes unreferenced files. A
  // shard that lacks a file is marked damaged. Returns DataLoss if a manifest is lost. Blocks.
  static absl::StatusOr<std::unique_ptr<SliceDirectory>> open(Runtime& runtime,
                                                              SliceDirectoryOptions options);
  // For a directory that no store uses. It changes no file, and no manifest may be committed.
  // `manifests` receives each one that is readable, even if `layout` is not. Each shard is in only
  // one. `executor` stands for all three executors. Blocks.
  static absl::StatusOr<std::unique_ptr<SliceDirectory>> open_read_only(
      Runtime& runtime, std::string path, Executor& executor, std::vector<Manifest>& manifests);
  SliceDirectory(const SliceDirectory&) = delete;

  // Returns what open() recovered for a reactor. Call it once for each.
  Manifest take_manifest(size_t reactor_index);
  // Replaces the reactor's manifest durably, and returns its size. Its files must be synced. Calls
  // for one reactor must not overlap. Blocks.
  absl::StatusOr<size_t> commit_manifest(size_t reactor_index, Manifest manifest);
  // Replaces both copies of the layout file. Calls must not overlap. Blocks.
  absl::Status write_layout();

  // Allocates an ID. The file exists once it has been opened for writing.
  std::shared_ptr<StoredFile> allocate_file(FileKind kind);
  std::string get_path(const StoredFile& file) const;
  // These three block.
  absl::StatusOr<OpenFile> open_for_writing(std::shared_ptr<const StoredFile> file);
  absl::StatusOr<OpenFile> open_for_reading(std::shared_ptr<const StoredFile> file);
  // Reads into `window`, and returns the range if `is_intact` accepts it.
  absl::StatusOr<std::string_view> read_verified(
      const OpenFile& file, uint64_t offset, size_t size_bytes, FileWindow& window,
      absl::FunctionRef<bool(std::string_view)> is_intact);
  // Verifies the extent's checksum. Blocks.
  absl::StatusOr<std::string> read_extent(const FileExtent& extent);

  // Permits keeping one base open until it is destroyed. Returns null if max_open_base_count exist.
  using DescriptorReservation = std::shared_ptr<void>;
  DescriptorReservation reserve_descriptor();

  bool has_unreferenced_files() const;
  // Blocks.
  absl::Status delete_unreferenced_files();
  // Deletes at most one, and returns its size. Blocks.
  absl::StatusOr<uint64_t> delete_unreferenced_file();

  // Blocks.
  absl::StatusOr<DiskSpace> get_space() const { return file_system_.get_space(options_.path); }
  // Keeps concurrent writers from counting the same free space, until it is destroyed.
  using SpaceReservation = std::shared_ptr<void>;
  // Returns ResourceExhausted if the space would come from the disk reserve, unless
  // `may_use_reserve` is true. Blocks.
  absl::StatusOr<SpaceReservation> reserve_space(uint64_t size_bytes, bool may_use_reserve);

  // Stops the node, unless `status` is OK, DataLoss or ResourceExhausted.
  void stop_if_fatal(const absl::Status& status);
  bool has_failed() const { return has_failed_; }

  Executor& get_read_executor() { return read_executor_; }
  Executor& get_checkpoint_executor() { return checkpoint_executor_; }
  Executor& get_background_executor() { return background_executor_; }

 private:
  // Outlives the directory while an image refers to a file.
  struct SharedState {
    std::mutex mutex;
    std::vector<StoredFile> unreferenced_files;
    uint64_t reserved_bytes = 0;
    size_t reserved_descriptor_count = 0;
  };

  SliceDirectory(Runtime& runtime, SliceDirectoryOptions options);
  SliceDirectory(Runtime& runtime, std::string path, Executor& executor);

  absl::Status recover_manifests();
  absl::Status read_manifests(std::span<const std::string> names,
                              std::vector<std::string>& skipped_paths);
  absl::Status salvage_manifests(std::span<const std::string> names);
  absl::Status check_commit_record() const;
  absl::Status redistribute_shards();
  void mark_shards_without_files(std::span<const std::string> names);
  absl::Status delete_unwritten_files(std::span<const std::string> names);
  absl::Status delete_obsolete_files();
  absl::StatusOr<size_t> write_manifest(size_t reactor_index, Manifest manifest, uint64_t sequence);
  std::string get_manifest_name(size_t reactor_index) const;
  std::string join_path(std::string_view name) const;
  std::shared_ptr<StoredFile> track_file(const StoredFile& file);

  Runtime& runtime_;
  const SliceDirectoryOptions options_;
  FileSystem& file_system_;
  Executor& read_executor_;
  Executor& checkpoint_executor_;
  Executor& background_executor_;
  const std::shared_ptr<SharedState> shared_state_ = std::make_shared<SharedState>();
  std::atomic<uint64_t> next_file_id_ = 1;
  std::atomic<uint64_t> last_sequence_ = 0;
  std::atomic<bool> has_failed_ = false;
  const bool is_read_only_ = false;
  uint64_t generation_ = 0;  // Of the manifests. Each open() starts a new one.
  std::vector<Manifest> recovered_manifests_;
  // For each reactor, the files of every manifest that a restart could find.
  std::vector<std::vector<std::shared_ptr<const StoredFile>>> committed_files_;
};

// Writes a new file sequentially. One thread at a time may use it. Destroying it discards the file,
// unless an extent refers to it.
class FileWriter {
 public:
  // Does not block.
  FileWriter(SliceDirectory& directory, FileKind kind)
      : directory_(directory), stored_file_(directory.allocate_file(kind)) {}

  // Both block. After an error, the writer must be discarded. The extent is usable after finish().
  absl::StatusOr<FileExtent> append_extent(std::string_view bytes);
  absl::Status append_bytes(std::string_view bytes);
  // Pads the file to whole blocks and syncs it. Returns its size. Blocks.
  absl::StatusOr<uint64_t> finish();

 private:
  absl::Status write_buffer();

  SliceDirectory& directory_;
  std::shared_ptr<StoredFile> stored_file_;
  OpenFile file_;
  FileWindow window_;
  std::span<char> buffer_;
  size_t buffered_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  std::string parity_;  // Of a delta file that is not empty. See parity.h.
};

}  // namespace hivegraph::slices
