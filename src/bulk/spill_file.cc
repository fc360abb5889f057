#include "bulk/spill_file.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <system_error>

namespace hivegraph::bulk {
namespace {

[[noreturn]] void throw_error(std::string_view action) {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(),
                          fmt::format("cannot {} a temporary file in {}, which TMPDIR selects",
                                      action, get_spill_directory()));
}

}  // namespace

std::string get_spill_directory() {
  const char* directory = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
  return directory != nullptr && *directory != '\0' ? directory : "/tmp";
}

uint64_t read_spill_capacity_bytes() {
  const std::string directory = get_spill_directory();
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(directory, error).available;
  return error || access(directory.c_str(), W_OK | X_OK) != 0 ? 0 : free_bytes / 2;
}

SpillFile::~SpillFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

SpillFile::Chunk SpillFile::write_chunk(std::string_view bytes) {
  if (descriptor_ < 0) {
    std::string path = get_spill_directory() + "/hivegraph-XXXXXX";
    descriptor_ = mkstemp(path.data());
    if (descriptor_ < 0 || unlink(path.c_str()) != 0) throw_error("create");
  }
  Chunk chunk{end_offset_, bytes.size()};
  if (bytes.size() <= chunk_capacity_bytes && !free_offsets_.empty()) {
    chunk.offset = free_offsets_.back();
    free_offsets_.pop_back();
  } else {
    end_offset_ += std::max(bytes.size(), chunk_capacity_bytes);
  }
  for (auto offset = static_cast<off_t>(chunk.offset); !bytes.empty();) {
    const ssize_t size_bytes = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    if (size_bytes < 0) throw_error("write");
    bytes.remove_prefix(size_bytes);
    offset += size_bytes;
  }
  return chunk;
}

void SpillFile::take_chunk(Chunk chunk, ByteBuffer& output) {
  output.resize(chunk.size_bytes);
  errno = EIO;  // A short read sets none.
  if (std::cmp_not_equal(
          pread(descriptor_, output.data(), output.size(), static_cast<off_t>(chunk.offset)),
          output.size())) {
    throw_error("read");
  }
  free_offsets_.push_back(chunk.offset);
}

void SpillQueue::push_record(const EdgeRecord& record) {
  if (buffer_.size() + get_encoded_size(record) > SpillFile::chunk_capacity_bytes) write_buffer();
  append_edge_record(record, buffer_);
}

void SpillQueue::write_buffer() {
  if (!buffer_.empty()) chunks_.push_back(file_->write_chunk(buffer_.view()));
  buffer_.clear();
}

std::optional<EdgeRecord> SpillQueue::pop_record() {
  if (!reader_) {
    if (!chunks_.empty()) write_buffer();
    reader_.emplace(buffer_.view());
  }
  if (reader_->empty()) {
    if (chunks_.empty()) return std::nullopt;
    file_->take_chunk(chunks_.front(), buffer_);
    chunks_.pop_front();
    reader_.emplace(buffer_.view());
  }
  return read_edge_record(*reader_);
}

}  // namespace hivegraph::bulk
