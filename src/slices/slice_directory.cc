#include "slices/slice_directory.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>

#include <set>

#include <algorithm>

#include "base/codec.h"
#include "base/containers.h"
#include "base/logging.h"
#include "slices/commit_record.h"
#include "slices/parity.h"
#include "storage/repeated_read.h"

namespace hivegraph::slices {
namespace {

constexpr std::string_view layout_name = "layout";
constexpr std::string_view manifest_prefix = "manifest-";
constexpr size_t min_write_bytes = 256 * kibibyte;
constexpr size_t max_write_bytes = mebibyte;
constexpr size_t read_threads_per_reactor = 4;

// Names the current manifests. Replacing it switches all of them atomically.
struct Layout {
  uint64_t generation = 0;
  uint64_t reactor_count = 0;
};

std::string get_file_name(const StoredFile& file) {
  return fmt::format("{:012}.{}", file.id, file.kind == FileKind::Base ? "base" : "deltas");
}

// Returns nullopt unless `name` is that of a base file or a delta file.
std::optional<uint64_t> parse_file_id(std::string_view name) {
  uint64_t id = 0;
  if ((name.ends_with(".base") || name.ends_with(".deltas")) &&
      absl::SimpleAtoi(std::string(name.substr(0, name.find('.'))), &id)) {
    return id;
  }
  return std::nullopt;
}

bool is_stored_name(std::string_view name) {
  return name.starts_with(manifest_prefix) || parse_file_id(name).has_value();
}

absl::Status convert_absence_to_loss(const absl::Status& status) {
  return absl::IsNotFound(status) ? absl::DataLossError(status.message()) : status;
}

}  // namespace

SliceDirectory::SliceDirectory(Runtime& runtime, SliceDirectoryOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      file_system_(options_.file_system ? *options_.file_system : runtime.get_file_system()),
      read_executor_(runtime.create_executor("slice-read",
                                             read_threads_per_reactor * runtime.get_reactor_count(),
                                             Runtime::JobPriority::Foreground)),
      checkpoint_executor_(runtime.create_executor("slice-save", runtime.get_reactor_count(),
                                                   Runtime::JobPriority::Foreground)),
      // Its jobs only read and write. The reactors pace the work that submits them.
      background_executor_(runtime.create_executor("slice-io", 2 * runtime.get_reactor_count(),
                                                   Runtime::JobPriority::Foreground)),
      committed_files_(runtime.get_reactor_count()) {}

SliceDirectory::SliceDirectory(Runtime& runtime, std::string path, Executor& executor)
    : runtime_(runtime),
      options_{.path = std::move(path)},
      file_system_(runtime.get_file_system()),
      read_executor_(executor),
      checkpoint_executor_(executor),
      background_executor_(executor),
      is_read_only_(true) {}

absl::StatusOr<std::unique_ptr<SliceDirectory>> SliceDirectory::open_read_only(
    Runtime& runtime, std::string path, Executor& executor, std::vector<Manifest>& manifests) {
  ASSIGN_OR_RETURN(const auto names, runtime.get_file_system().list_directory(path));
  std::unique_ptr<SliceDirectory> directory(new SliceDirectory(runtime, std::move(path), executor));
  RETURN_IF_ERROR(directory->salvage_manifests(names));
  directory->mark_shards_without_files(names);
  manifests = std::move(directory->recovered_manifests_);
  return directory;
}

// Two generations coexist only during a start, when both hold the same shards. So without the
// layout, any manifest that has a shard describes it correctly.
absl::Status SliceDirectory::salvage_manifests(std::span<const std::string> names) {
  std::string prefix(manifest_prefix);
  if (const auto bytes = read_mirrored_file(file_system_, join_path(layout_name)); bytes.ok()) {
    ASSIGN_OR_RETURN(const Layout layout, decode<Layout>(*bytes));
    prefix += fmt::format("{}-", layout.generation);
  }
  absl::btree_set<ShardId> shard_ids;
  std::set<std::string_view> manifest_names;
  for (std::string_view name : names) {
    if (name.ends_with(second_copy_suffix)) name.remove_suffix(second_copy_suffix.size());
    if (name.starts_with(prefix) && !name.ends_with(".tmp")) manifest_names.insert(name);
  }
  for (const std::string_view name : manifest_names) {
    const auto bytes = read_mirrored_file(file_system_, join_path(name));
    if (absl::IsFailedPrecondition(bytes.status())) return bytes.status();
    if (!bytes.ok()) {
      log_warning("omitting the replicas of one reactor: {}", bytes.status().ToString());
      continue;
    }
    ASSIGN_OR_RETURN(Manifest manifest, decode_manifest(*bytes, [](const StoredFile& file) {
                       return std::make_shared<const StoredFile>(file);
                     }));
    std::erase_if(manifest.shards,
                  [&](const ShardImage& shard) { return !shard_ids.insert(shard.id).second; });
    recovered_manifests_.push_back(std::move(manifest));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<SliceDirectory>> SliceDirectory::open(
    Runtime& runtime, SliceDirectoryOptions options) {
  std::unique_ptr<SliceDirectory> directory(new SliceDirectory(runtime, std::move(options)));
  RETURN_IF_ERROR(directory->recover_manifests());
  return directory;
}

absl::Status SliceDirectory::recover_manifests() {
  RETURN_IF_ERROR(file_system_.create_directories(options_.path));
  ASSIGN_OR_RETURN(const std::vector<std::string> names,
                   file_system_.list_directory(options_.path));
  std::vector<std::string> skipped_paths;
  if (contains(names, layout_name) || contains(names, get_second_copy_path(layout_name))) {
    RETURN_IF_ERROR(read_manifests(names, skipped_paths));
  } else if (std::ranges::any_of(names, is_stored_name)) {
    return absl::DataLossError(fmt::format("'{}' is missing", join_path(layout_name)));
  }
  RETURN_IF_ERROR(check_commit_record());
  // A first copy that could not be read can be newer than the second. If this start fails, the next
  // could read it, and would lack the files that this one deletes or replaces.
  for (const std::string& path : skipped_paths) RETURN_IF_ERROR(file_system_.remove_path(path));
  // The layout is durable before any other file exists, so its absence beside them is always
  // damage. A crashed process can have left the first one visible but not durable.
  if (generation_ == 0) {
    RETURN_IF_ERROR(
        write_mirrored_file(file_system_, join_path(layout_name), encode(Layout{})).status());
  }
  RETURN_IF_ERROR(redistribute_shards());
  mark_shards_without_files(names);
  RETURN_IF_ERROR(delete_unwritten_files(names));

  // A crashed process can have left a rename that is visible but not durable.
  ++generation_;
  for (size_t index = 0; index < recovered_manifests_.size(); ++index) {
    RETURN_IF_ERROR(write_manifest(index, recovered_manifests_[index], /*sequence=*/0).status());
  }
  RETURN_IF_ERROR(write_layout());
  return delete_obsolete_files();
}

absl::Status SliceDirectory::write_layout() {
  const Layout layout{generation_, runtime_.get_reactor_count()};
  return write_mirrored_file(file_system_, join_path(layout_name), encode(layout)).status();
}

absl::Status SliceDirectory::read_manifests(std::span<const std::string> names,
                                            std::vector<std::string>& skipped_paths) {
  ASSIGN_OR_RETURN(const std::string layout_bytes,
                   read_mirrored_file(file_system_, join_path(layout_name), &skipped_paths));
  ASSIGN_OR_RETURN(const Layout layout, decode<Layout>(layout_bytes));
  generation_ = layout.generation;
  absl::flat_hash_map<uint64_t, std::shared_ptr<const StoredFile>> files;
  const auto share_file = [&](const StoredFile& file) {
    auto& shared_file = files[file.id];
    if (!shared_file) shared_file = track_file(file);
    return shared_file;
  };
  for (size_t index = 0; index < layout.reactor_count; ++index) {
    const auto bytes =
        read_mirrored_file(file_system_, join_path(get_manifest_name(index)), &skipped_paths);
    RETURN_IF_ERROR(convert_absence_to_loss(bytes.status()));
    ASSIGN_OR_RETURN(Manifest manifest, decode_manifest(*bytes, share_file));
    for (ShardImage& shard : manifest.shards) {
      shard.log_position = std::max(shard.log_position, manifest.log_position);
    }
    next_file_id_ = std::max(next_file_id_.load(), manifest.next_file_id);
    recovered_manifests_.push_back(std::move(manifest));
  }
  // Only recovery writes other generations, and it writes no other file before it switches.
  if (layout.reactor_count == 0 &&
      std::ranges::any_of(names, [](auto& name) { return parse_file_id(name).has_value(); })) {
    return absl::DataLossError(fmt::format("'{}' is outdated", join_path(layout_name)));
  }
  return absl::OkStatus();
}

absl::Status SliceDirectory::check_commit_record() const {
  if (options_.commit_record_path.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<ManifestVersion> versions,
                   read_commit_record(file_system_, options_.commit_record_path));
  for (size_t index = 0; index < versions.size(); ++index) {
    const bool has_manifest = index < recovered_manifests_.size();
    const ManifestVersion found{generation_,
                                has_manifest ? recovered_manifests_[index].sequence : 0};
    if (found >= versions[index]) continue;
    return absl::DataLossError(fmt::format("'{}' is missing or older than '{}' records",
                                           join_path(get_manifest_name(index)),
                                           options_.commit_record_path));
  }
  return absl::OkStatus();
}

absl::Status SliceDirectory::redistribute_shards() {
  const size_t reactor_count = runtime_.get_reactor_count();
  if (recovered_manifests_.size() == reactor_count) return absl::OkStatus();
  const std::vector<Manifest> old_manifests =
      std::exchange(recovered_manifests_, std::vector<Manifest>(reactor_count));
  if (old_manifests.empty()) return absl::OkStatus();
  uint64_t min_log_position = UINT64_MAX;
  for (const Manifest& manifest : old_manifests) {
    if (!manifest.reactor_state.empty() && !options_.redistribute_reactor_state) {
      return absl::FailedPreconditionError(
          fmt::format("the reactor count of '{}' cannot change from {} to {} without "
                      "redistribute_reactor_state",
                      options_.path, old_manifests.size(), reactor_count));
    }
    min_log_position = std::min(min_log_position, manifest.log_position);
    for (const ShardImage& shard : manifest.shards) {
      recovered_manifests_[get_reactor_index(shard.lane, reactor_count)].shards.push_back(shard);
    }
  }
  for (size_t index = 0; index < reactor_count; ++index) {
    Manifest& manifest = recovered_manifests_[index];
    manifest.log_position = min_log_position;
    if (options_.redistribute_reactor_state) {
      ASSIGN_OR_RETURN(manifest.reactor_state,
                       options_.redistribute_reactor_state(old_manifests, index, reactor_count));
    }
  }
  return absl::OkStatus();
}

void SliceDirectory::mark_shards_without_files(std::span<const std::string> names) {
  for (Manifest& manifest : recovered_manifests_) {
    for (ShardImage& shard : manifest.shards) {
      for (const auto& file : list_files({&shard, 1})) {
        if (std::ranges::binary_search(names, get_file_name(*file))) continue;
        log_error("shard {} is damaged: '{}' is missing", shard.id, get_path(*file));
        shard.is_damaged = true;
      }
    }
  }
}

// No remaining manifest refers to these, so they can go first and make room for the new manifests.
absl::Status SliceDirectory::delete_unwritten_files(std::span<const std::string> names) {
  const uint64_t first_unwritten_id = next_file_id_;
  for (const std::string& name : names) {
    if (const uint64_t id = parse_file_id(name).value_or(0); id >= first_unwritten_id) {
      RETURN_IF_ERROR(file_system_.remove_path(join_path(name)));
      next_file_id_ = std::max(next_file_id_.load(), id + 1);
    }
  }
  return absl::OkStatus();
}

absl::Status SliceDirectory::delete_obsolete_files() {
  absl::btree_set<std::string> current_names;
  for (size_t index = 0; index < committed_files_.size(); ++index) {
    current_names.insert(
        {get_manifest_name(index), get_second_copy_path(get_manifest_name(index))});
    for (const auto& file : committed_files_[index]) current_names.insert(get_file_name(*file));
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> names,
                   file_system_.list_directory(options_.path));
  for (const std::string& name : names) {
    if (is_stored_name(name) && !current_names.contains(name)) {
      RETURN_IF_ERROR(file_system_.remove_path(join_path(name)));
    }
  }
  return absl::OkStatus();
}

Manifest SliceDirectory::take_manifest(size_t reactor_index) {
  return std::move(recovered_manifests_.at(reactor_index));
}

absl::StatusOr<size_t> SliceDirectory::commit_manifest(size_t reactor_index, Manifest manifest) {
  const uint64_t sequence = ++last_sequence_;
  ASSIGN_OR_RETURN(const size_t size_bytes,
                   write_manifest(reactor_index, std::move(manifest), sequence));
  if (!options_.commit_record_path.empty()) {
    RETURN_IF_ERROR(write_commit_record(file_system_, options_.commit_record_path, reactor_index,
                                        {generation_, sequence}));
  }
  return size_bytes;
}

absl::StatusOr<size_t> SliceDirectory::write_manifest(size_t reactor_index, Manifest manifest,
                                                      uint64_t sequence) {
  if (has_failed_) return absl::InternalError("an earlier disk operation has failed");
  manifest.next_file_id = next_file_id_;
  manifest.sequence = sequence;
  auto files = list_files(manifest.shards);
  // If the write fails, a restart can find either manifest, so the files of both stay.
  auto& committed_files = committed_files_.at(reactor_index);
  committed_files.insert(committed_files.end(), files.begin(), files.end());
  std::ranges::sort(committed_files, {}, &StoredFile::id);
  committed_files.erase(std::unique(committed_files.begin(), committed_files.end()),
                        committed_files.end());
  ASSIGN_OR_RETURN(const size_t size_bytes,
                   write_mirrored_file(file_system_, join_path(get_manifest_name(reactor_index)),
                                       encode_manifest(manifest)));
  committed_files = std::move(files);
  return size_bytes;
}

std::string SliceDirectory::get_manifest_name(size_t reactor_index) const {
  return fmt::format("{}{}-{}", manifest_prefix, generation_, reactor_index);
}

std::string SliceDirectory::join_path(std::string_view name) const {
  return fmt::format("{}/{}", options_.path, name);
}

std::string SliceDirectory::get_path(const StoredFile& file) const {
  return join_path(get_file_name(file));
}

std::shared_ptr<StoredFile> SliceDirectory::track_file(const StoredFile& file) {
  return {new StoredFile(file), [state = shared_state_](StoredFile* unreferenced_file) {
            const std::unique_ptr<StoredFile> owner(unreferenced_file);
            const std::lock_guard lock(state->mutex);
            state->unreferenced_files.push_back(*owner);
          }};
}

std::shared_ptr<StoredFile> SliceDirectory::allocate_file(FileKind kind) {
  return track_file({next_file_id_++, kind});
}

absl::StatusOr<OpenFile> SliceDirectory::open_for_writing(std::shared_ptr<const StoredFile> file) {
  ASSIGN_OR_RETURN(std::unique_ptr<File> handle, file_system_.open_file(get_path(*file)));
  return OpenFile{std::move(file), std::move(handle)};
}

absl::StatusOr<OpenFile> SliceDirectory::open_for_reading(std::shared_ptr<const StoredFile> file) {
  const absl::Status status = file_system_.get_identity(get_path(*file)).status();
  // Without the directory, the disk is gone, which says nothing about one file.
  if (absl::IsNotFound(status)) {
    const std::string path = is_read_only_ ? options_.path : join_path(layout_name);
    RETURN_IF_ERROR(file_system_.get_identity(path).status());
  }
  RETURN_IF_ERROR(convert_absence_to_loss(status));
  return open_for_writing(std::move(file));
}

absl::StatusOr<std::string_view> SliceDirectory::read_verified(
    const OpenFile& file, uint64_t offset, size_t size_bytes, FileWindow& window,
    absl::FunctionRef<bool(std::string_view)> is_intact) {
  return storage::repeat_on_data_loss([&]() -> absl::StatusOr<std::string_view> {
    const std::span<char> buffer = window.prepare_read(offset, size_bytes);
    ASSIGN_OR_RETURN(const size_t read_bytes, file.file->read_at(window.get_offset(), buffer));
    window.set_size(read_bytes);
    const std::string_view bytes = window.find_range(offset, size_bytes);
    if (bytes.size() == size_bytes && is_intact(bytes)) return bytes;
    return absl::DataLossError(fmt::format("the {} bytes at offset {} of '{}' are {}", size_bytes,
                                           offset, get_path(*file.stored_file),
                                           bytes.empty() ? "truncated" : "damaged"));
  });
}

absl::StatusOr<std::string> SliceDirectory::read_extent(const FileExtent& extent) {
  ASSIGN_OR_RETURN(const OpenFile file, open_for_reading(extent.file));
  FileWindow window;
  ASSIGN_OR_RETURN(const std::string_view bytes,
                   read_verified(file, extent.offset, extent.size_bytes, window,
                                 [&](std::string_view candidate) {
                                   return compute_checksum(candidate) == extent.checksum;
                                 }));
  return std::string(bytes);
}

SliceDirectory::DescriptorReservation SliceDirectory::reserve_descriptor() {
  const std::lock_guard lock(shared_state_->mutex);
  if (shared_state_->reserved_descriptor_count == options_.max_open_base_count) return nullptr;
  ++shared_state_->reserved_descriptor_count;
  return {shared_state_.get(), [state = shared_state_](void*) {
            const std::lock_guard release_lock(state->mutex);
            --state->reserved_descriptor_count;
          }};
}

bool SliceDirectory::has_unreferenced_files() const {
  const std::lock_guard lock(shared_state_->mutex);
  return !shared_state_->unreferenced_files.empty();
}

absl::Status SliceDirectory::delete_unreferenced_files() {
  while (!has_failed_ && has_unreferenced_files()) {
    RETURN_IF_ERROR(delete_unreferenced_file().status());
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> SliceDirectory::delete_unreferenced_file() {
  std::unique_lock lock(shared_state_->mutex);
  if (has_failed_ || shared_state_->unreferenced_files.empty()) return 0;
  const StoredFile file = shared_state_->unreferenced_files.back();
  shared_state_->unreferenced_files.pop_back();
  lock.unlock();
  if (absl::Status status = file_system_.remove_path(get_path(file)); !status.ok()) {
    lock.lock();
    shared_state_->unreferenced_files.push_back(file);
    return status;
  }
  return file.size_bytes;
}

absl::StatusOr<SliceDirectory::SpaceReservation> SliceDirectory::reserve_space(
    uint64_t size_bytes, bool may_use_reserve) {
  ASSIGN_OR_RETURN(const DiskSpace space, file_system_.get_space(options_.path));
  const std::lock_guard lock(shared_state_->mutex);
  // Even a writer that may use the reserve leaves half of it to checkpoints and the log.
  const uint64_t needed_bytes = size_bytes + shared_state_->reserved_bytes +
                                options_.disk_reserve_bytes / (may_use_reserve ? 2 : 1);
  if (needed_bytes > space.free_bytes) {
    return absl::ResourceExhaustedError(fmt::format("'{}' needs {} free bytes, but has {}",
                                                    options_.path, needed_bytes, space.free_bytes));
  }
  shared_state_->reserved_bytes += size_bytes;
  return SpaceReservation(nullptr, [state = shared_state_, size_bytes](void*) {
    const std::lock_guard release_lock(state->mutex);
    state->reserved_bytes -= size_bytes;
  });
}

void SliceDirectory::stop_if_fatal(const absl::Status& status) {
  if (status.ok() || absl::IsDataLoss(status) || absl::IsResourceExhausted(status)) return;
  if (!has_failed_.exchange(true)) runtime_.request_stop(status);
}

absl::StatusOr<FileExtent> FileWriter::append_extent(std::string_view bytes) {
  FileExtent extent{stored_file_, written_bytes_ + buffered_bytes_,
                    static_cast<uint32_t>(bytes.size()), compute_checksum(bytes)};
  if (stored_file_->kind == FileKind::Deltas) {
    parity_.resize(block_size_bytes);
    add_to_parity(parity_, extent.offset, bytes);
  }
  RETURN_IF_ERROR(append_bytes(bytes));
  return extent;
}

absl::Status FileWriter::append_bytes(std::string_view bytes) {
  if (buffer_.empty()) {
    buffer_ = window_.prepare_read(0, std::clamp(bytes.size(), min_write_bytes, max_write_bytes));
  }
  while (!bytes.empty()) {
    const size_t copied_bytes =
        bytes.copy(buffer_.data() + buffered_bytes_, buffer_.size() - buffered_bytes_);
    bytes.remove_prefix(copied_bytes);
    buffered_bytes_ += copied_bytes;
    if (buffered_bytes_ == buffer_.size()) RETURN_IF_ERROR(write_buffer());
  }
  return absl::OkStatus();
}

absl::Status FileWriter::write_buffer() {
  if (!file_.file) {
    ASSIGN_OR_RETURN(file_, directory_.open_for_writing(stored_file_));
  }
  const size_t size_bytes = count_blocks(buffered_bytes_) * block_size_bytes;
  std::fill(buffer_.data() + buffered_bytes_, buffer_.data() + size_bytes, 0);
  RETURN_IF_ERROR(file_.file->write_at(written_bytes_, {buffer_.data(), size_bytes}));
  written_bytes_ += size_bytes;
  buffered_bytes_ = 0;
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> FileWriter::finish() {
  if (!parity_.empty()) {
    const size_t padding_bytes = count_blocks(buffered_bytes_) * block_size_bytes - buffered_bytes_;
    RETURN_IF_ERROR(append_bytes(std::string(padding_bytes, 0) + std::exchange(parity_, {})));
  }
  if (buffered_bytes_ > 0) RETURN_IF_ERROR(write_buffer());
  if (file_.file) RETURN_IF_ERROR(file_.file->sync());
  file_ = {};
  window_ = {};
  buffer_ = {};
  return stored_file_->size_bytes = written_bytes_;
}

}  // namespace hivegraph::slices
