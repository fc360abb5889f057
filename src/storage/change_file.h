// The change lists that one reactor's checkpoints have made durable without rewriting the changed
// values. Only restarts read them. See journal/partial-checkpoints.md.
#pragma once

#include <absl/strings/cord.h>

#include <array>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "runtime/file_system.h"
#include "storage/engine.h"
#include "storage/patch.h"

namespace hivegraph::storage {

// Locates a change list. It counts only once the engine holds a record of this extent.
struct ChangeExtent {
  uint32_t group = 0;
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
  std::vector<uint64_t> part_offsets;  // Parts of one size fill the gaps that removed lists leave.
  // In the last extent: the shards that need any extent of the file. Empty if unknown.
  std::set<ShardId> dependent_shards;
};

inline constexpr std::string_view change_file_copy_suffix = ".copy";

// All changes of a key must be in one group. New lists overwrite removed ones, which spares the
// file system. A list has keys of all shards, and only the list itself tells which, so a second
// file holds a copy of each. Calls block.
class ChangeFile {
 public:
  ChangeFile(FileSystem& file_system, std::string path, std::vector<ChangeExtent> extents = {})
      : file_system_(file_system), path_(std::move(path)), extents_(std::move(extents)) {}

  const std::vector<ChangeExtent>& get_extents() const { return extents_; }

  absl::Status append_changes(uint32_t group, const absl::Cord& changes);
  void remove_group(uint32_t group);
  // Makes the appended changes durable.
  absl::Status sync();
  // Allows the reuse of the space of the removed lists. The engine must hold a record of the
  // current extents.
  void release_space();
  // The engine must hold a record that there are no extents.
  absl::Status remove_file();

  // Adds all changes to `batch`. Returns DataLoss if a list is damaged or missing in both files.
  absl::Status write_to(BatchWriter& batch);
  // Whether a read of either file has returned an error.
  bool has_read_error() const { return has_read_error_; }

 private:
  using Files = std::array<std::unique_ptr<File>, 2>;

  std::string get_copy_path() const { return path_ + std::string(change_file_copy_suffix); }
  absl::StatusOr<Files> open_files() const;
  uint64_t allocate_space(uint64_t size_bytes);
  // `output` must be aligned, and have room for the aligned size.
  absl::StatusOr<std::string_view> read_extent(const Files& files, const ChangeExtent& extent,
                                               char* output);

  FileSystem& file_system_;
  std::string path_;
  Files files_;
  size_t unsynced_bytes_ = 0;
  bool has_read_error_ = false;
  std::vector<ChangeExtent> extents_;             // In the order of writing.
  std::map<uint64_t, uint64_t> allocated_sizes_;  // By offset. Includes the removed lists.
};

using PatchVisitor = absl::FunctionRef<absl::Status(std::string_view key, std::string_view patch)>;

// Visits the keys of `change_lists` in ascending order, each with all of its changes. Lists that
// share a key must be at ascending addresses. `uses_huge_pages` speeds up the sort, but faulting in
// a huge page can stall a reactor that is under load. Blocks.
absl::Status visit_patches(std::span<const std::string_view> change_lists, bool uses_huge_pages,
                           PatchVisitor visit);

}  // namespace hivegraph::storage
