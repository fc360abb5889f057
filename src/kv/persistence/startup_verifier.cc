#include "kv/persistence/startup_verifier.h"

#include "runtime/paced_job.h"
#include "slices/slice_store.h"

namespace hivegraph::kv {
namespace {

// A base's page table is its end, so this also finds a truncated base. Blocks.
absl::Status verify_slice(slices::SliceDirectory& directory, const slices::SliceImage& slice) {
  if (slice.page_table.file) RETURN_IF_ERROR(directory.read_extent(slice.page_table).status());
  for (const slices::DeltaChunk& chunk : slice.chunks) {
    if (!chunk.unsaved_bytes) RETURN_IF_ERROR(directory.read_extent(chunk.extent).status());
  }
  return absl::OkStatus();
}

}  // namespace

Task<> verify_recovered_slices(StoreContext& context, ReplicaSet& replicas) {
  std::vector<slices::SliceImage> images;
  for (Replica* replica : replicas.list_replicas()) {
    if (!replica->find_rows() || replica->find_rows()->is_damaged()) continue;
    for (const auto& family_slices : replica->find_rows()->create_snapshot().slices) {
      std::ranges::copy_if(family_slices, std::back_inserter(images), [](const auto& slice) {
        return slice.page_table.file || !slice.chunks.empty();
      });
    }
  }
  for (; !images.empty(); images.pop_back()) {
    const absl::Status status = co_await run_paced_job(
        context.directory.get_background_executor(), context.reactor, WorkClass::Maintenance,
        [&] { return verify_slice(context.directory, images.back()); });
    if (status.ok()) continue;
    // The shard can have split or merged meanwhile.
    for (const Replica* replica : replicas.list_overlapping_replicas(images.back().range)) {
      context.slice_store.report_read_error(replica->get_name().shard, status);
    }
  }
}

}  // namespace hivegraph::kv
