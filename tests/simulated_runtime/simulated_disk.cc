#include "simulated_runtime/simulated_disk.h"

#include <filesystem>
#include <utility>

namespace hivegraph::simulation {
namespace {

constexpr size_t sector_size_bytes = 512;

// Returns an absolute path without a trailing separator, so the root is the empty string.
std::string normalize_path(const std::string& path) {
  std::string normalized = (std::filesystem::path("/") / path).lexically_normal().string();
  if (normalized.ends_with('/')) normalized.pop_back();
  return normalized;
}

std::string get_parent_path(const std::string& path) { return normalize_path(path + "/.."); }

void check_alignment(uint64_t offset, const char* address, size_t size_bytes) {
  HIVEGRAPH_CHECK(
      (offset | reinterpret_cast<uintptr_t>(address) | size_bytes) % File::alignment_bytes == 0,
      "unaligned file access: offset {}, address {}, size_bytes {}", offset,
      static_cast<const void*>(address), size_bytes);
}

class SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, std::shared_ptr<Inode> inode)
      : disk_(disk), inode_(std::move(inode)) {}

  absl::StatusOr<uint64_t> get_size() override { return inode_->content.size(); }

  absl::StatusOr<size_t> read_at(uint64_t offset, std::span<char> buffer) override {
    check_alignment(offset, buffer.data(), buffer.size());
    if (offset >= inode_->content.size()) return 0;
    return inode_->content.copy(buffer.data(), buffer.size(), offset);
  }

  absl::Status write_at(uint64_t offset, std::string_view bytes) override {
    check_alignment(offset, bytes.data(), bytes.size());
    std::string& content = inode_->content;
    const size_t end = offset + bytes.size();
    RETURN_IF_ERROR(disk_.admit_mutation(/*needs_space=*/end > content.size()));
    content.resize(std::max(content.size(), end));
    for (size_t sector = offset; sector < end; sector += sector_size_bytes) {
      inode_->overwritten_sectors.try_emplace(sector, content, sector, sector_size_bytes);
    }
    content.replace(offset, bytes.size(), bytes);
    disk_.update_change_time(*inode_);
    return absl::OkStatus();
  }

  absl::Status sync() override {
    RETURN_IF_ERROR(disk_.admit_mutation(/*needs_space=*/false));
    inode_->overwritten_sectors.clear();
    inode_->synced_size_bytes = inode_->content.size();
    return absl::OkStatus();
  }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<Inode> inode_;
};

}  // namespace

SimulatedDisk::SimulatedDisk(Scheduler& scheduler) : scheduler_(scheduler) { wipe_files(); }

absl::StatusOr<std::unique_ptr<File>> SimulatedDisk::open_file(const std::string& path) {
  ASSIGN_OR_RETURN(auto inode, open_inode(path));
  return std::make_unique<SimulatedFile>(*this, std::move(inode));
}

absl::StatusOr<std::string> SimulatedDisk::read_file(const std::string& path) {
  ASSIGN_OR_RETURN(const auto inode, find_inode(path));
  return inode->content;
}

absl::Status SimulatedDisk::write_file(const std::string& path, std::string_view content) {
  if (has_directory_syncs_) return replace_file_in_steps(path, content);
  ASSIGN_OR_RETURN(const auto inode, create_inode(path));
  inode->content = content;
  inode->synced_size_bytes = content.size();
  return absl::OkStatus();
}

absl::Status SimulatedDisk::replace_file_in_steps(const std::string& path,
                                                  std::string_view content) {
  const std::string temporary_path = path + ".tmp";
  ASSIGN_OR_RETURN(const auto inode, create_inode(temporary_path));
  inode->content = content.substr(0, scheduler_.draw_below(content.size() + 1));
  RETURN_IF_ERROR(admit_mutation(/*needs_space=*/true));
  inode->content = content;
  inode->synced_size_bytes = content.size();
  RETURN_IF_ERROR(admit_mutation(/*needs_space=*/false));
  record_unsynced_entry(temporary_path);
  record_unsynced_entry(path);
  inodes_.erase(normalize_path(temporary_path));
  inodes_[normalize_path(path)] = inode;
  return sync_parent_directory(path);
}

void SimulatedDisk::record_unsynced_entry(const std::string& path) {
  if (!has_directory_syncs_) return;
  unsynced_entries_[normalize_path(path)].push_back(find_inode(path).value_or(nullptr));
}

