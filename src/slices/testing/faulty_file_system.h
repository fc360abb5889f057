#pragma once

#include <functional>
#include <string>

#include "runtime/file_system.h"

namespace hivegraph::slices::testing {

// SyncDirectory is the end of a Replace, whose effect is then already visible.
enum class DiskCall : uint8_t { Read, Write, Sync, Replace, Remove, SyncDirectory };

// Passes calls on to another file system, except those for which `intercept` returns a status. An
// intercepted call has no effect, so OK stands for a device or a program that only claims success.
class FaultyFileSystem final : public FileSystem {
 public:
  using Interceptor = std::function<std::optional<absl::Status>(DiskCall, const std::string& path)>;

  explicit FaultyFileSystem(FileSystem& target) : target_(target) {}

  absl::StatusOr<std::unique_ptr<File>> open_file(const std::string& path) override {
    ASSIGN_OR_RETURN(std::unique_ptr<File> file, target_.open_file(path));
    return std::make_unique<FaultyFile>(*this, path, std::move(file));
  }
  absl::Status write_file(const std::string& path, std::string_view content) override {
    return target_.write_file(path, content);
  }
  absl::Status remove_path(const std::string& path) override {
    if (auto status = intercept_call(DiskCall::Remove, path)) return *status;
    return target_.remove_path(path);
  }
  absl::StatusOr<std::string> read_file(const std::string& path) override {
    return target_.read_file(path);
  }
  absl::StatusOr<FileIdentity> get_identity(const std::string& path) override {
    return target_.get_identity(path);
  }
  absl::StatusOr<DiskSpace> get_space(const std::string& path) override {
    return target_.get_space(path);
  }
  absl::Status create_directories(const std::string& path) override {
    return target_.create_directories(path);
  }
  absl::StatusOr<std::vector<std::string>> list_directory(const std::string& path) override {
    return target_.list_directory(path);
  }
  absl::Status rename_path(const std::string& source, const std::string& target) override {
    if (auto status = intercept_call(DiskCall::Replace, target)) return *status;
    RETURN_IF_ERROR(target_.rename_path(source, target));
    return intercept_call(DiskCall::SyncDirectory, target).value_or(absl::OkStatus());
  }

  Interceptor intercept;
  uint64_t read_count = 0;

 private:
  class FaultyFile final : public File {
   public:
    FaultyFile(FaultyFileSystem& owner, std::string path, std::unique_ptr<File> file)
        : owner_(owner), path_(std::move(path)), file_(std::move(file)) {}

    absl::StatusOr<uint64_t> get_size() override { return file_->get_size(); }
    absl::StatusOr<size_t> read_at(uint64_t offset, std::span<char> buffer) override {
      ++owner_.read_count;
      const auto status = owner_.intercept_call(DiskCall::Read, path_);
      if (!status) return file_->read_at(offset, buffer);
      RETURN_IF_ERROR(*status);
      std::ranges::fill(buffer, '?');
      return buffer.size();
    }
    absl::Status write_at(uint64_t offset, std::string_view bytes) override {
      if (auto status = owner_.intercept_call(DiskCall::Write, path_)) return *status;
      return file_->write_at(offset, bytes);
    }
    absl::Status sync() override {
      if (auto status = owner_.intercept_call(DiskCall::Sync, path_)) return *status;
      return file_->sync();
    }

   private:
    FaultyFileSystem& owner_;
    const std::string path_;
    const std::unique_ptr<File> file_;
  };

  std::optional<absl::Status> intercept_call(DiskCall call, const std::string& path) const {
    return intercept ? intercept(call, path) : std::nullopt;
  }

  FileSystem& target_;
};

}  // namespace hivegraph::slices::testing
