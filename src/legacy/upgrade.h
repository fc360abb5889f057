// Upgrades a data directory from store versions 1 to 6. See docs/upgrading.md.
#pragma once

#include <string>

#include "legacy/store_converter.h"

namespace hivegraph::legacy {

// Converts the current store and the retired ones, unless they are current. Call it before the node
// opens the directory. A crash at any point is safe, and the next call continues.
//
// An error means that the node must not start. If the store is unusable, it is instead marked
// invalid, and converted as far as `shard recover` can use it. `runtime` must have one reactor, and
// must not be running. Blocks.
absl::Status upgrade_data_directory(Runtime& runtime, const std::string& path,
                                    const ConversionOptions& options);

}  // namespace hivegraph::legacy
