// Resolves inconsistent edges, and undoes that. See journal/refusal-until-repair.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "bulk/verify/edge_probe.h"
#include "bulk/verify/undo_file.h"

namespace hivegraph::bulk {

enum class Resolution : uint8_t { Keep, Drop };

struct RepairOptions {
  std::string undo_path;
  std::optional<Resolution> without_evidence;  // If it is unset, such edges stay as they are.
};

struct RepairSummary {
  uint64_t repaired_count = 0;   // Of the edges passed to repair_edges(), those that now agree.
  uint64_t undecided_count = 0;  // Of those edges, the ones that need a Resolution.
  // These two count the records of the undo file.
  uint64_t removed_count = 0;
  uint64_t restored_count = 0;
  // Restored edges that lacked their index entries, which hold the properties.
  uint64_t restored_without_properties_count = 0;
};

// A range with an unrepaired loss refuses writes, so the copies of an edge in other ranges still
// show its last acknowledged write. They are the evidence. Each change is durable in the undo file,
// and printed to standard error, before it is sent. Thread-safe.
class EdgeRepairer {
 public:
  EdgeRepairer(const RepairOptions& options, std::string cluster_id)
      : without_evidence_(options.without_evidence),
        undo_file_(options.undo_path, std::move(cluster_id)) {}

  // Concurrent calls must have the same `edge_type`.
  absl::Status repair_edges(client::Client& client, const std::string& edge_type,
                            std::vector<EdgeState> states);

  // Call it when no repair is in progress.
  const RepairSummary& get_summary() const { return summary_; }

 private:
  struct Decision {
    EdgeState state;
    std::optional<Resolution> resolution;
    bool has_evidence = false;
  };

  // Removes and returns the states whose source and target no other repair is using. The times of
  // one edge share its index entry, so they are resolved in turn. Waits for at least one.
  std::vector<EdgeState> claim_edges(std::vector<EdgeState>& states);
  void release_edges(const std::vector<EdgeState>& states);

  absl::Status repair_claimed_edges(client::Client& client, const std::string& edge_type,
                                    const std::vector<EdgeState>& states);
  std::vector<Decision> decide_edges(client::Client& client, const std::string& edge_type,
                                     std::vector<EdgeState> states) const;
  absl::Status apply_decisions(client::Client& client, const std::string& edge_type,
                               std::vector<Decision> decisions);

  const std::optional<Resolution> without_evidence_;
  UndoFileWriter undo_file_;
  std::mutex mutex_;
  std::condition_variable claims_released_;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> claimed_edges_;
  RepairSummary summary_;
};

struct UndoSummary {
  uint64_t added_count = 0;
  uint64_t removed_count = 0;
  uint64_t skipped_count = 0;  // Already undone, or written by a client since the repair.
};

// Removes the edges that the repair of `path` restored, if they are unchanged, and then adds
// those that it removed, if they are absent. Changes nothing unless the whole file is valid.
absl::StatusOr<UndoSummary> undo_repair(client::Client& client, const std::string& path);

}  // namespace hivegraph::bulk
