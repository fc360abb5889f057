// The new files are written to `conversion` in the store, and the old program ignores those.
// Raising the version in the identity file commits the conversion, because the old program then
// refuses the store. Only after that do the new files replace the old ones.
#include "legacy/upgrade.h"

#include "base/containers.h"
#include "base/logging.h"
#include "cluster/record_file.h"
#include "legacy/copy_detection.h"

namespace hivegraph::legacy {
namespace {

constexpr uint32_t last_old_version = 6;
constexpr const char* identity_names[] = {"identity", "identity-2"};

// Whether the node will retire the store that has these files.
bool is_unusable(const std::vector<std::string>& names) {
  return contains(names, "invalid") || contains(names, "forked");
}

class StoreUpgrade {
 public:
  // `directory` is null for a retired store.
  StoreUpgrade(Runtime& runtime, std::string store_path, const cluster::DataDirectory* directory,
               const ConversionOptions& options)
      : runtime_(runtime),
        file_system_(runtime.get_file_system()),
        store_path_(std::move(store_path)),
        directory_(directory),
        options_(options) {}

  absl::Status upgrade_store() {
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

    if (directory_ == nullptr) return convert_files(ReadMode::Salvage);
    if (!is_unusable(names)) {
      const absl::Status status = directory_->invalidate_on_data_loss(
          version ? convert_files(ReadMode::Strict) : directory_->read_node_id().status());
      if (!absl::IsAborted(status)) return status;
    }
    // The node retires the store next. A later start tries again after an error.
    if (const absl::Status status = convert_files(ReadMode::Salvage); !status.ok()) {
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

  absl::Status convert_files(ReadMode mode) {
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
    if (*completeness == Completeness::Partial) {
      RETURN_IF_ERROR(file_system_.create_directories(get_path("unconverted")));
    }
    ASSIGN_OR_RETURN(const bool is_copy,
                     mode == ReadMode::Strict ? is_store_copy(file_system_, *directory_) : false);
    if (is_copy) RETURN_IF_ERROR(file_system_.write_file(get_path("conversion/copy"), ""));
    RETURN_IF_ERROR(file_system_.write_file(marker_path, ""));
    return replace_files();
  }

  // Every step can be repeated. The old files are kept if the directory `unconverted` exists.
  absl::Status replace_files() const {
    RETURN_IF_ERROR(raise_version());
    ASSIGN_OR_RETURN(const std::vector<std::string> names, list_names(store_path_));
    ASSIGN_OR_RETURN(const auto staged_names, list_names(get_path("conversion")));
    const bool keeps_old_files = contains(names, "unconverted");
    // An earlier `shard recover` has left untranslated entries in the pool.
    for (const std::string name : {"engine", "changes", "pooled-entries", "log"}) {
      if (!contains(names, name) || (name == "log" && !contains(staged_names, name))) continue;
      RETURN_IF_ERROR(keeps_old_files ? file_system_.rename_path(get_path(name),
                                                                 get_path("unconverted/" + name))
                                      : file_system_.remove_path(get_path(name)));
    }
    for (const std::string name : {"log", "slices"}) {
      if (!contains(staged_names, name)) continue;
      RETURN_IF_ERROR(file_system_.rename_path(get_path("conversion/" + name), get_path(name)));
    }
    if (directory_ != nullptr && !is_unusable(names)) {
      RETURN_IF_ERROR(
          convert_progress_files(file_system_, *directory_, contains(staged_names, "copy")));
    }
    RETURN_IF_ERROR(file_system_.remove_path(get_path("conversion")));
    log_info("converted {}", store_path_);
    return absl::OkStatus();
  }

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string store_path_;
  const cluster::DataDirectory* const directory_;
  const ConversionOptions& options_;
};

}  // namespace

absl::Status upgrade_data_directory(Runtime& runtime, const std::string& path,
                                    const ConversionOptions& options) {
  const cluster::DataDirectory directory(runtime.get_file_system(), path);
  RETURN_IF_ERROR(StoreUpgrade(runtime, path + "/store", &directory, options).upgrade_store());
  if (const std::string kept_path = directory.get_path("unconverted");
      runtime.get_file_system().list_directory(kept_path).ok()) {
    log_warning(
        "{} has the files of the earlier release, because some were damaged. Delete it once "
        "the cluster is healthy",
        kept_path);
  }
  ASSIGN_OR_RETURN(const auto retired_paths, directory.list_retired_stores());
  for (const std::string& retired_path : retired_paths) {
    const absl::Status status =
        StoreUpgrade(runtime, retired_path, nullptr, options).upgrade_store();
    if (!status.ok()) {
      log_warning("`shard recover` cannot use {}: {}", retired_path, std::string(status.message()));
    }
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::legacy
