// Reads the edges of a text file whose format is detected. See docs/import-export.md.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "bulk/edge_list/time_parser.h"
#include "bulk/edge_record.h"

namespace hivegraph::bulk {

struct EdgeListOptions {
  std::string edge_type;
  std::vector<std::string> columns;  // See parse_layout(). Empty means that they are detected.
  TimeOptions time;
  bool allow_rounded_ids = false;
};

class EdgeListHandler {
 public:
  virtual ~EdgeListHandler() = default;

  // Called once, before any row. The description names the file and says how its columns are used.
  virtual void handle_layout(const std::string& description) = 0;
  // `record` is valid during the call. An error ends the reading.
  virtual absl::Status handle_edge(const EdgeRecord& record) = 0;
  // `message` starts with the file and the line. The row is skipped.
  virtual void handle_invalid_row(const std::string& message) = 0;
};

// Passes each row of `path` to `handler`, in order. Returns an error if the file is unreadable or
// its format is ambiguous, but not for invalid rows.
absl::Status read_edge_list(const std::string& path, const EdgeListOptions& options,
                            EdgeListHandler& handler);

}  // namespace hivegraph::bulk
