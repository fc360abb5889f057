// Reads the edges of a text file whose format is detected. See docs/import-export.md.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "bulk/edge_list/row_reader.h"
#include "bulk/edge_list/time_parser.h"
#include "bulk/edge_record.h"

namespace hivegraph::bulk {

struct EdgeListOptions {
  std::string edge_type;
  std::vector<std::string> columns;  // See parse_layout(). Empty means that they are detected.
  TimeOptions time;
  // These two are detected if absent.
  std::optional<Quoting> quoting;
  std::optional<char> delimiter;
  bool allow_rounded_ids = false;
  size_t thread_count = 1;  // That parse. The handler is called in order on the calling thread.
};

class EdgeListHandler {
 public:
  virtual ~EdgeListHandler() = default;

  // Whether handle_edge() has lasting effects. If so, a file whose end can invalidate its earlier
  // rows, as a gzip checksum can, is read twice.
  virtual bool stores_edges() const { return true; }
  // Called before the rows of each file. The description names it and says how its columns are
  // used.
  virtual void handle_layout(const std::string& description) = 0;
  // `record` is valid during the call. An error ends the reading.
  virtual absl::Status handle_edge(const EdgeRecord& record) = 0;
  // `message` starts with the file and the line. The row is skipped.
  virtual void handle_invalid_row(const std::string& message) = 0;
};

// Passes each row of `paths` to `handler`, in order. A directory stands for its data files. Returns
// an error if a file is unreadable or its format is ambiguous, but not for invalid rows. The
// formats of all files are determined before the first row is passed.
absl::Status read_edge_lists(const std::vector<std::string>& paths, const EdgeListOptions& options,
                             EdgeListHandler& handler);

}  // namespace hivegraph::bulk
