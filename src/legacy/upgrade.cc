// The new files are written to `conversion` in the store, and the old program ignores those.
// Raising the version in the identity file commits the conversion, because the old program then
// refuses the store. Only after that do the new files replace the old ones.
#include "legacy/upgrade.h"

#include "base/containers.h"
#include "base/logging.h"
#include "cluster/progress_files.h"
#include "cluster/record_file.h"

namespace hivegraph::legacy {
namespace {

constexpr uint32_t last_old_version = 6;
constexpr const char* identity_names[] = {"identity", "identity-2"};

class StoreUpgrade {
 public:
  StoreUpgrade(Runtime& runtime, std::string store_path, const ConversionOptions& options)
      : runtime_(runtime),
        file_system_(runtime.get_file_system()),
        store_path_(std::move(store_path)),
        options_(options) {}

  // `directory` is null for a retired store.
  absl::Status upgrade_store(const cluster::DataDirectory* directory) {
    ASSIGN_OR_RETURN(const std::vector<std::string> names, list_names(store_path_));
    if (!contains(names, "engine") && !contains(names, "conversion")) return absl::OkStatus();
    ASSIGN_OR_RETURN(const std::optional<uint32_t> version, read_version());
    ASSIGN_OR_RETURN(const auto staged_names, list_names(get_path("conversion")));
    const bool is_old = version && *version <= last_old_version;
    if (!is_old && contains(staged_names, "complete")) return replace_files();
    if (!contains(names, "engine")) return file_system_.remove_path(get_path("conversion"));
    if (version && !is_old) {
      return absl::FailedPreconditionError(fmt::format(
          "{} has an unreleased form of store version {}, with a directory 'engine', and has not "
          "been changed. Back it up with the program that wrote it, and restore that backup",
          store_path_, *version));
    }
    ASSIGN_OR_RETURN(const auto engine_names, list_names(get_path("engine")));
    if (!version && engine_names.empty()) return file_system_.remove_path(get_path("engine"));

    const bool is_usable = version && !contains(names, "invalid") && !contains(names, "forked");
    if (directory == nullptr) return convert_files(ReadMode::Salvage, nullptr);
    if (is_usable) {
      const absl::Status status =
          directory->invalidate_on_data_loss(convert_files(ReadMode::Strict, directory));
      if (!absl::IsAborted(status)) return status;
    }
    // The node retires the store next. A later start tries again after an error.
    if (const absl::Status status = convert_files(ReadMode::Salvage, nullptr); !status.ok()) {
      log_warning("{}", std::string(status.message()));
    }
    return absl::OkStatus();
  }

 private:
  std::string get_path(std::string_view name) const {
    return fmt::format("{}/{}", store_path_, name);
  }

  absl::StatusOr<std::vector<std::string>> list_names(const std::string& path) const {
    auto names = file_system_.list_directory(path);
    return absl::IsNotFound(names.status()) ? std::vector<std::string>() : names;
  }

  // Returns the name of the first intact identity file, or null.
  absl::StatusOr<const char*> find_identity_file() const {
    absl::Status read_error;
    for (const char* name : identity_names) {
      const absl::Status status =
          cluster::read_record_payload(file_system_, get_path(name)).status();
      if (status.ok()) return name;
      if (absl::IsFailedPrecondition(status)) return status;  // The version is unknown.
      if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) read_error = status;
    }
    RETURN_IF_ERROR(read_error);
    return nullptr;
  }

  absl::StatusOr<std::optional<uint32_t>> read_version() const {
    ASSIGN_OR_RETURN(const char* const name, find_identity_file());
    if (name == nullptr) return std::nullopt;
    ASSIGN_OR_RETURN(const std::string content, file_system_.read_file(get_path(name)));
    return ByteReader(content).read_value<uint32_t>();
  }

  absl::Status raise_version() const {
    ASSIGN_OR_RETURN(const char* const intact_name, find_identity_file());
    if (intact_name == nullptr) return absl::OkStatus();
    ASSIGN_OR_RETURN(const std::string identity,
                     cluster::read_record_payload(file_system_, get_path(intact_name)));
    for (const char* name : identity_names) {
      RETURN_IF_ERROR(cluster::write_record_file(file_system_, get_path(name), identity));
    }
    return absl::OkStatus();
  }

