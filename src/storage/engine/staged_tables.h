#pragma once

#include <rocksdb/sst_file_writer.h>

#include <map>

#include "storage/engine.h"
#include "storage/engine/table_layout.h"

namespace hivegraph::storage {

// Writes a batch as one table for each partition that it changes. Destroying it removes their
// paths. The calls block, and have the contracts of BatchWriter.
class StagedTables {
 public:
  StagedTables(const rocksdb::Options& options, std::string path_prefix, Boundaries boundaries)
      : options_(options),
        path_prefix_(std::move(path_prefix)),
        boundaries_(std::move(boundaries)) {}
  StagedTables(const StagedTables&) = delete;
  ~StagedTables();

  absl::Status put(std::string_view key, std::string_view value);
  absl::Status patch(std::string_view key, std::string_view patch);
  // Leaves out parts of `range` that are empty in `snapshot`, which must remain current for `range`
  // until the tables are ingested.
  absl::Status delete_range(const KeyRange& range, const EngineSnapshot& snapshot);

  // No two of the tables overlap.
  absl::StatusOr<std::vector<rocksdb::ExternalSstFileInfo>> finish_tables();

 private:
  std::string get_path(size_t partition_index) const;
  absl::StatusOr<rocksdb::SstFileWriter*> open_writer(size_t partition_index);
  absl::Status select_writer(std::string_view key);

  const rocksdb::Options& options_;
  const std::string path_prefix_;
  const Boundaries boundaries_;
  std::map<size_t, rocksdb::SstFileWriter> writers_;  // By partition index.
  std::vector<std::string> paths_;
  // Those of the last key.
  size_t partition_index_ = 0;
  rocksdb::SstFileWriter* writer_ = nullptr;
};

}  // namespace hivegraph::storage
