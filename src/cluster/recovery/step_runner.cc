#include "cluster/recovery/step_runner.h"

#include "storage/key_ranges.h"

namespace hivegraph::cluster {
namespace {

size_t measure_memory_bytes(const kv::PreparedRecovery& prepared) {
  size_t size_bytes = 0;
  for (const kv::ExtractedPart& part : prepared.parts) {
    size_bytes += part.machine_state.size();
    for (const auto& images : part.rows.slices) {
      for (const slices::SliceImage& image : images) {
        for (const slices::DeltaChunk& chunk : image.chunks) {
          size_bytes += chunk.unsaved_bytes ? chunk.unsaved_bytes->size() : 0;
        }
      }
    }
  }
  return size_bytes;
}

// The keys of a replaced source that no new shard gets are kept too, as remnants.
std::vector<KeyRange> list_extracted_ranges(const RecoveryStep& step) {
  std::vector<KeyRange> ranges;
  if (step.source.retired_store.empty()) ranges = {step.source.range};
  for (const kv::ShardDescriptor& shard : step.recovery.shards) {
    storage::subtract_range(ranges, shard.range);
    ranges.push_back(shard.range);
  }
  std::ranges::sort(ranges, {}, &KeyRange::start);
  return ranges;
}

}  // namespace

StepRunner::StepRunner(NodeContext& context, PeerClient& peer_client, ReactorStores& stores,
                       SourceReader& reader, Executor& executor)
    : context_(context),
      stores_(stores),
      reader_(reader),
      executor_(executor),
      row_exchange_(context, peer_client, reader, stores.node_store.get_slice_directory(),
                    executor) {}

// Steps that are installed together share their checkpoints.
Task<std::vector<absl::Status>> StepRunner::run_steps(const std::vector<RecoveryStep>& steps,
                                                      const kv::RetiredStore* retired_store) {
  const size_t max_size_bytes = kv::get_replay_memory_bytes(context_.options.store);
  std::vector<absl::Status> statuses;
  std::vector<absl::StatusOr<kv::PreparedRecovery>> prepared;
  while (prepared.size() < steps.size()) {
    std::vector<size_t> indexes;
    size_t size_bytes = 0;
    do {
      const size_t index = indexes.emplace_back(prepared.size());
      prepared.push_back(co_await prepare_step(steps[index], retired_store));
      if (prepared[index].ok()) size_bytes += measure_memory_bytes(*prepared[index]);
    } while (prepared.size() < steps.size() && size_bytes < max_size_bytes);
    const auto install = [&](size_t index) {
      return install_replicas(steps[index].source.lane, std::move(prepared[index]));
    };
    const auto results = co_await run_concurrently<absl::Status>(indexes, install);
    statuses.insert(statuses.end(), results.begin(), results.end());
  }
  co_return statuses;
}

ResultTask<kv::PreparedRecovery> StepRunner::prepare_step(const RecoveryStep& step,
                                                          const kv::RetiredStore* retired_store) {
  kv::RetiredStore store = co_await reader_.read_source(step.source, retired_store);
  if (std::ranges::count(store.replicas, step.recovery.source, &kv::RetiredReplica::descriptor) ==
      0) {
    co_return absl::FailedPreconditionError("the replica has changed since it was selected");
  }
  CO_RETURN_IF_ERROR(co_await salvage_rows(step, store));
  kv::PreparedRecovery prepared{.shards = step.recovery.shards};
  const kv::ReplicaExtractor extractor = reader_.create_extractor(store);
  CO_ASSIGN_OR_RETURN(prepared.parts, co_await extractor.extract_parts(list_extracted_ranges(step),
                                                                       &prepared.is_lossy));
  if (retired_store != nullptr) co_return prepared;
  for (const kv::RetiredReplica& replica : store.replicas) {
    prepared.replaced_sources.push_back({replica.descriptor, replica.last_position});
  }
  co_return prepared;
}

// The other survivors are removed once the new shards serve, so all damage must be known before.
StatusTask StepRunner::salvage_rows(const RecoveryStep& step, kv::RetiredStore& store) {
  slices::SliceDirectory& target = stores_.node_store.get_slice_directory();
  slices::SliceDirectory& source = store.directory ? *store.directory : target;
  bool is_damaged = false;
  for (kv::RetiredReplica& replica : store.replicas) {
    CO_ASSIGN_OR_RETURN(replica.lost_ranges, co_await run_job(executor_, context_.reactor, [&] {
                          return slices::copy_slices(source, target, slices::CopiedSlices::Damaged,
                                                     replica.rows);
                        }));
    if (std::ranges::all_of(replica.lost_ranges, &slices::KeyRanges::empty)) continue;
    damaged_replicas_.emplace(step.source.retired_store, replica.descriptor.id);
    is_damaged = true;
  }
  store.directory = nullptr;
  if (!is_damaged) co_return absl::OkStatus();
  if (!step.recovery.is_damage_known) {
    co_return absl::AbortedError(
        "it has damage that was unknown, so the next attempt selects again");
  }
  co_return co_await row_exchange_.fetch_lost_rows(store, step.other_sources);
}

StatusTask StepRunner::install_replicas(Lane lane, absl::StatusOr<kv::PreparedRecovery> prepared) {
  CO_RETURN_IF_ERROR(prepared.status());
  const size_t index = get_reactor_index(lane, context_.runtime.get_reactor_count());
  co_await switch_to(context_.runtime.get_reactor(index));
  const absl::Status status = co_await await_callback<absl::Status>([&](auto on_done) {
    stores_.node_store.get_store(index).recover_replica(*std::move(prepared), std::move(on_done));
  });
  co_await switch_to(context_.reactor);
  co_return status;
}

}  // namespace hivegraph::cluster
