#include "cluster/progress_files.h"

#include <algorithm>

#include "base/logging.h"
#include "cluster/record_file.h"

namespace hivegraph::cluster {
namespace {

constexpr std::string_view sentinel_file_name = "sentinel";
constexpr size_t max_start_count = 64;

}  // namespace

absl::StatusOr<ProgressFiles> ProgressFiles::open_files(FileSystem& file_system,
                                                        const DataDirectory& directory) {
  ProgressFiles files;
  files.file_system_ = &file_system;
  files.directory_ = &directory;
  RETURN_IF_ERROR(files.load_newest_record());
  files.generation_ = files.loaded_record_.generation;
  if (files.sequence_ > 0) {
    ASSIGN_OR_RETURN(files.are_files_original_, files.compare_identities());
  }
  files.starts_ = files.loaded_record_.starts;
  if (files.are_files_original_) files.sentinel_file_ = files.loaded_record_.sentinel_file;
  return files;
}

void ProgressFiles::add_start(const rpc::PeerRecord& start) {
  if (starts_.size() >= max_start_count) starts_.pop_back();
  starts_.insert(starts_.begin(), start);
}

absl::StatusOr<bool> ProgressFiles::is_sentinel_original() const {
  if (!loaded_record_.sentinel_file) return true;
  const std::string path = directory_->get_path(sentinel_file_name);
  const absl::StatusOr<FileIdentity> actual = file_system_->get_identity(path);
  if (absl::IsNotFound(actual.status())) return false;
  RETURN_IF_ERROR(actual.status());
  const FileIdentity& expected = *loaded_record_.sentinel_file;
  return *actual == expected ||
         (is_same_inode(*actual, expected) && file_system_->has_reserved_blocks(path));
}

absl::Status ProgressFiles::create_sentinel() {
  const std::string path = directory_->get_path(sentinel_file_name);
  RETURN_IF_ERROR(file_system_->write_file(path, "Detects a restore of this directory.\n"));
  RETURN_IF_ERROR(file_system_->reserve_blocks(path));
  ASSIGN_OR_RETURN(sentinel_file_, file_system_->get_identity(path));
  return absl::OkStatus();
}

std::string ProgressFiles::get_path(uint64_t sequence) const {
  return directory_->get_path(sequence % 2 == 0 ? "progress" : "progress-2");
}

absl::Status ProgressFiles::load_newest_record() {
  for (const uint64_t index : {0, 1}) {
    auto record = read_record_file<ProgressRecord>(*file_system_, get_path(index));
    if (absl::IsDataLoss(record.status())) {
      log_warning("ignoring a damaged file: {}", std::string(record.status().message()));
      continue;
    }
    RETURN_IF_ERROR(record.status());
    if (index == 0 || record->sequence > sequence_) {
      loaded_record_ = *std::move(record);
      sequence_ = loaded_record_.sequence;
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> ProgressFiles::compare_identities() const {
  const absl::StatusOr<FileIdentity> actual = file_system_->get_identity(get_path(sequence_ - 1));
  if (absl::IsNotFound(actual.status())) return false;
  RETURN_IF_ERROR(actual.status());
  // Without birth times, only the change time distinguishes two files that reused one inode.
  const FileIdentity& expected = loaded_record_.previous_file;
  if (actual->birth_time_ns == 0 ? *actual != expected : !is_same_inode(*actual, expected)) {
    return false;
  }
  ASSIGN_OR_RETURN(const bool has_original_sentinel, is_sentinel_original());
  ASSIGN_OR_RETURN(const auto segments, identify_log_segments());
  return has_original_sentinel && std::ranges::all_of(segments, [this](const auto& segment) {
           const auto recorded = loaded_record_.log_segments.find(segment.first);
           return recorded == loaded_record_.log_segments.end() ||
                  is_same_inode(recorded->second, segment.second);
         });
}

absl::StatusOr<std::map<std::string, FileIdentity>> ProgressFiles::identify_log_segments() const {
  const std::string log_path = directory_->get_log_path();
  ASSIGN_OR_RETURN(const auto names, file_system_->list_directory(log_path));
  std::map<std::string, FileIdentity> segments;
  for (const std::string& name : names) {
    if (!name.ends_with(".segment")) continue;
    const auto identity = file_system_->get_identity(fmt::format("{}/{}", log_path, name));
    if (absl::IsNotFound(identity.status())) continue;  // The log has just recycled it.
    RETURN_IF_ERROR(identity.status());
    segments.emplace(name, *identity);
  }
  return segments;
}

absl::Status ProgressFiles::save_record(ProgressRecord record) {
  if (!sentinel_file_) RETURN_IF_ERROR(create_sentinel());
  record.sentinel_file = sentinel_file_;
  record.generation = generation_;
  record.starts = starts_;
  ASSIGN_OR_RETURN(record.log_segments, identify_log_segments());
  // Writes both files if the previous one is missing.
  for (int write_count = 0; write_count < 2; ++write_count) {
    const absl::StatusOr<FileIdentity> previous = file_system_->get_identity(get_path(sequence_));
    if (!absl::IsNotFound(previous.status())) RETURN_IF_ERROR(previous.status());
    record.previous_file = previous.value_or(FileIdentity{});
    record.sequence = sequence_ + 1;
    RETURN_IF_ERROR(write_record_file(*file_system_, get_path(record.sequence), encode(record)));
    sequence_ = record.sequence;
    if (previous.ok()) break;
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::cluster
