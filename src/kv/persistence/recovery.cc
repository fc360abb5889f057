#include "kv/persistence/recovery.h"

#include "base/codec.h"
#include "kv/replica/log_record_format.h"

namespace hivegraph::kv {
namespace {

// Adds the state of `manifest` to that of the node. A reactor that has never run has none.
absl::Status merge_reactor_state(const slices::Manifest& manifest, ReactorState& merged) {
  if (manifest.reactor_state.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(ReactorState state, decode<ReactorState>(manifest.reactor_state));
  for (const auto& [shard, replica] : state.tombstones.replica_ids) {
    merged.tombstones.raise(shard, replica);
  }
  merged.is_store_copy |= state.is_store_copy;
  merged.ancestors.merge(state.ancestors);
  return absl::OkStatus();
}

// A tombstone names no lane, so each reactor gets all of them.
ReactorState select_reactor_state(ReactorState state, size_t reactor_index, size_t reactor_count) {
  std::erase_if(state.ancestors, [&](const auto& entry) {
    return get_reactor_index(entry.second.lane, reactor_count) != reactor_index;
  });
  return state;
}

}  // namespace

slices::SliceDirectoryOptions create_directory_options(std::string path,
                                                       const StoreOptions& options) {
  const auto redistribute = [](std::span<const slices::Manifest> manifests, size_t reactor_index,
                               size_t reactor_count) -> absl::StatusOr<std::string> {
    ReactorState state;
    for (const slices::Manifest& manifest : manifests) {
      RETURN_IF_ERROR(merge_reactor_state(manifest, state));
    }
    return encode(select_reactor_state(std::move(state), reactor_index, reactor_count));
  };
  return {.path = std::move(path),
          .disk_reserve_bytes = options.rewrite_reserve_bytes,
          .redistribute_reactor_state = redistribute,
          .max_open_base_count = options.max_open_base_count};
}

absl::StatusOr<RecoveredState> decode_manifests(std::span<const slices::Manifest> manifests) {
  RecoveredState state;
  for (const slices::Manifest& manifest : manifests) {
    RETURN_IF_ERROR(merge_reactor_state(manifest, state.reactor_state));
    for (const slices::ShardImage& image : manifest.shards) {
      ASSIGN_OR_RETURN(state.replicas[image.id], decode_shard_image(image));
    }
  }
  return state;
}

absl::StatusOr<RecoveredState> read_checkpoints(slices::SliceDirectory& directory,
                                                size_t reactor_count) {
  std::vector<slices::Manifest> manifests(reactor_count);
  for (size_t index = 0; index < reactor_count; ++index) {
    manifests[index] = directory.take_manifest(index);
  }
  return decode_manifests(manifests);
}

absl::Status write_checkpoints(slices::SliceDirectory& directory, const RecoveredState& state,
                               size_t reactor_count) {
  for (size_t index = 0; index < reactor_count; ++index) {
    slices::Manifest manifest{
        .reactor_state = encode(select_reactor_state(state.reactor_state, index, reactor_count))};
    for (const auto& [shard, stored] : state.replicas) {
      if (get_reactor_index(stored.record.name.lane, reactor_count) != index) continue;
      manifest.shards.push_back(create_shard_image(stored));
    }
    RETURN_IF_ERROR(directory.commit_manifest(index, std::move(manifest)).status());
  }
  return absl::OkStatus();
}

std::vector<RecoveredState> distribute_replicas(RecoveredState state, size_t reactor_count) {
  std::vector<RecoveredState> shares(reactor_count);
  for (size_t index = 0; index < reactor_count; ++index) {
    shares[index].reactor_state = select_reactor_state(state.reactor_state, index, reactor_count);
  }
  for (auto& [shard, stored] : state.replicas) {
    const size_t index = get_reactor_index(stored.record.name.lane, reactor_count);
    shares[index].replicas.emplace(shard, std::move(stored));
  }
  return shares;
}

absl::Status replay_write(LogRecord write, RecoveredState& state) {
  if (state.reactor_state.tombstones.covers(write.name)) return absl::OkStatus();
  ReplicaRecord& record = state.replicas[write.name.shard].record;
  if (write.name.replica < record.name.replica || write.log_sequence <= record.log_sequence) {
    return absl::OkStatus();
  }
  const auto make_gap_error = [&] {
    return absl::DataLossError(fmt::format("the log of shard {} has a gap before record {}",
                                           write.name.shard, write.log_sequence));
  };
  if (write.log_sequence != record.log_sequence + 1) return make_gap_error();
  record.name = write.name;
  record.log_sequence = write.log_sequence;

  raft::PersistentState& raft = record.raft;
  raft.hard_state = write.hard_state;
  raft.commit_index = std::max(raft.commit_index, write.commit_index);
  // A replica with entries and no checkpointed state comes from a split that will be replayed.
  const raft::Index base_index = std::max(raft.base.index, raft::initial_position.index);
  for (raft::Entry& entry : write.entries) {
    if (entry.position.index <= base_index) {
      raft.entries.clear();
      continue;
    }
    const size_t offset = entry.position.index - base_index - 1;
    if (offset > raft.entries.size()) return make_gap_error();
    raft.entries.resize(offset);
    state.log_size_bytes += sizeof(entry) + (entry.payload ? entry.payload->size() : 0);
    raft.entries.push_back(std::move(entry));
  }
  return absl::OkStatus();
}

absl::Status replay_log_record(std::string_view bytes, RecoveredState& state) {
  return visit_log_records(bytes,
                           [&](LogRecord write) { return replay_write(std::move(write), state); });
}

}  // namespace hivegraph::kv
