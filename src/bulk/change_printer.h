#pragma once

#include <cstdint>
#include <string>

#include "bulk/client_pool.h"

namespace hivegraph::bulk {

struct ChangePrinterOptions {
  std::string cursor_path;
  std::string start = "OLDEST";  // The FROM argument, if the cursor file does not exist.
  std::string edge_type;         // Empty selects every type.
  bool includes_all = false;     // Also the changes of keys, new types and purges.
  uint32_t partition_index = 0;
  uint32_t partition_count = 1;
  bool follows = false;
};

// Writes the changes after the saved cursor to standard output, as JSON Lines. It saves a cursor
// only once the earlier records have been written, so a later run can repeat records but skips
// none. Unless it follows, it returns after the changes that were acknowledged before the call.
absl::Status print_changes(client::Client& client, const ChangePrinterOptions& options);

}  // namespace hivegraph::bulk
