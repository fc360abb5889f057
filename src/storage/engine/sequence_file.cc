#include "storage/engine/sequence_file.h"

#include "base/logging.h"
#include "storage/log/frame.h"

namespace hivegraph::storage {

absl::StatusOr<std::optional<uint64_t>> SequenceFile::read_sequence() const {
  if (path_.empty()) return std::nullopt;
  const absl::StatusOr<std::string> content = file_system_.read_file(path_);
  if (absl::IsNotFound(content.status())) return std::nullopt;
  RETURN_IF_ERROR(content.status());
  ByteReader reader(*content);
  const auto sequence = reader.read_value<uint64_t>();
  if (reader.read_value<uint64_t>() == ~sequence && reader.ok()) return sequence;
  log_warning("rewriting {}, which is damaged", path_);
  return std::nullopt;
}

// The number and its complement share a sector, which a device overwrites atomically.
absl::Status SequenceFile::write_sequence(uint64_t sequence) {
  const std::lock_guard lock(mutex_);
  if (path_.empty() || sequence < next_sequence_) return absl::OkStatus();
  AlignedBytes block(File::alignment_bytes);
  store_value(block.data(), sequence);
  store_value(block.data() + sizeof(sequence), ~sequence);
  const auto file = file_system_.open_file(path_);
  if (absl::IsNotFound(file.status())) return absl::OkStatus();
  RETURN_IF_ERROR(file.status());
  RETURN_IF_ERROR((*file)->write_at(0, {block.data(), block.size()}));
  RETURN_IF_ERROR((*file)->sync());
  next_sequence_ = sequence + 1;
  return absl::OkStatus();
}

}  // namespace hivegraph::storage
