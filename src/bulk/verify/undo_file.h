// The record of a repair's changes. docs/backup.md describes the format.
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <string>

#include "base/status.h"
#include "bulk/edge_record.h"

namespace hivegraph::bulk {

struct RepairRecord {
  bool is_restored = false;  // Otherwise every copy with the edge's time is removed.
  std::string edge_type;
  TimedEdge edge;
  bool has_evidence = false;  // Otherwise --keep or --drop has decided.
  std::string properties;     // Of the index entry, if it has the edge's time.
};

// Creates its file, for the owner alone, at the first append. Thread-safe.
class UndoFileWriter {
 public:
  UndoFileWriter(std::string path, std::string cluster_id)
      : path_(std::move(path)), cluster_id_(std::move(cluster_id)) {}
  ~UndoFileWriter();

  // Returns once `records` and the file's directory entry are durable. Fails if the file existed
  // before, and after any earlier failure, which can have left a partial line.
  absl::Status append_records(std::span<const RepairRecord> records);

 private:
  absl::Status write_and_sync(std::string text);

  const std::string path_;
  const std::string cluster_id_;
  std::mutex mutex_;
  int descriptor_ = -1;
  absl::Status status_;
};

// Passes the records to `visit` in order, in batches. Fails if the file is of another cluster than
// `cluster_id`, or has a malformed line.
absl::Status read_undo_file(const std::string& path, const std::string& cluster_id,
                            const std::function<void(std::span<const RepairRecord>)>& visit);

}  // namespace hivegraph::bulk
