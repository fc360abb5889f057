#include "slices/snapshot_stream.h"

#include "base/codec.h"

namespace hivegraph::slices {
namespace {

struct SnapshotHeader {
  ShardId id{};
  Lane lane{};
  KeyRange range;
  uint64_t size_bytes = 0;  // An estimate.
};

struct StoredPage {
  std::string_view fence;
  uint32_t row_count = 0;
  bool is_tail = false;
  std::string_view bytes;
};

struct SliceEnd {
  RowFamily family{};
  KeyRange range;
  bool is_clipped = false;
  uint64_t base_row_bytes = 0;
  uint64_t put_count = 0;
  uint64_t put_bytes = 0;
  uint64_t deletion_count = 0;
  uint64_t deletion_bytes = 0;
};

}  // namespace

// It is followed by its checksum. The state comes first, and then each slice's pages and deltas.
struct SnapshotEncoder::Piece {
  uint64_t sequence = 0;
  uint32_t previous_checksum = 0;  // Chains the pieces, so those of two snapshots cannot mix.
  std::optional<SnapshotHeader> header;
  std::string_view state;
  std::vector<StoredPage> pages;
  std::string_view deltas;
  std::optional<SliceEnd> slice_end;
  bool is_last = false;
};

SnapshotEncoder::SnapshotEncoder(SliceDirectory& directory, ShardImage image,
                                 size_t piece_size_bytes)
    : directory_(directory),
      image_(std::move(image)),
      piece_size_bytes_(std::max(piece_size_bytes, block_size_bytes)) {}

absl::StatusOr<std::string> SnapshotEncoder::read_piece() {
  HIVEGRAPH_CHECK(!is_done_, "the snapshot of shard {} has no more pieces", image_.id);
  if (image_.is_damaged) return absl::DataLossError(fmt::format("shard {} is damaged", image_.id));
  Piece piece{sequence_, previous_checksum_};
  if (sequence_ == 0) {
    piece.header = {image_.id, image_.lane, image_.range};
    for (const std::vector<SliceImage>& slices : image_.slices) {
      for (const SliceImage& slice : slices) {
        piece.header->size_bytes += slice.base_bytes + slice.delta_bytes;
      }
    }
  }
  const std::string state(image_.state.Subcord(sent_state_bytes_, piece_size_bytes_));
  piece.state = state;
  const bool has_rows = image_.range.start < image_.range.end;
  std::string chunk_bytes;
  if (piece.state.empty() && has_rows) {
    const RowFamily family = row_families[family_index_];
    const SliceImage& slice = image_.slices[family][slice_index_];
    RETURN_IF_ERROR(read_slice_part(slice, piece, chunk_bytes));
    if (page_ == end_page_ && chunk_index_ == slice.chunks.size()) {
      piece.slice_end = {
          family,          slice.range,     slice.is_clipped,     slice.base_row_bytes,
          slice.put_count, slice.put_bytes, slice.deletion_count, slice.deletion_bytes};
      slice_index_ = (slice_index_ + 1) % image_.slices[family].size();
      family_index_ += slice_index_ == 0 ? 1 : 0;
    }
  }
  sent_state_bytes_ += piece.state.size();
  piece.is_last = is_done_ =
      sent_state_bytes_ == image_.state.size() && (!has_rows || family_index_ == family_count);
  std::string bytes = encode(piece);
  if (piece.slice_end) base_ = nullptr;  // Not earlier, because the piece refers to its fences.
  ++sequence_;
  previous_checksum_ = compute_checksum(bytes);
  return std::move(bytes.append(view_bytes(previous_checksum_)));
}

absl::Status SnapshotEncoder::open_slice(const SliceImage& slice) {
  ASSIGN_OR_RETURN(base_, BaseFile::open(directory_, slice.page_table));
  const PageTable& table = base_->get_table();
  page_ = table.find_page(slice.range.start);
  end_page_ = base_->has_rows() ? table.find_last_page(page_, slice.range.end) + 1 : page_;
  chunk_index_ = 0;
  return absl::OkStatus();
}

absl::Status SnapshotEncoder::read_slice_part(const SliceImage& slice, Piece& piece,
                                              std::string& chunk_bytes) {
  if (!base_) RETURN_IF_ERROR(open_slice(slice));
  if (page_ < end_page_) {
    const uint32_t end_page = base_->find_batch_end(page_, end_page_, piece_size_bytes_);
    RETURN_IF_ERROR(base_->read_pages(page_, end_page, window_));
    for (; page_ < end_page; ++page_) {
      const PageEntry entry = base_->get_table().get_entry(page_);
      piece.pages.push_back(
          {entry.fence, entry.row_count, entry.is_tail, base_->find_page(window_, page_)});
    }
    return absl::OkStatus();
  }
  size_t index = chunk_index_;
  for (; index < slice.chunks.size() &&
         (chunk_bytes.empty() ||
          chunk_bytes.size() + slice.chunks[index].get_size_bytes() <= piece_size_bytes_);
       ++index) {
    if (const DeltaChunk& chunk = slice.chunks[index]; chunk.unsaved_bytes) {
      chunk_bytes += *chunk.unsaved_bytes;
    } else {
      ASSIGN_OR_RETURN(const std::string bytes, directory_.read_extent(chunk.extent));
      chunk_bytes += bytes;
    }
  }
  chunk_index_ = index;
  piece.deltas = chunk_bytes;
  return absl::OkStatus();
}

absl::Status SnapshotDecoder::add_piece(std::string_view bytes) {
  const std::string_view body =
      bytes.substr(0, bytes.size() - std::min(bytes.size(), sizeof(uint32_t)));
  const uint32_t checksum = compute_checksum(body);
  if (bytes.substr(body.size()) != view_bytes(checksum)) {
    return absl::InvalidArgumentError(
        fmt::format("a snapshot piece of {} bytes has a wrong checksum", bytes.size()));
  }
  const auto piece = decode<SnapshotEncoder::Piece>(body);
  if (!piece.ok()) return absl::InvalidArgumentError(piece.status().message());
  if (is_done_ || piece->sequence != sequence_ || piece->previous_checksum != previous_checksum_) {
    return absl::InvalidArgumentError(fmt::format(
        "snapshot piece {} does not follow the {} pieces received", piece->sequence, sequence_));
  }
  if (const std::optional<SnapshotHeader>& header = piece->header) {
    ASSIGN_OR_RETURN(reservation_, directory_.reserve_space(header->size_bytes, may_use_reserve_));
    image_ = {header->id, header->lane, header->range};
  }
  state_ += piece->state;
  RETURN_IF_ERROR(add_slice_part(*piece));
  if (piece->is_last) {
    if (delta_writer_) RETURN_IF_ERROR(delta_writer_->finish().status());
    reservation_ = nullptr;
    is_done_ = true;
  }
  ++sequence_;
  previous_checksum_ = checksum;
  return absl::OkStatus();
}

absl::Status SnapshotDecoder::add_slice_part(const SnapshotEncoder::Piece& piece) {
  for (const StoredPage& page : piece.pages) {
    if (!base_writer_) base_writer_.emplace(directory_);
    base_writer_->add_page(
        page.bytes, {.fence = page.fence, .row_count = page.row_count, .is_tail = page.is_tail});
  }
  if (base_writer_) RETURN_IF_ERROR(base_writer_->write_buffered_pages());
  if (!piece.deltas.empty()) {
    if (!delta_writer_) delta_writer_.emplace(directory_, FileKind::Deltas);
    ASSIGN_OR_RETURN(slice_.chunks.emplace_back().extent,
                     delta_writer_->append_extent(piece.deltas));
    slice_.delta_bytes += piece.deltas.size();
  }
  if (!piece.slice_end) return absl::OkStatus();
  if (base_writer_) RETURN_IF_ERROR(base_writer_->finish(slice_));
  base_writer_.reset();
  slice_.range = piece.slice_end->range;
  slice_.is_clipped = piece.slice_end->is_clipped;
  slice_.base_row_bytes = piece.slice_end->base_row_bytes;
  slice_.put_count = piece.slice_end->put_count;
  slice_.put_bytes = piece.slice_end->put_bytes;
  slice_.deletion_count = piece.slice_end->deletion_count;
  slice_.deletion_bytes = piece.slice_end->deletion_bytes;
  image_.slices[piece.slice_end->family].push_back(std::exchange(slice_, {}));
  return absl::OkStatus();
}

ShardImage SnapshotDecoder::take_image() {
  HIVEGRAPH_CHECK(is_done_, "the snapshot of shard {} is incomplete", image_.id);
  image_.state = std::move(state_);
  return std::move(image_);
}

}  // namespace hivegraph::slices
