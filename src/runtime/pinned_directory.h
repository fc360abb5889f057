// A mount or a rename can make a path lead to another directory while a process runs, and the
// process would then overwrite and delete the files there. A pinned path keeps its directory until
// the process exits. The system FileSystem resolves pinned paths itself. Thread-safe.
#pragma once

#include <string>

#include "base/status.h"

namespace hivegraph {

// Creates the directory if it is missing, and opens it. Needs /proc. Blocks.
absl::Status pin_directory(const std::string& path);

// If `path` starts with a pinned path as that was spelled, returns a path through its descriptor,
// which also serves libraries that take no descriptors. Otherwise returns `path`.
std::string resolve_pinned_path(const std::string& path);

// Reverses resolve_pinned_path() for the paths in `message` that are below a pinned directory.
std::string restore_pinned_paths(std::string message);

}  // namespace hivegraph
