#include "bulk/backup/backup_directory.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <nlohmann/json.hpp>
#include <optional>
#include <regex>

#include "bulk/file.h"

namespace hivegraph::bulk {
namespace {

namespace fs = std::filesystem;

// Exists from the start of a backup until after its manifest. A running backup locks it.
constexpr const char* lock_name = "unfinished";
constexpr const char* checkpoint_name = "checkpoint.json";

bool has_entry(const fs::path& path) {
  std::error_code ignored_error;  // The caller's next access reports it.
  return fs::exists(path, ignored_error);
}

std::vector<std::string> list_names(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  std::ranges::sort(names);
  return names;
}

std::optional<Partition> parse_part_name(const std::string& name) {
  static const std::regex pattern(R"(part-(\d{1,9})-of-(\d{1,9}))");
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) return std::nullopt;
  const Partition partition{std::stoul(match[1]), std::stoul(match[2])};
  return partition.index < partition.count ? std::optional(partition) : std::nullopt;
}

// Includes the temporary files of OutputFile.
bool is_data_file_name(const std::string& name) {
  static const std::regex pattern(R"((edges|keys|changes|other-changes)(-\d+)*\.gz|\..*\.partial)");
  return std::regex_match(name, pattern);
}

absl::Status create_refusal(const fs::path& path, std::string_view cause) {
  return absl::FailedPreconditionError(
      fmt::format("cannot write a backup to {}: {}", path.string(), cause));
}

// The previous holder can have removed the file since this process opened it.
bool try_lock(int descriptor) {
  struct stat status{};
  return flock(descriptor, LOCK_EX | LOCK_NB) == 0 && fstat(descriptor, &status) == 0 &&
         status.st_nlink > 0;
}

}  // namespace

fs::path get_part_directory(const fs::path& directory, Partition partition) {
  if (partition.count == 1) return directory;
  return directory / fmt::format("part-{}-of-{}", partition.index, partition.count);
}

absl::StatusOr<std::vector<BackupPart>> find_parts(
    const fs::path& directory, const std::function<bool(Partition)>& is_selected) {
  std::vector<fs::path> directories;
  bool has_parts = false;
  for (const std::string& name : list_names(directory)) {
    const std::optional<Partition> partition = parse_part_name(name);
    has_parts |= partition.has_value();
    if (partition && is_selected(*partition)) directories.push_back(directory / name);
  }
  if (!has_parts || has_entry(directory / manifest_name)) directories = {directory};
  std::vector<BackupPart> parts;
  for (fs::path& part_directory : directories) {
    ASSIGN_OR_RETURN(Manifest manifest, read_manifest(part_directory));
    if (!is_selected(manifest.partition)) continue;
    parts.push_back({std::move(part_directory), std::move(manifest)});
  }
  if (!parts.empty()) return parts;
  return absl::NotFoundError(
      fmt::format("{} holds only parts that --partition does not select", directory.string()));
}

absl::Status check_parts_exist(std::span<const BackupPart> parts,
                               const std::function<bool(Partition)>& is_selected) {
  const size_t part_count = parts.front().manifest.partition.count;
  std::vector<bool> is_present(part_count);
  for (const auto& [directory, manifest] : parts) {
    if (manifest.partition.count != part_count) {
      return absl::FailedPreconditionError(
          fmt::format("{} is one of {} parts, but {} is one of {}", directory.string(),
                      manifest.partition.count, parts.front().directory.string(), part_count));
    }
    is_present[manifest.partition.index] = true;
  }
  for (Partition partition{0, part_count}; partition.index < part_count; ++partition.index) {
    if (is_present[partition.index] || !is_selected(partition)) continue;
    return absl::NotFoundError(fmt::format("backup is incomplete: {} is missing",
                                           get_part_directory("", partition).string()));
  }
  return absl::OkStatus();
}

bool has_finished_backup(const fs::path& directory) {
  return has_entry(directory / manifest_name) && !has_entry(directory / lock_name);
}

absl::StatusOr<std::unique_ptr<BackupDirectory>> BackupDirectory::open(const fs::path& root,
                                                                       Partition partition,
                                                                       bool resumes) {
  const fs::path path = get_part_directory(root, partition);
  if (path != root) {
    RETURN_IF_ERROR(create_durable_directory(root));
    for (const std::string& name : list_names(root)) {
      const std::optional<Partition> part = parse_part_name(name);
      if (part && part->count == partition.count) continue;
      return create_refusal(root, fmt::format("the directory is not empty: it has {}", name));
    }
  }
  RETURN_IF_ERROR(create_durable_directory(path));
  const fs::path lock_path = path / lock_name;
  const bool was_claimed = has_entry(lock_path);
  if (!was_claimed && !list_names(path).empty()) {
    return create_refusal(path, "the directory is not empty");
  }
  const int descriptor =
      ::open(lock_path.c_str(), O_RDWR | O_CLOEXEC | (was_claimed ? 0 : O_CREAT | O_EXCL), 0600);
  if (descriptor < 0 && errno != EEXIST) {
    return absl::ErrnoToStatus(errno, fmt::format("cannot write a backup to {}", path.string()));
  }
  std::string_view cause;
  if (descriptor < 0 || !try_lock(descriptor)) {
    cause = "the directory is not empty, because another backup is running";
  } else if (was_claimed && !resumes) {
    cause = "the directory is not empty; --resume continues its interrupted backup";
  } else if (!was_claimed && list_names(path).size() != 1) {
    // Another backup has started and ended since the first check.
    unlink(lock_path.c_str());
    cause = "the directory is not empty";
  } else {
    return std::make_unique<BackupDirectory>(path, descriptor);
  }
  if (descriptor >= 0) close(descriptor);
  return create_refusal(path, cause);
}

BackupDirectory::~BackupDirectory() {
  const bool is_complete = has_entry(path_ / manifest_name);
  if (is_complete || !has_entry(path_ / checkpoint_name)) {
    if (!is_complete) remove_other_files({});
    // A restore reads only the files of the manifest, so a failure here is harmless.
    unlink((path_ / checkpoint_name).c_str());
    unlink((path_ / lock_name).c_str());
  }
  close(lock_descriptor_);
}

absl::StatusOr<nlohmann::json> BackupDirectory::read_checkpoint() const {
  if (!has_entry(path_ / checkpoint_name)) return nlohmann::json();
  return read_document(path_ / checkpoint_name);
}

absl::Status BackupDirectory::write_checkpoint(nlohmann::json checkpoint) const {
  return write_document(path_ / checkpoint_name, std::move(checkpoint));
}

void BackupDirectory::remove_other_files(const Manifest& manifest) const {
  absl::flat_hash_set<std::string> kept_names;
  for (const BackupFile& file : manifest.list_files()) kept_names.insert(file.name);
  for (const std::string& name : list_names(path_)) {
    if (is_data_file_name(name) && !kept_names.contains(name)) unlink((path_ / name).c_str());
  }
}

absl::Status BackupDirectory::write_manifest(const Manifest& manifest) const {
  remove_other_files(manifest);
  return write_document(path_ / manifest_name, manifest);
}

}  // namespace hivegraph::bulk