  absl::Status convert_files(ReadMode mode, const cluster::DataDirectory* directory) {
    const std::string marker_path = get_path("conversion/complete");
    if (file_system_.get_identity(marker_path).ok()) {
      RETURN_IF_ERROR(file_system_.remove_path(marker_path));
    }
    const absl::StatusOr<Completeness> completeness =
        convert_store(runtime_, store_path_, get_path("conversion"), mode, options_);
    if (absl::IsResourceExhausted(completeness.status())) {
      RETURN_IF_ERROR(file_system_.remove_path(get_path("conversion")));
    }
    if (!completeness.ok()) {
      return {completeness.status().code(),
              fmt::format("cannot upgrade {}, whose data has not been changed: {}", store_path_,
                          std::string(completeness.status().message()))};
    }
    if (directory != nullptr) RETURN_IF_ERROR(preserve_copy_evidence(*directory));
    if (*completeness == Completeness::Partial) {
      RETURN_IF_ERROR(file_system_.create_directories(get_path("unconverted")));
    }
    RETURN_IF_ERROR(file_system_.write_file(marker_path, ""));
    return replace_files();
  }

  // A replaced log segment can be the only sign of a restore, and the conversion deletes it. Each
  // progress file names the other's inode, so replacing them leaves another sign.
  absl::Status preserve_copy_evidence(const cluster::DataDirectory& directory) const {
    ASSIGN_OR_RETURN(const auto progress,
                     cluster::ProgressFiles::open_files(file_system_, directory));
    // Version 1 has no sequence, and its signs do not involve the log.
    if (progress.are_files_original() || progress.get_loaded_record().sequence == 0) {
      return absl::OkStatus();
    }
    for (const char* name : {"progress", "progress-2"}) {
      const absl::StatusOr<std::string> content = file_system_.read_file(get_path(name));
      if (absl::IsNotFound(content.status())) continue;
      RETURN_IF_ERROR(content.status());
      RETURN_IF_ERROR(file_system_.write_file(get_path(name), *content));
    }
    return absl::OkStatus();
  }

  // Every step can be repeated. The old files are kept if the directory `unconverted` exists.
  absl::Status replace_files() const {
    RETURN_IF_ERROR(raise_version());
    ASSIGN_OR_RETURN(const std::vector<std::string> names, list_names(store_path_));
    ASSIGN_OR_RETURN(const auto staged_names, list_names(get_path("conversion")));
    const bool keeps_old_files = contains(names, "unconverted");
    for (const std::string name : {"engine", "changes", "log"}) {
      if (!contains(names, name) || (name == "log" && !contains(staged_names, name))) continue;
      RETURN_IF_ERROR(keeps_old_files ? file_system_.rename_path(get_path(name),
                                                                 get_path("unconverted/" + name))
                                      : file_system_.remove_path(get_path(name)));
    }
    for (const std::string name : {"log", "slices"}) {
      if (!contains(staged_names, name)) continue;
      RETURN_IF_ERROR(file_system_.rename_path(get_path("conversion/" + name), get_path(name)));
    }
    RETURN_IF_ERROR(file_system_.remove_path(get_path("conversion")));
    log_info("converted {}", store_path_);
    if (keeps_old_files) {
      log_warning(
          "keeping the old files in {}, because some data was damaged. Delete them once the "
          "cluster is healthy",
          get_path("unconverted"));
    }
    return absl::OkStatus();
  }

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string store_path_;
  const ConversionOptions& options_;
};

}  // namespace

absl::Status upgrade_data_directory(Runtime& runtime, const std::string& path,
                                    const ConversionOptions& options) {
  const cluster::DataDirectory directory(runtime.get_file_system(), path);
  RETURN_IF_ERROR(StoreUpgrade(runtime, path + "/store", options).upgrade_store(&directory));
  ASSIGN_OR_RETURN(const auto retired_paths, directory.list_retired_stores());
  for (const std::string& retired_path : retired_paths) {
    const absl::Status status = StoreUpgrade(runtime, retired_path, options).upgrade_store(nullptr);
    if (!status.ok()) {
      log_warning("`shard recover` cannot use {}: {}", retired_path, std::string(status.message()));
    }
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::legacy
