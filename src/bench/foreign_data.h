// Keeps benchmarks from writing into a cluster that is in other use.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "hivegraph/client.h"

namespace hivegraph::bench {

// Describes data of the cluster that neither the generator nor a workload wrote, if it finds any.
// It checks all keys, and the sources of about 20,000 lists. Throws client::Error.
std::optional<std::string> find_foreign_data(client::Client& client,
                                             const std::vector<std::string>& ignored_types = {});

}  // namespace hivegraph::bench
