#include "bulk/backup/block_file.h"

#include <array>
#include <deque>
#include <mutex>

#include "base/types.h"

#include "bulk/input_file.h"

namespace hivegraph::bulk {
namespace {

// A block holds the replies of one round trip, which are far smaller.
constexpr size_t max_block_size_bytes = 2048 * mebibyte;
constexpr size_t max_open_file_count = 256;

absl::Status create_malformed_error(const InputFile& file) {
  return absl::DataLossError(fmt::format("{} has a malformed block", file.get_name()));
}

// Returns false at the end of the file.
absl::StatusOr<bool> read_block(InputFile& file, ByteBuffer& block) {
  std::array<char, sizeof(uint32_t)> header{};
  ASSIGN_OR_RETURN(const size_t header_size, file.read(header));
  if (header_size == 0) return false;
  const auto block_size = load_value<uint32_t>(header.data());
  if (header_size < header.size() || block_size > max_block_size_bytes) {
    return create_malformed_error(file);
  }
  block.resize(block_size);
  ASSIGN_OR_RETURN(const size_t read_size, file.read({block.data(), block.size()}));
  if (read_size < block_size) return create_malformed_error(file);
  return true;
}

}  // namespace

absl::StatusOr<BlockFileWriter> BlockFileWriter::create(const std::filesystem::path& path) {
  BlockFileWriter writer;
  writer.path_ = path;
  ASSIGN_OR_RETURN(writer.file_, OutputFile::create(path));
  return writer;
}

absl::Status BlockFileWriter::write_block(std::string_view records, uint64_t record_count) {
  HIVEGRAPH_CHECK(records.size() <= max_block_size_bytes, "block has {} bytes", records.size());
  record_count_ += record_count;
  content_size_bytes_ += records.size();
  RETURN_IF_ERROR(file_->write(view_bytes(static_cast<uint32_t>(records.size()))));
  return file_->write(records);
}

absl::StatusOr<BackupFile> BlockFileWriter::finish() {
  RETURN_IF_ERROR(file_->commit());
  ASSIGN_OR_RETURN(BackupFile file, describe_backup_file(path_, record_count_));
  file.content_size_bytes = content_size_bytes_;
  return file;
}

absl::Status BlockFileSet::write_block(size_t worker_index, std::string_view records,
                                       uint64_t record_count) {
  if (record_count == 0) return absl::OkStatus();
  std::optional<BlockFileWriter>& writer = writers_[worker_index];
  if (!writer) {
    ASSIGN_OR_RETURN(writer, BlockFileWriter::create(get_path_(next_file_index_++)));
  }
  return writer->write_block(records, record_count);
}

absl::Status BlockFileSet::finish_files() {
  if (next_file_index_ == files_.size()) return absl::OkStatus();
  std::mutex mutex;
  return pool_.run_workers([&](client::Client&, size_t worker_index) -> absl::Status {
    std::optional<BlockFileWriter> writer = std::exchange(writers_[worker_index], std::nullopt);
    if (!writer) return absl::OkStatus();
    ASSIGN_OR_RETURN(BackupFile file, writer->finish());
    const std::lock_guard lock(mutex);
    files_.push_back(std::move(file));
    return absl::OkStatus();
  });
}

absl::Status read_block_files(const std::filesystem::path& directory,
                              std::span<const BackupFile> files, const BlockVisitor& visit_block) {
  std::deque<InputFile> inputs;
  for (ByteBuffer block; !inputs.empty() || !files.empty(); inputs.pop_front()) {
    for (; !files.empty() && inputs.size() < max_open_file_count; files = files.subspan(1)) {
      ASSIGN_OR_RETURN(inputs.emplace_back(), InputFile::open(directory / files.front().name));
    }
    ASSIGN_OR_RETURN(const bool has_block, read_block(inputs.front(), block));
    if (!has_block) continue;
    ByteReader reader(block.view());
    RETURN_IF_ERROR(visit_block(reader));
    if (!reader.ok()) return create_malformed_error(inputs.front());
    inputs.push_back(std::move(inputs.front()));
  }
  return absl::OkStatus();
}

void append_change_record(const Change& change, ByteBuffer& buffer) {
  buffer.append_value(change.operation);
  buffer.append_value(change.commit_time_ms);
  buffer.append_value(change.edge);
  buffer.append_string(change.name);
  buffer.append_string(change.value);
}

absl::Status read_change_files(const std::filesystem::path& directory,
                               std::span<const BackupFile> files,
                               const std::function<absl::Status(const Change&)>& visit_change) {
  for (const BackupFile& file : files) {
    RETURN_IF_ERROR(read_block_files(directory, {&file, 1}, [&](ByteReader& reader) {
      while (!reader.empty()) {
        const Change change{reader.read_value<ChangeOperation>(), reader.read_value<uint64_t>(),
                            reader.read_value<TimedEdge>(), reader.read_string(),
                            reader.read_string()};
        if (reader.ok()) RETURN_IF_ERROR(visit_change(change));
      }
      return absl::OkStatus();
    }));
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::bulk
