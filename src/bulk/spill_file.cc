#include "bulk/spill_file.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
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

// Only the last chunk of a queue can be short. Small inputs have many of those.
size_t get_block_size_bytes(size_t chunk_size_bytes) {
  constexpr size_t capacity_bytes = SpillFile::chunk_capacity_bytes;
  return chunk_size_bytes > capacity_bytes / 4 ? capacity_bytes : chunk_size_bytes;
}

void erase_prefix(ByteBuffer& buffer, size_t size_bytes) {
  if (size_bytes == 0) return;
  std::memmove(buffer.data(), buffer.data() + size_bytes, buffer.size() - size_bytes);
  buffer.resize(buffer.size() - size_bytes);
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

int create_unnamed_file() {
  std::string path = get_spill_directory() + "/hivegraph-XXXXXX";
  const int descriptor = mkstemp(path.data());
  if (descriptor >= 0) unlink(path.c_str());
  return descriptor;
}

SpillFile::~SpillFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

std::unique_ptr<char[]> SpillFile::allocate_block(size_t size_bytes) {
  const size_t block_size_bytes = get_block_size_bytes(size_bytes);
  const std::lock_guard lock(mutex_);
  if (block_size_bytes == chunk_capacity_bytes && !free_blocks_.empty()) {
    std::unique_ptr<char[]> block = std::move(free_blocks_.back());
    free_blocks_.pop_back();
    return block;
  }
  if (block_size_bytes > free_memory_bytes_) return nullptr;
  free_memory_bytes_ -= block_size_bytes;
  return std::make_unique_for_overwrite<char[]>(block_size_bytes);
}

void SpillFile::release_block(Chunk chunk) {
  const std::lock_guard lock(mutex_);
  if (get_block_size_bytes(chunk.size_bytes) == chunk_capacity_bytes) {
    free_blocks_.push_back(std::move(chunk.bytes));
  } else {
    free_memory_bytes_ += chunk.size_bytes;
  }
}

uint64_t SpillFile::allocate_offset() {
  const std::lock_guard lock(mutex_);
  if (descriptor_ < 0) descriptor_ = create_unnamed_file();
  if (descriptor_ < 0) throw_error("create");
  if (free_offsets_.empty()) return std::exchange(end_offset_, end_offset_ + chunk_capacity_bytes);
  const uint64_t offset = free_offsets_.back();
  free_offsets_.pop_back();
  return offset;
}

SpillFile::Chunk SpillFile::write_chunk(std::string_view bytes) {
  Chunk chunk{.size_bytes = bytes.size(), .bytes = allocate_block(bytes.size())};
  if (chunk.bytes) {
    store_bytes(chunk.bytes.get(), bytes);
    return chunk;
  }
  chunk.offset = allocate_offset();
  for (auto offset = static_cast<off_t>(chunk.offset); !bytes.empty();) {
    const ssize_t size_bytes = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    if (size_bytes < 0) throw_error("write");
    bytes.remove_prefix(size_bytes);
    offset += size_bytes;
  }
  return chunk;
}

void SpillFile::take_chunk(Chunk chunk, ByteBuffer& output) {
  if (chunk.bytes) {
    output.append({chunk.bytes.get(), chunk.size_bytes});
    return release_block(std::move(chunk));
  }
  errno = EIO;  // A short read sets none.
  if (std::cmp_not_equal(pread(descriptor_, output.extend(chunk.size_bytes), chunk.size_bytes,
                               static_cast<off_t>(chunk.offset)),
                         chunk.size_bytes)) {
    throw_error("read");
  }
  const std::lock_guard lock(mutex_);
  free_offsets_.push_back(chunk.offset);
  if (free_offsets_.size() * chunk_capacity_bytes < end_offset_) return;
  // The next part of the input can need the space in the file of another worker.
  if (ftruncate(descriptor_, 0) != 0) throw_error("truncate");
  free_offsets_.clear();
  end_offset_ = 0;
}

void SpillQueue::push_record(const EdgeRecord& record) {
  constexpr size_t chunk_size_bytes = SpillFile::chunk_capacity_bytes;
  // Growth by doubling would take two chunks of memory for the record that spans them.
  buffer_.reserve(chunk_size_bytes + (chunk_size_bytes / 32));
  append_edge_record(record, buffer_);
  size_t offset = 0;
  for (; offset + chunk_size_bytes <= buffer_.size(); offset += chunk_size_bytes) {
    chunks_.push_back(file_->write_chunk(buffer_.view().substr(offset, chunk_size_bytes)));
  }
  erase_prefix(buffer_, offset);
}

std::string_view SpillQueue::peek_bytes(size_t size_bytes) {
  while (buffer_.size() - *read_offset_ < size_bytes && !chunks_.empty()) {
    erase_prefix(buffer_, std::exchange(*read_offset_, 0));
    file_->take_chunk(std::move(chunks_.front()), buffer_);
    chunks_.pop_front();
  }
  return buffer_.view().substr(*read_offset_);
}

std::optional<EdgeRecord> SpillQueue::pop_record() {
  if (!read_offset_) {
    read_offset_ = 0;
    if (!chunks_.empty() && !buffer_.empty()) {
      chunks_.push_back(file_->write_chunk(buffer_.view()));
      buffer_.clear();
    }
  }
  const size_t header_size_bytes = get_encoded_size({});
  const std::string_view header = peek_bytes(header_size_bytes);
  if (header.empty()) return std::nullopt;
  const size_t size_bytes =
      header_size_bytes + load_value<uint32_t>(header.data() + sizeof(TimedEdge));
  ByteReader reader(peek_bytes(size_bytes));
  *read_offset_ += size_bytes;
  return read_edge_record(reader);
}

}  // namespace hivegraph::bulk
