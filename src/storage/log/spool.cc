#include "storage/log/spool.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>
#include <boost/align/align_up.hpp>

#include "base/logging.h"
#include "storage/log/frame.h"

namespace hivegraph::storage {
namespace {

constexpr size_t segment_size_bytes = 32 * mebibyte;
// Small writes let the syncs of the log pass between them.
constexpr size_t write_size_bytes = 256 * kibibyte;
// Removing many segments at once stalls the syncs of a file system that discards freed blocks.
constexpr int max_removal_count = 2;

size_t align_size(size_t size_bytes) {
  return boost::alignment::align_up(size_bytes, File::alignment_bytes);
}

}  // namespace

Spool::Spool(Runtime& runtime, Reactor& reactor, std::string directory)
    : runtime_(runtime),
      reactor_(reactor),
      directory_(std::move(directory)),
      executor_(runtime.create_executor("spool", 1, Runtime::JobPriority::Foreground)) {
  executor_.submit([this] { remove_stale_segments(); });
}

Spool::Block Spool::append_block(std::string_view bytes) {
  if (segments_.empty() || segments_.back().size_bytes >= segment_size_bytes) {
    segments_.push_back({std::make_shared<uint32_t>(++last_segment_number_)});
  }
  const Segment& segment = segments_.back();
  Block block{segment.number, static_cast<uint32_t>(segment.size_bytes + buffer_.size()),
              static_cast<uint32_t>(bytes.size()), XXH3_64bits(bytes.data(), bytes.size())};
  buffer_.append(bytes);
  if (buffer_.size() >= write_size_bytes) flush_buffer();
  return block;
}

void Spool::flush_buffer() {
  if (buffer_.empty()) return;
  Segment& segment = segments_.back();
  const size_t size_bytes = align_size(buffer_.size());
  executor_.submit(
      [this, number = *segment.number, offset = segment.size_bytes,
       bytes = std::exchange(buffer_, {})] { return write_bytes(number, offset, bytes.view()); },
      reactor_,
      [this, size_bytes](const absl::Status& status) {
        unwritten_bytes_ -= size_bytes;
        if (!status.ok()) log_warning("cannot write to {}: {}", directory_, status.ToString());
      });
  segment.size_bytes += size_bytes;
  size_bytes_ += size_bytes;
  unwritten_bytes_ += size_bytes;
}

Task<absl::StatusOr<std::vector<std::string>>> Spool::read_blocks(std::vector<Block> blocks) {
  flush_buffer();
  const auto read_all = [&]() -> absl::StatusOr<std::vector<std::string>> {
    std::vector<std::string> contents;
    for (const Block& block : blocks) {
      ASSIGN_OR_RETURN(contents.emplace_back(), read_block(block));
    }
    return contents;
  };
  co_return co_await run_job(executor_, reactor_, read_all);
}

void Spool::run_maintenance() {
  flush_buffer();
  int removal_count = 0;
  std::erase_if(segments_, [&](const Segment& segment) {
    if (segment.number.use_count() > 1 || ++removal_count > max_removal_count) return false;
    size_bytes_ -= segment.size_bytes;
    executor_.submit(
        [this, number = *segment.number] { remove_segment(reactor_.get_index(), number); });
    return true;
  });
}

Task<absl::StatusOr<DiskSpace>> Spool::measure_disk_space() {
  return run_job(executor_, reactor_,
                 [this] { return runtime_.get_file_system().get_space(directory_); });
}

std::string Spool::get_segment_path(size_t reactor_index, uint32_t number) const {
  return fmt::format("{}/{}.{}.spool", directory_, reactor_index, number);
}

absl::Status Spool::open_segment(uint32_t number, OpenFile& open_file) {
  if (open_file.segment_number == number) return absl::OkStatus();
  ASSIGN_OR_RETURN(open_file.file, runtime_.get_file_system().open_file(
                                       get_segment_path(reactor_.get_index(), number)));
  open_file.segment_number = number;
  return absl::OkStatus();
}

absl::Status Spool::write_bytes(uint32_t segment_number, uint32_t offset, std::string_view bytes) {
  RETURN_IF_ERROR(open_segment(segment_number, written_file_));
  AlignedBytes aligned(align_size(bytes.size()));
  store_bytes(aligned.data(), bytes);
  return written_file_.file->write_at(offset, {aligned.data(), aligned.size()});
}

absl::StatusOr<std::string> Spool::read_block(const Block& block) {
  RETURN_IF_ERROR(open_segment(*block.segment_number, read_file_));
  const size_t prefix_bytes = block.offset % File::alignment_bytes;
  AlignedBytes aligned(align_size(prefix_bytes + block.size_bytes));
  RETURN_IF_ERROR(read_file_.file->read_at(block.offset - prefix_bytes, aligned).status());
  std::string bytes(aligned.data() + prefix_bytes, block.size_bytes);
  if (XXH3_64bits(bytes.data(), bytes.size()) == block.checksum) return bytes;
  return absl::DataLossError(
      fmt::format("{} has a damaged block at offset {}",
                  get_segment_path(reactor_.get_index(), *block.segment_number), block.offset));
}

void Spool::remove_segment(size_t reactor_index, uint32_t number) {
  for (OpenFile* open_file : {&written_file_, &read_file_}) {
    if (open_file->segment_number == number) *open_file = {};
  }
  const absl::Status status =
      runtime_.get_file_system().remove_path(get_segment_path(reactor_index, number));
  if (!status.ok()) log_warning("cannot remove a spool segment: {}", status.ToString());
}

// An earlier process can have had more reactors.
void Spool::remove_stale_segments() {
  const auto names = runtime_.get_file_system().list_directory(directory_);
  if (!names.ok()) return log_warning("cannot list {}: {}", directory_, names.status().ToString());
  for (const std::string& name : *names) {
    const std::vector<std::string> fields = absl::StrSplit(name, '.');
    size_t reactor_index = 0;
    uint32_t number = 0;
    if (fields.size() == 3 && absl::SimpleAtoi(fields[0], &reactor_index) &&
        absl::SimpleAtoi(fields[1], &number) &&
        reactor_index % runtime_.get_reactor_count() == reactor_.get_index()) {
      remove_segment(reactor_index, number);
    }
  }
}

}  // namespace hivegraph::storage
