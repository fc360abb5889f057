#include "cluster/recovery/entry_pool.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>
#include <boost/align/align_up.hpp>

#include "base/codec.h"
#include "base/logging.h"
#include "kv/disk_reserve.h"
#include "storage/log/frame.h"

namespace hivegraph::cluster {
namespace {

using Entries = std::vector<kv::LoggedEntry>;

constexpr size_t max_buffer_size_bytes = 4 * mebibyte;
constexpr size_t block_size_bytes = 256 * kibibyte;

void append_block(ByteBuffer& output, const Entries& entries) {
  const std::string payload = encode(entries);
  output.append_value<uint64_t>(XXH3_64bits(payload.data(), payload.size()));
  output.append_string(payload);
}

absl::StatusOr<Entries> decode_block(ByteReader& input, const std::string& path) {
  const auto checksum = input.read_value<uint64_t>();
  const std::string_view payload = input.read_string();
  if (!input.ok() || checksum != XXH3_64bits(payload.data(), payload.size())) {
    return absl::DataLossError(fmt::format("checksum mismatch in {}", path));
  }
  return decode<Entries>(payload);
}

}  // namespace

EntryPool::EntryPool(FileSystem& file_system, std::string directory,
                     const kv::StoreOptions& options)
    : file_system_(file_system), directory_(std::move(directory)), options_(options) {
  for (const std::string& name :
       file_system_.list_directory(directory_).value_or(std::vector<std::string>())) {
    uint32_t number = 0;
    if (!absl::SimpleAtoi(name, &number)) continue;
    last_file_number_ = std::max(last_file_number_, number);
    const absl::Status status = load_file(number);
    if (!status.ok()) log_warning("ignoring pooled log entries: {}", status.ToString());
  }
}

std::string EntryPool::get_file_path(uint32_t number) const {
  return fmt::format("{}/{}", directory_, number);
}

absl::Status EntryPool::load_file(uint32_t number) {
  ASSIGN_OR_RETURN(const std::string content, file_system_.read_file(get_file_path(number)));
  for (ByteReader input(content); !input.empty();) {
    const size_t remaining_bytes = input.get_remaining().size();
    ASSIGN_OR_RETURN(const Entries entries, decode_block(input, get_file_path(number)));
    for (const kv::LoggedEntry& logged : entries) outline_.add_outline_entry(logged);
    blocks_.emplace(entries.front().get_key(),
                    Block{entries.back().get_key(), number, content.size() - remaining_bytes,
                          remaining_bytes - input.get_remaining().size()});
  }
  return absl::OkStatus();
}

void EntryPool::add_entry(const kv::LoggedEntry& logged) {
  if (!outline_.add_outline_entry(logged)) return;
  buffer_[logged.get_key()] = logged;
  buffer_size_bytes_ += logged.get_size_bytes();
  if (buffer_size_bytes_ >= max_buffer_size_bytes) flush_entries();
}

void EntryPool::flush_entries() {
  if (buffer_.empty()) return;
  const uint32_t number = ++last_file_number_;
  ByteBuffer content;
  while (!buffer_.empty()) {
    const kv::EntryKey first_key = buffer_.begin()->first;
    Entries entries;
    for (size_t size_bytes = 0; size_bytes < block_size_bytes && !buffer_.empty() &&
                                buffer_.begin()->first.shard == first_key.shard;) {
      entries.push_back(std::move(buffer_.extract(buffer_.begin()).mapped()));
      size_bytes += entries.back().get_size_bytes();
    }
    const size_t offset = content.size();
    append_block(content, entries);
    blocks_.emplace(first_key,
                    Block{entries.back().get_key(), number, offset, content.size() - offset});
  }
  buffer_size_bytes_ = 0;
  if (const absl::Status status = write_file(number, content.view()); !status.ok()) {
    log_warning("keeping {} in memory: {}", get_file_path(number), status.ToString());
    unwritten_files_[number] = content.view();
  }
}

absl::Status EntryPool::write_file(uint32_t number, std::string_view content) {
  RETURN_IF_ERROR(file_system_.create_directories(directory_));
  ASSIGN_OR_RETURN(const DiskSpace space, file_system_.get_space(directory_));
  // With less, the node would not accept the new replicas of the recovered shards.
  const uint64_t reserve_bytes =
      2 * kv::compute_disk_reserve_bytes(options_, 0, space.capacity_bytes);
  if (space.capacity_bytes != 0 && space.free_bytes < content.size() + reserve_bytes) {
    return absl::ResourceExhaustedError("the disk is nearly full");
  }
  return file_system_.write_file(get_file_path(number), content);
}

absl::StatusOr<Entries> EntryPool::read_block(const Block& block) const {
  const std::string path = get_file_path(block.file_number);
  if (const auto file = unwritten_files_.find(block.file_number); file != unwritten_files_.end()) {
    ByteReader input(std::string_view(file->second).substr(block.offset));
    return decode_block(input, path);
  }
  ASSIGN_OR_RETURN(const auto file, file_system_.open_file(path));
  const size_t prefix_bytes = block.offset % File::alignment_bytes;
  storage::AlignedBytes bytes(
      boost::alignment::align_up(prefix_bytes + block.size_bytes, File::alignment_bytes));
  RETURN_IF_ERROR(file->read_at(block.offset - prefix_bytes, bytes).status());
  ByteReader input(std::string_view(bytes.data() + prefix_bytes, block.size_bytes));
  return decode_block(input, path);
}

absl::StatusOr<Entries> EntryPool::read_entries(const kv::EntryKey& previous_key,
                                                size_t max_size_bytes) const {
  std::map<kv::EntryKey, kv::LoggedEntry> page;
  size_t size_bytes = 0;
  for (auto block = blocks_.lower_bound({previous_key.shard});
       block != blocks_.end() && block->first.shard == previous_key.shard; ++block) {
    if (size_bytes >= max_size_bytes && block->first > page.rbegin()->first) break;
    if (block->second.last_key <= previous_key) continue;
    ASSIGN_OR_RETURN(Entries entries, read_block(block->second));
    for (kv::LoggedEntry& logged : entries) {
      if (logged.get_key() <= previous_key) continue;
      const auto [stored, is_new] = page.try_emplace(logged.get_key());
      if (is_new) size_bytes += logged.get_size_bytes();
      if (stored->second.previous_term == 0) stored->second = std::move(logged);
    }
    while (size_bytes - page.rbegin()->second.get_size_bytes() >= max_size_bytes) {
      size_bytes -= page.extract(std::prev(page.end())).mapped().get_size_bytes();
    }
  }
  Entries entries;
  for (auto& [key, logged] : page) entries.push_back(std::move(logged));
  return entries;
}

}  // namespace hivegraph::cluster
