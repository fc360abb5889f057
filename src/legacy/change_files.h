// A partial checkpoint of store versions 1 to 6 appended splices to its reactor's change file. They
// apply on top of the engine's values, and no key has changes in two files.
#pragma once

#include <absl/container/btree_map.h>

#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "legacy/engine_reader.h"

namespace hivegraph::legacy {

// Locates a list of changes. The engine holds these records.
struct ChangeExtent {
  uint32_t group = 0;
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
  std::vector<uint64_t> part_offsets;
  // In the last extent: the shards that need any extent of the file. Empty if unknown.
  std::set<ShardId> dependent_shards;
};

struct ChangeFile {
  std::string path;
  std::vector<ChangeExtent> extents;  // Oldest first.
};

// Visits each key and encoded splice, oldest first. Returns DataLoss if a list is damaged or
// missing in both the file and its copy. Blocks.
absl::Status visit_changes(
    FileSystem& file_system, const ChangeFile& file,
    absl::FunctionRef<void(std::string_view key, std::string_view splice)> visit);

// A selection of changes, in their order.
class ChangeSet {
 public:
  // Of one change during a scan, with the slack of growing buffers.
  static size_t estimate_memory_bytes(std::string_view key, std::string_view splice) {
    return 3 * (key.size() + splice.size() + sizeof(Change)) / 2;
  }

  void add_change(std::string_view key, std::string_view splice);

  // Like EngineReader::scan_values(), with these changes applied.
  absl::Status scan_values(const EngineReader& engine, const KeyRange& range,
                           ValueVisitor visit) const;
  // Only applies these changes to `values`, from which it removes deleted keys.
  absl::Status apply_changes(absl::btree_map<std::string, std::string>& values) const;

 private:
  struct Change {
    std::string_view key;
    std::string_view splice;
  };

  // Returns those of `range` in key order, and oldest first for each key.
  std::vector<Change> sort_changes(const KeyRange& range) const;

  ByteBuffer bytes_;
};

}  // namespace hivegraph::legacy
