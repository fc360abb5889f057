// RocksDB takes a manifest that ends early for an interrupted write, opens an older state and
// deletes the newer tables. These checks precede that.
#pragma once

#include <rocksdb/db.h>

#include <map>
#include <string>

#include "storage/engine/damage_registry.h"

namespace hivegraph::storage {

using TableRanges = std::map<std::string, KeyRange>;  // By file name.

struct ManifestState {
  uint64_t sequence = 0;  // Each commit adds one.
  TableRanges tables;
};

inline bool is_table_path(std::string_view path) { return path.ends_with(".sst"); }

TableRanges list_table_ranges(rocksdb::DB& database);

// Reads the manifest of the database in `directory`, which can be empty. Returns DataLoss if the
// manifest is missing or damaged, or older than `min_sequence` or than the tables. Changes no file.
absl::StatusOr<ManifestState> verify_manifest(const std::string& directory,
                                              const rocksdb::Options& options,
                                              uint64_t min_sequence,
                                              const DamageRegistry& registry);

}  // namespace hivegraph::storage
