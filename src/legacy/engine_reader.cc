#include "legacy/engine_reader.h"

#include <xxhash.h>

#include "base/bytes.h"
#include "base/containers.h"
#include "storage/repeated_read.h"

namespace hivegraph::legacy {
namespace {

// The engine of a store whose first start was interrupted.
class EmptyEngine final : public EngineReader {
 public:
  uint64_t get_commit_count() const override { return 0; }
  uint64_t get_size_bytes() const override { return 0; }
  absl::Status scan_values(const KeyRange& /*range*/, ValueVisitor /*visit*/) const override {
    return absl::OkStatus();
  }
};

// The file holds the number and its complement. Returns nullopt if it is missing or damaged.
absl::StatusOr<std::optional<uint64_t>> read_min_commit_count(FileSystem& file_system,
                                                              const std::string& store_path) {
  const auto content = file_system.read_file(store_path + "/log/ENGINE_SEQUENCE");
  if (absl::IsNotFound(content.status())) return std::nullopt;
  RETURN_IF_ERROR(content.status());
  ByteReader input(*content);
  const auto count = input.read_value<uint64_t>();
  if (input.read_value<uint64_t>() == ~count && input.ok()) return count;
  return std::nullopt;
}

absl::StatusOr<std::unique_ptr<EngineReader>> open_directory(
    FileSystem& file_system, const std::string& directory,
    std::optional<uint64_t> min_commit_count) {
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  if (contains(names, "manifest")) return open_page_reader(file_system, directory);
  if (contains(names, "CURRENT")) {
    return open_rocksdb_reader(file_system, directory, min_commit_count);
  }
  bool has_data = std::ranges::any_of(names, [](auto& name) { return name.ends_with(".sst"); });
  if (contains(names, "pages")) {
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(directory + "/pages"));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
    has_data = size_bytes > 0;
  }
  if (has_data) return absl::DataLossError(fmt::format("{} lacks its manifest", directory));
  return std::make_unique<EmptyEngine>();
}

}  // namespace

absl::StatusOr<std::unique_ptr<EngineReader>> open_engine_reader(FileSystem& file_system,
                                                                 const std::string& store_path) {
  ASSIGN_OR_RETURN(const auto min_commit_count, read_min_commit_count(file_system, store_path));
  const std::string directory = store_path + "/engine";
  return storage::repeat_on_data_loss([&]() -> absl::StatusOr<std::unique_ptr<EngineReader>> {
    ASSIGN_OR_RETURN(auto engine, open_directory(file_system, directory, min_commit_count));
    if (engine->get_commit_count() >= min_commit_count.value_or(0)) return engine;
    return absl::DataLossError(fmt::format(
        "the engine in {} is older than its log: its manifest has {} intact commits, expected {}",
        directory, engine->get_commit_count(), min_commit_count.value_or(0)));
  });
}

absl::StatusOr<std::unique_ptr<File>> open_existing_file(FileSystem& file_system,
                                                         const std::string& path) {
  const absl::Status status = file_system.get_identity(path).status();
  if (absl::IsNotFound(status)) return absl::DataLossError(fmt::format("{} is missing", path));
  RETURN_IF_ERROR(status);
  return file_system.open_file(path);
}

absl::StatusOr<std::string_view> read_file_range(File& file, uint64_t offset, size_t size_bytes,
                                                 FileWindow& window) {
  const std::span<char> buffer = window.prepare_read(offset, size_bytes);
  ASSIGN_OR_RETURN(const size_t read_bytes, file.read_at(window.get_offset(), buffer));
  window.set_size(read_bytes);
  const size_t padding_bytes = std::min<size_t>(offset - window.get_offset(), read_bytes);
  return std::string_view(buffer.data(), read_bytes).substr(padding_bytes, size_bytes);
}

absl::StatusOr<std::string> read_checksummed_file(FileSystem& file_system,
                                                  const std::string& path) {
  ASSIGN_OR_RETURN(const std::string content, file_system.read_file(path));
  ByteReader input(content);
  const auto checksum = input.read_value<uint64_t>();
  const std::string_view payload = input.get_remaining();
  if (!input.ok() || checksum != XXH3_64bits(payload.data(), payload.size())) {
    return absl::DataLossError(fmt::format("checksum mismatch in {}", path));
  }
  return std::string(payload);
}

}  // namespace hivegraph::legacy
