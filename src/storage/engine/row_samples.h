// A table's properties hold a sample of its rows, drawn in proportion to their sizes. File sizes
// alone do not show that a few small deletions have made much data obsolete.
#pragma once

#include <rocksdb/table_properties.h>

#include <memory>

#include "storage/engine.h"
#include "storage/engine/table_layout.h"

namespace hivegraph::storage {

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> create_row_sampler_factory();

// Returns false only if the table affects no key below `end_key`.
bool may_affect_keys_below(const rocksdb::TableProperties& table, std::string_view end_key);

using PropertiesByName = std::map<std::string, std::shared_ptr<const rocksdb::TableProperties>>;

// Returns the share of `run` by which its rows are smaller in `engine`. Blocks.
double estimate_dead_share(const SortedRun& run, const PropertiesByName& properties,
                           Engine& engine);

}  // namespace hivegraph::storage
