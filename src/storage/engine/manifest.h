// RocksDB takes a manifest that ends early for an interrupted write, opens an older state and
// deletes the newer tables. These checks precede that.
#pragma once

#include <rocksdb/db.h>

#include <map>
#include <optional>
#include <string>

#include "storage/engine/damage_registry.h"

namespace hivegraph::storage {

using TableRanges = std::map<std::string, KeyRange>;  // By file name.

struct ManifestState {
  uint64_t sequence = 0;  // Each commit adds one.
  TableRanges tables;
};

inline bool is_table_path(std::string_view path) { return path.ends_with(".sst"); }
inline bool is_manifest_path(std::string_view path) {
  return path.substr(path.rfind('/') + 1).starts_with("MANIFEST-");
}

TableRanges list_table_ranges(rocksdb::DB& database);

// Reads the manifest of the database in `directory`, which can be empty, and removes what a failed
// or interrupted write has left at its end. `min_sequence` is that of the last acknowledged commit;
// without it, no file changes. Returns DataLoss, and changes no file, if the manifest is missing or
// may lack such a commit.
absl::StatusOr<ManifestState> recover_manifest(const std::string& directory,
                                               const rocksdb::Options& options,
                                               std::optional<uint64_t> min_sequence,
                                               const DamageRegistry& registry);

}  // namespace hivegraph::storage