absl::Status SimulatedDisk::sync_parent_directory(const std::string& path) {
  if (!has_directory_syncs_) return absl::OkStatus();
  RETURN_IF_ERROR(admit_mutation(/*needs_space=*/false));
  const std::string directory = get_parent_path(path);
  std::erase_if(unsynced_entries_,
                [&](const auto& entry) { return get_parent_path(entry.first) == directory; });
  std::erase_if(unsynced_renames_, [&](const UnsyncedRename& rename) {
    return get_parent_path(rename.target) == directory;
  });
  return absl::OkStatus();
}

absl::StatusOr<FileIdentity> SimulatedDisk::get_identity(const std::string& path) {
  ASSIGN_OR_RETURN(const auto inode, find_inode(path));
  return inode->identity;
}

absl::Status SimulatedDisk::create_directories(const std::string& path) {
  std::filesystem::path ancestor;
  for (const auto& component : std::filesystem::path(normalize_path(path))) {
    ancestor /= component;
    if (find_inode(ancestor).ok()) {
      // As the real file system does, in case a crash followed the directory's creation.
      if (has_directory_syncs_ && ancestor.has_filename() && find_tree(ancestor).size() == 1) {
        RETURN_IF_ERROR(sync_parent_directory(ancestor));
      }
      continue;
    }
    ASSIGN_OR_RETURN(const auto inode, create_inode(ancestor));
    inode->is_directory = true;
    RETURN_IF_ERROR(sync_parent_directory(ancestor));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> SimulatedDisk::list_directory(const std::string& path) {
  RETURN_IF_ERROR(find_inode(path).status());
  const size_t separator_index = normalize_path(path).size();
  std::vector<std::string> names;
  for (const auto& [descendant, inode] : find_tree(path)) {
    if (descendant.rfind('/') == separator_index) {
      names.push_back(descendant.substr(separator_index + 1));
    }
  }
  return names;
}

absl::Status SimulatedDisk::rename_path(const std::string& source, const std::string& target) {
  RETURN_IF_ERROR(find_inode(target + "/..").status());
  ASSIGN_OR_RETURN(const auto source_inode, find_inode(source));
  if (find_tree(target).size() > 1) {
    return absl::FailedPreconditionError(fmt::format("directory {} is not empty", target));
  }
  RETURN_IF_ERROR(admit_mutation(/*needs_space=*/false));
  if (has_directory_syncs_) {
    unsynced_renames_.push_back({normalize_path(source), normalize_path(target), source_inode,
                                 find_inode(target).value_or(nullptr)});
  }
  move_tree(source, target);
  update_change_time(*source_inode);
  if (get_parent_path(source) != get_parent_path(target)) {
    RETURN_IF_ERROR(sync_parent_directory(target));
  }
  return sync_parent_directory(source);
}

void SimulatedDisk::move_tree(const std::string& source, const std::string& target) {
  const InodeMap tree = find_tree(source);
  for (const auto& [path, inode] : tree) {
    inodes_.erase(path);
    inodes_[normalize_path(target) + path.substr(tree.begin()->first.size())] = inode;
  }
}

void SimulatedDisk::lose_unsynced_renames() {
  for (; !unsynced_renames_.empty(); unsynced_renames_.pop_back()) {
    const UnsyncedRename& rename = unsynced_renames_.back();
    // A later change of either name keeps the rename.
    const bool is_reversible = find_inode(rename.target).value_or(nullptr) == rename.inode &&
                               !find_inode(rename.source).ok() &&
                               find_inode(get_parent_path(rename.source)).ok();
    if (!is_reversible || scheduler_.draw_boolean(0.5)) continue;
    move_tree(rename.target, rename.source);
    if (rename.replaced_inode) inodes_[rename.target] = rename.replaced_inode;
  }
}

absl::Status SimulatedDisk::remove_path(const std::string& path) {
  RETURN_IF_ERROR(admit_mutation(/*needs_space=*/false));
  const InodeMap tree = find_tree(path);
  if (tree.size() == 1) record_unsynced_entry(path);
  for (const auto& [descendant, inode] : tree) inodes_.erase(descendant);
  return tree.empty() ? absl::OkStatus() : sync_parent_directory(path);
}

bool SimulatedDisk::corrupt_file(const std::string& path) {
  std::vector<Inode*> candidates;
  for (const auto& [descendant, inode] : find_tree(path)) {
    if (!inode->content.empty()) candidates.push_back(inode.get());
  }
  if (candidates.empty()) return false;
  Inode& inode = *candidates[scheduler_.draw_below(candidates.size())];
  char& byte = inode.content[scheduler_.draw_below(inode.content.size())];
  byte = static_cast<char>(byte ^ (1 << scheduler_.draw_below(8)));
  return true;
}

DiskImage SimulatedDisk::copy_image() const {
  DiskImage image;
  for (const auto& [path, inode] : inodes_) image.emplace(path, *inode);
  return image;
}

void SimulatedDisk::restore_image(const DiskImage& image, RestoreLevel level) {
  inodes_.clear();
  unsynced_entries_.clear();
  unsynced_renames_.clear();
  for (const auto& [path, original] : image) {
    const auto& inode = inodes_[path] = std::make_shared<Inode>(original);
    if (level == RestoreLevel::File) inode->identity = generate_identity();
  }
}

void SimulatedDisk::wipe_files() {
  restore_image({{"", Inode{.is_directory = true}}}, RestoreLevel::File);
}

void SimulatedDisk::interrupt_after(size_t mutation_count, Callback<> on_interrupted) {
  remaining_mutation_count_ = mutation_count;
  on_interrupted_ = std::move(on_interrupted);
}

void SimulatedDisk::clear_interruption() {
  on_interrupted_ = nullptr;
  is_interrupted_ = false;
}

void SimulatedDisk::lose_unsynced_writes() {
  lose_unsynced_renames();
  for (const auto& [path, earlier_inodes] : std::exchange(unsynced_entries_, {})) {
    const size_t index = scheduler_.draw_below(earlier_inodes.size() + 1);
    if (index == earlier_inodes.size()) continue;
    for (const auto& [descendant, inode] : find_tree(path)) inodes_.erase(descendant);
    if (earlier_inodes[index]) inodes_[path] = earlier_inodes[index];
  }
  for (const auto& [path, inode] : inodes_) {
    if (inode->overwritten_sectors.empty()) continue;
    const double loss_probability = static_cast<double>(scheduler_.draw_below(5)) / 4;
    for (const auto& [offset, old_bytes] : std::exchange(inode->overwritten_sectors, {})) {
      if (scheduler_.draw_boolean(loss_probability)) {
        inode->content.replace(offset, old_bytes.size(), old_bytes);
      }
    }
    if (scheduler_.draw_boolean(loss_probability)) inode->content.resize(inode->synced_size_bytes);
    inode->synced_size_bytes = inode->content.size();
  }
}

absl::Status SimulatedDisk::admit_mutation(bool needs_space) {
  if (on_interrupted_ && remaining_mutation_count_-- == 0) {
    is_interrupted_ = true;
    std::exchange(on_interrupted_, nullptr)();
  }
  if (is_interrupted_) return absl::CancelledError("simulated crash");
  if (needs_space && is_full_) return absl::ResourceExhaustedError("no space left on device");
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<Inode>> SimulatedDisk::open_inode(const std::string& path) {
  if (auto inode = find_inode(path); inode.ok()) return inode;
  ASSIGN_OR_RETURN(auto inode, create_inode(path));
  RETURN_IF_ERROR(sync_parent_directory(path));
  return inode;
}

void SimulatedDisk::update_change_time(Inode& inode) {
  inode.identity.change_time_ns =
      std::max(inode.identity.change_time_ns + 1, scheduler_.get_elapsed_time().count());
}

absl::StatusOr<std::shared_ptr<Inode>> SimulatedDisk::find_inode(const std::string& path) const {
  const auto entry = inodes_.find(normalize_path(path));
  if (entry == inodes_.end()) return absl::NotFoundError(fmt::format("{} does not exist", path));
  return entry->second;
}

absl::StatusOr<std::shared_ptr<Inode>> SimulatedDisk::create_inode(const std::string& path) {
  RETURN_IF_ERROR(find_inode(path + "/..").status());
  RETURN_IF_ERROR(admit_mutation(/*needs_space=*/true));
  record_unsynced_entry(path);
  return inodes_[normalize_path(path)] =
             std::make_shared<Inode>(Inode{.identity = generate_identity()});
}

SimulatedDisk::InodeMap SimulatedDisk::find_tree(const std::string& path) const {
  const std::string root = normalize_path(path);
  InodeMap tree(inodes_.lower_bound(root + '/'), inodes_.lower_bound(root + char{'/' + 1}));
  if (const auto entry = inodes_.find(root); entry != inodes_.end()) tree.insert(*entry);
  return tree;
}

FileIdentity SimulatedDisk::generate_identity() {
  const int64_t time_ns = scheduler_.get_elapsed_time().count();
  return {scheduler_.generate_random(), time_ns, time_ns};
}

}  // namespace hivegraph::simulation
