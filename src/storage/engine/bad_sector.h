#pragma once

#include <string>

#include "storage/engine/direct_file.h"

namespace hivegraph::storage {

// Returns whether the range of the table `file`, at `path`, has a sector that stays unreadable
// while the disk serves other reads. An outage of the disk must not count: it can strike all
// replicas at once, and compactions discard damaged blocks. Blocks for about a second if the result
// is true.
bool has_bad_sector(const DirectFile& file, const std::string& path, uint64_t offset,
                    size_t size_bytes);

}  // namespace hivegraph::storage
