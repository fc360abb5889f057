// Writes files, optionally compressed with gzip. The path "-" is standard output.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

struct gzFile_s;  // NOLINT(readability-identifier-naming): declared by zlib.

namespace hivegraph::bulk {

struct GzipCloser {
  void operator()(gzFile_s* stream) const;
};

enum class FileAccess : uint8_t {
  OwnerOnly,
  Umask,  // For content that holds no user data.
};

// Compresses the content if the path ends with ".gz". A regular file appears under its path only
// at commit(), so a failure leaves no partial file and keeps an older one. Not thread-safe.
class OutputFile {
 public:
  static absl::StatusOr<std::unique_ptr<OutputFile>> create(
      const std::string& path, FileAccess access = FileAccess::OwnerOnly);
  ~OutputFile();

  absl::Status write(std::string_view bytes);
  // Closes the file and makes it durable.
  absl::Status commit();

 private:
  absl::Status check_result(bool succeeded) const;

  std::string path_;
  std::string temporary_path_;  // Empty for a pipe or a device.
  int descriptor_ = -1;
  std::unique_ptr<gzFile_s, GzipCloser> stream_;
};

bool is_standard_output(const std::string& path);

// Creates `directory` for its owner alone unless it exists, and makes its whole path durable.
absl::Status create_durable_directory(const std::filesystem::path& directory);

}  // namespace hivegraph::bulk
