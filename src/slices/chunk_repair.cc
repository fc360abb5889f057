#include "slices/chunk_repair.h"

#include "base/logging.h"
#include "slices/parity.h"
#include "slices/shard_rows.h"

namespace hivegraph::slices {
namespace {

struct RepairedChunk {
  FileExtent extent;
  std::shared_ptr<const std::string> bytes;
};

// Returns the damaged chunks of `image`, or DataLoss if one cannot be repaired. Blocks.
absl::StatusOr<std::vector<RepairedChunk>> repair_chunks(SliceDirectory& directory,
                                                         const SliceImage& image) {
  std::vector<RepairedChunk> repaired_chunks;
  for (const DeltaChunk& chunk : image.chunks) {
    if (chunk.unsaved_bytes) continue;
    const absl::Status status = directory.read_extent(chunk.extent).status();
    if (status.ok()) continue;
    if (!absl::IsDataLoss(status)) return status;
    ASSIGN_OR_RETURN(std::string bytes, repair_chunk(directory, chunk.extent));
    repaired_chunks.push_back({chunk.extent, std::make_shared<std::string>(std::move(bytes))});
  }
  return repaired_chunks;
}

// The halves of a split share chunks, and a concurrent repair can have replaced this one already.
void replace_chunk(StoreCore& core, const RepairedChunk& repaired) {
  core.visit_slices([&](const std::shared_ptr<Slice>& slice) {
    for (DeltaChunk& chunk : slice->image.chunks) {
      const FileExtent& extent = chunk.extent;
      if (extent.file != repaired.extent.file || extent.offset != repaired.extent.offset) continue;
      log_warning("shard {}: parity has repaired the damaged chunk at offset {} of '{}'",
                  slice->shard->get_id(), extent.offset, core.directory.get_path(*extent.file));
      chunk = {.unsaved_bytes = repaired.bytes};
      // The failed read has ended at the first damage, and the base can have more.
      slice->scrub_time = std::min(slice->scrub_time, core.reactor.get_time());
    }
  });
  core.record_obsolete_bytes(repaired.extent.size_bytes);
  core.schedule_usage_update();
}

}  // namespace

Task<absl::Status> repair_or_report_error(StoreCore& core, absl::Status status,
                                          const SliceImage& image, const Slice& slice) {
  if (absl::IsDataLoss(status) && !slice.is_retired() && core.should_repair_chunks &&
      core.should_repair_chunks(slice.shard->get_id())) {
    const auto chunks = co_await run_job(core.directory.get_read_executor(), core.reactor,
                                         [&] { return repair_chunks(core.directory, image); });
    if (!chunks.ok()) {
      status = chunks.status();
    } else if (!chunks->empty()) {
      for (const RepairedChunk& chunk : *chunks) replace_chunk(core, chunk);
      co_return absl::OkStatus();
    }
  }
  core.report_error(status, &slice);
  co_return status;
}

}  // namespace hivegraph::slices
