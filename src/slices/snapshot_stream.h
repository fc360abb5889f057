// Copies a ShardImage to another node as a sequence of pieces. Pages and deltas travel as they are
// stored, so neither side decodes a row. One thread at a time may use each object, and all calls
// block.
#pragma once

#include <optional>
#include <string>

#include "slices/base_file.h"

namespace hivegraph::slices {

class SnapshotEncoder {
 public:
  // A piece has about `piece_size_bytes`, or one page or chunk if that is more.
  SnapshotEncoder(SliceDirectory& directory, ShardImage image, size_t piece_size_bytes);

  bool is_done() const { return is_done_; }
  // Verifies all that it reads. After an error, call SliceStore::report_read_error().
  absl::StatusOr<std::string> read_piece();

 private:
  struct Piece;
  friend class SnapshotDecoder;

  absl::Status open_slice(const SliceImage& slice);
  absl::Status read_slice_part(const SliceImage& slice, Piece& piece, std::string& chunk_bytes);

  SliceDirectory& directory_;
  const ShardImage image_;
  const size_t piece_size_bytes_;
  uint64_t sequence_ = 0;
  uint32_t previous_checksum_ = 0;
  size_t sent_state_bytes_ = 0;
  size_t family_index_ = 0;
  size_t slice_index_ = 0;
  std::shared_ptr<const BaseFile> base_;  // Null until the slice is open.
  uint32_t page_ = 0;
  uint32_t end_page_ = 0;
  size_t chunk_index_ = 0;
  FileWindow window_;
  bool is_done_ = false;
};

// Writes the files of a snapshot. Destroying it before take_image() discards them.
class SnapshotDecoder {
 public:
  // See SliceDirectory::reserve_space(). The first piece reserves the space of the whole shard.
  explicit SnapshotDecoder(SliceDirectory& directory, bool may_use_reserve = false)
      : directory_(directory), may_use_reserve_(may_use_reserve) {}

  // Returns InvalidArgument, and changes nothing, if the piece is damaged or not the next one of
  // this snapshot. After any other error the decoder must be discarded.
  absl::Status add_piece(std::string_view bytes);
  // Once this is true, all files are synced.
  bool is_done() const { return is_done_; }
  // The result is ready for SliceStore::install_slices().
  ShardImage take_image();

 private:
  absl::Status add_slice_part(const SnapshotEncoder::Piece& piece);

  SliceDirectory& directory_;
  const bool may_use_reserve_;
  ShardImage image_;
  std::string state_;
  uint64_t sequence_ = 0;
  uint32_t previous_checksum_ = 0;
  SliceDirectory::SpaceReservation reservation_;
  SliceImage slice_;
  std::optional<BaseWriter> base_writer_;
  std::optional<FileWriter> delta_writer_;
  bool is_done_ = false;
};

}  // namespace hivegraph::slices
