#pragma once

#include <cstdint>

#include "base/status.h"

namespace hivegraph::rpc {

// Selects the messages and logged commands that the nodes of a cluster may use. It is replicated in
// the metadata, rises once every member supports a greater one, and never falls. A release that
// adds a format raises VersionRange::max_version, and uses the format only from that version on.
// See journal/cluster-version.md.
using ClusterVersion = uint32_t;

// The cluster versions in which a node can run, with both bounds. The defaults are this release's.
struct VersionRange {
  ClusterVersion min_version = 1;
  ClusterVersion max_version = 7;

  // Returns FailedPrecondition, naming the node as `node_name`, if `version` is out of range.
  absl::Status validate_version(ClusterVersion version, std::string_view node_name) const {
    if (min_version <= version && version <= max_version) return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format(
        "the cluster version is {}, but {} supports versions {} to {}; run {} release on it",
        version, node_name, min_version, max_version,
        version > max_version ? "a newer" : "an older"));
  }

  bool operator==(const VersionRange&) const = default;
};

}  // namespace hivegraph::rpc
