// Replaces the shared log of a store of versions 1 to 6 by one with translated entries.
#pragma once

#include <optional>

#include "graph/graph_options.h"
#include "graph/shard/property_types.h"
#include "legacy/store_records.h"
#include "storage/log/segment_directory.h"

namespace hivegraph::legacy {

// What the translation reads, and where it writes.
struct LogConversionContext {
  FileSystem& file_system;
  const ThreadPool& threads;
  const EngineReader& engine;
  slices::SliceDirectory& directory;
  const graph::GraphOptions& graph_options;
  const std::map<ShardId, graph::PropertyTypes>& property_types;
  size_t memory_bytes = 0;
  std::string output_path;  // Must not exist.
};

// All calls block.
class LogConverter {
 public:
  // `checkpoint` must outlive it.
  LogConverter(Checkpoint& checkpoint, ReadMode mode) : checkpoint_(checkpoint), mode_(mode) {}

  // Reads the log at `path` once, to find its damage and the size of each replica's part.
  absl::Status open_log(FileSystem& file_system, const std::string& path);

  // Call it once the checkpoint's replicas have their converted rows. Moves all unapplied entries
  // to the new log, and adds the replicas that only the log has. Returns whether it has
  // translated all entries.
  //
  // The new log ends at the position of the old one, and none of its segments has the name of an
  // old one. The records that detect a restored directory therefore stay true.
  absl::StatusOr<bool> write_log(const LogConversionContext& context);

 private:
  // Shards that the log's splits and merges connect.
  struct ShardGroup {
    std::vector<ShardId> shards;
    size_t size_bytes = 0;
  };

  absl::Status read_writes(absl::FunctionRef<absl::Status(kv::LogRecord)> visit);
  void measure_entries(ShardId shard, const std::vector<raft::Entry>& entries);
  std::vector<ShardGroup> list_groups() const;  // The largest first.
  absl::Status read_entries(std::span<const ShardGroup> groups);
  absl::StatusOr<bool> translate_groups(std::span<const ShardGroup> groups,
                                        const LogConversionContext& context,
                                        const ChangeSet& obsolete_changes);

  Checkpoint& checkpoint_;
  const ReadMode mode_;
  std::optional<storage::SegmentDirectory> segments_;  // Absent if the log is.
  storage::LogPosition end_position_ = 0;
  std::map<ShardId, size_t> entry_sizes_bytes_;
  std::multimap<ShardId, ShardId> related_shards_;  // In both directions.
};

}  // namespace hivegraph::legacy
